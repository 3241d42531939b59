package io.kestrel.log.segment;

import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.DirectIo;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.DyingDiskException;
import io.kestrel.log.io.LargeCopies;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads a file front to back, as it is stored, in large pieces, however small its records are. */
final class ReadAhead implements SegmentReader {
    private static final int LEAST_DIRECT_BYTES = 256 << 10;
    /** Pieces begin at multiples of this, which suits direct I/O with any block size. */
    private static final int MAX_WINDOW_BYTES = DirectIo.BUFFER_BYTES;

    private final Path path;
    private final FileChannel file;
    private final boolean direct;
    private final LongConsumer onBytesRead;
    private final long size;
    private final byte[] window;
    private final NavigableSet<Long> badSectors = new TreeSet<>();
    private long windowOffset;
    private int windowBytes;

    private ReadAhead(Path path, FileChannel file, boolean direct, LongConsumer onBytesRead) throws IOException {
        this.path = path;
        this.file = file;
        this.direct = direct;
        this.onBytesRead = onBytesRead;
        try {
            this.size = file.size();
        } catch (IOException e) {
            file.close();
            throw e;
        }
        this.window = new byte[(int) Math.min(MAX_WINDOW_BYTES, size)];
    }

    static ReadAhead of(Path segment, LongConsumer onBytesRead) throws IOException {
        return new ReadAhead(segment, FileChannel.open(segment), false, onBytesRead);
    }

    /** Reads the disk itself and leaves nothing in the page cache, where the file system can do that. */
    static ReadAhead pastTheCache(Path segment, LongConsumer onBytesRead) throws IOException {
        if (!segment.getFileSystem().equals(FileSystems.getDefault()) || Files.size(segment) < LEAST_DIRECT_BYTES)
            return of(segment, onBytesRead);
        FileChannel direct = null;
        try {
            direct = DirectIo.open(segment);
            var in = new ReadAhead(segment, direct, true, onBytesRead);
            in.load(0);
            return in;
        } catch (IOException | UnsupportedOperationException e) {
            if (direct != null) direct.close();
            return of(segment, onBytesRead);
        }
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public NavigableSet<Long> badSectors() {
        return badSectors;
    }

    @Override
    public @Nullable RecordHeader headerAt(long offset) throws IOException {
        return available(offset) >= RecordHeader.MOST_BYTES && !touchesBadSector(offset, RecordHeader.MOST_BYTES)
                ? RecordHeader.decode(window, (int) (offset - windowOffset), offset)
                : RecordHeader.read(this::bytesAt, offset);
    }

    @Override
    public byte @Nullable [] bytesAt(long offset, int length) throws IOException {
        if (offset + length > size) return null;
        byte[] bytes = LargeCopies.allocate(length);
        for (int done = 0; done < length; ) {
            long at = offset + done;
            if (available(at) == 0) load(at - at % window.length);
            int part = Math.min(length - done, available(at));
            if (part == 0) return null;
            System.arraycopy(window, (int) (at - windowOffset), bytes, done, part);
            done += part;
        }
        return touchesBadSector(offset, length) ? null : bytes;
    }

    private boolean touchesBadSector(long offset, int length) {
        return !badSectors.isEmpty()
                && length > 0
                && badSectors.ceiling(offset - offset % BadSectors.BYTES) instanceof Long bad
                && bad < offset + length;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void load(long offset) throws IOException {
        windowOffset = offset;
        windowBytes = 0;
        if (direct) {
            ByteBuffer aligned = DirectIo.borrowBuffer();
            // A short file has a short window, and may have grown since.
            windowBytes = Math.min(window.length, fill(aligned, offset));
            aligned.get(0, window, 0, windowBytes);
            DirectIo.returnBuffer(aligned);
        } else {
            windowBytes = fill(ByteBuffer.wrap(window), offset);
        }
        onBytesRead.accept(windowBytes);
    }

    private int fill(ByteBuffer buffer, long offset) throws IOException {
        try {
            return fillAtOnce(buffer, offset);
        } catch (IOException e) {
            if (!Disk.isUnreadable(e)) throw e;
        }
        int length = (int) Math.min(buffer.capacity(), file.size() - offset);
        for (int at = 0; at < length; at += BadSectors.BYTES) {
            ByteBuffer sector = buffer.slice(at, Math.min(BadSectors.BYTES, buffer.capacity() - at));
            if (!BadSectors.tryRead(path, file, sector, offset + at)) badSectors.add(offset + at);
            if (badSectors.size() > BadSectors.MOST)
                throw new DyingDiskException("More than " + BadSectors.MOST + " sectors of one segment cannot be read");
        }
        return length;
    }

    private int fillAtOnce(ByteBuffer buffer, long offset) throws IOException {
        // Direct I/O refuses to begin within a block, which is where a read stops at the end of a growing file.
        while (buffer.hasRemaining() && offset + buffer.position() < Math.min(size, file.size())) {
            if (file.read(buffer, offset + buffer.position()) < 0) break;
        }
        return buffer.position();
    }

    private int available(long offset) {
        return offset < windowOffset ? 0 : (int) Math.max(0, windowOffset + windowBytes - offset);
    }
}
