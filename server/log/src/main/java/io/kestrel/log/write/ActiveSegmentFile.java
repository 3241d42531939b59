package io.kestrel.log.write;

import io.kestrel.log.io.Disk;
import io.kestrel.log.io.FileIdentity;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/** The segment file being appended to. Records are gathered in one buffer, so that most writes are one system call. */
final class ActiveSegmentFile implements Closeable {
    private static final int MAX_BUFFER_BYTES = 512 << 10;

    /** Writes larger than this share of the prepared space would use it up too soon to pay for it. */
    private static final int WRITES_PER_PREPARATION = 4;

    private final LogOptions options;
    private final ByteBuffer buffer;
    private FileChannel channel;
    private FileIdentity identity;
    private long endOffset;
    private long preparedThrough;

    ActiveSegmentFile(Path file, long endOffset, LogOptions options) throws IOException {
        this.options = options;
        this.buffer =
                ByteBuffer.allocateDirect(Math.clamp(options.segmentBytes(), RecordHeader.BYTES, MAX_BUFFER_BYTES));
        this.channel = Disk.openForWriting(file);
        this.identity = new FileIdentity(file);
        this.endOffset = endOffset;
    }

    long endOffset() {
        return endOffset;
    }

    void switchTo(Path file, long newEndOffset) throws IOException {
        FileChannel next = Disk.openForWriting(file);
        channel.close();
        channel = next;
        identity = new FileIdentity(file);
        endOffset = newEndOffset;
        preparedThrough = 0;
    }

    /** False if another program has deleted or replaced the file of that name. */
    boolean isAt(Path file) throws IOException {
        return identity.isAt(file);
    }

    /** If this fails, the end has not moved and the call can be repeated. */
    void write(List<LogRecord> records) throws IOException {
        buffer.clear();
        long flushed = endOffset;
        for (LogRecord record : records) {
            flushed = put(record.header().encode(flushed + buffer.position()), flushed);
            flushed = put(record.payload(), flushed);
        }
        long end = flush(flushed);
        if (end > preparedThrough && end - endOffset <= options.prepareBytes() / WRITES_PER_PREPARATION) prepare(end);
        endOffset = end;
    }

    void sync() throws IOException {
        channel.force(false);
    }

    /** Its records, which can be read even if the file has lost its name. Nothing is synced. */
    void copyTo(Path file) throws IOException {
        try (var target = Disk.openForWriting(file)) {
            for (long at = 0; at < endOffset; at += MAX_BUFFER_BYTES) {
                byte[] part = new byte[(int) Math.min(MAX_BUFFER_BYTES, endOffset - at)];
                Disk.read(channel, at, part, 0);
                Disk.write(target, at, part);
            }
        }
    }

    void cutAtEnd() throws IOException {
        channel.truncate(endOffset);
        channel.force(true);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** Syncing bytes that overwrite zeros changes no file system metadata, and takes half as long as appending. */
    private void prepare(long from) throws IOException {
        long to = Math.min(from + options.prepareBytes(), options.segmentBytes());
        Disk.unlessFull(() -> Disk.writeZeros(channel, from, to));
        preparedThrough = to;
    }

    private long put(byte[] bytes, long bufferOffset) throws IOException {
        long offset = bufferOffset;
        for (int done = 0; done < bytes.length; ) {
            if (!buffer.hasRemaining()) offset = flush(offset);
            int part = Math.min(buffer.remaining(), bytes.length - done);
            buffer.put(bytes, done, part);
            done += part;
        }
        return offset;
    }

    private long flush(long bufferOffset) throws IOException {
        long offset = bufferOffset;
        for (buffer.flip(); buffer.hasRemaining(); ) offset += channel.write(buffer, offset);
        buffer.clear();
        return offset;
    }
}
