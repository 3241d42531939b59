package io.kestrel.log.segment;

import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.CompressedFile;
import io.kestrel.log.compress.DamagedBlockException;
import io.kestrel.log.compress.HeaderRecovery;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.PendingReads;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads a segment's records at any offset, whether its file is plain or a {@link CompressedFile}. Both have the same name, so
 * that one rename replaces one with the other, and the first bytes tell them apart. Offsets and sizes are always those of the
 * plain form. Thread-safe.
 *
 * <p>If the first bytes are damaged, the file is taken for plain unless it holds a compressed file's table.
 */
public final class SegmentFile implements Closeable {
    private final Path path;
    private final FileChannel channel;
    private final PendingReads pending;
    private volatile @Nullable CompressedFile compressed;
    private volatile boolean formIsKnown;

    private SegmentFile(Path path, FileChannel channel, PendingReads pending) {
        this.path = path;
        this.channel = channel;
        this.pending = pending;
    }

    public static SegmentFile open(Path file) throws IOException {
        return open(file, PendingReads.UNWATCHED);
    }

    static SegmentFile open(Path file, PendingReads pending) throws IOException {
        int noted = pending.begin();
        try {
            return new SegmentFile(file, FileChannel.open(file), pending);
        } finally {
            pending.end(noted);
        }
    }

    public boolean isCompressed() throws IOException {
        return header() != null;
    }

    public long size() throws IOException {
        return header() instanceof CompressedFile file ? file.contentBytes() : channel.size();
    }

    /** What it takes on the disk. */
    public long storedBytes() throws IOException {
        return channel.size();
    }

    /**
     * As {@link Disk#read}.
     *
     * @throws DamagedBlockException if a block of a compressed file fails its checksum
     */
    public int read(long offset, byte[] target, int from) throws IOException {
        if (!(header() instanceof CompressedFile file))
            return BadSectors.readExactly(path, channel, offset, target, from, pending);
        byte[] bytes = file.contentIn(ByteSource.of(channel, pending)).read(offset, target.length - from);
        System.arraycopy(bytes, 0, target, from, bytes.length);
        return from + bytes.length;
    }

    /** Null unless an intact one begins there. */
    public @Nullable RecordHeader headerAt(long offset) throws IOException {
        try {
            byte[] bytes = new byte[RecordHeader.MOST_BYTES];
            if (read(offset, bytes, 0) == bytes.length) return RecordHeader.decode(bytes, 0, offset);
        } catch (IOException e) {
            // The fault may lie beyond a shorter header.
            if (!(e instanceof DamagedBlockException) && !Disk.isUnreadable(e)) throw e;
        }
        return RecordHeader.read(this::bytesAt, offset);
    }

    private byte @Nullable [] bytesAt(long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        return read(offset, bytes, 0) < length ? null : bytes;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private @Nullable CompressedFile header() throws IOException {
        if (formIsKnown) return compressed;
        byte[] start = readOrNothing(0, CompressedFile.HEADER_BYTES);
        // A record's header never passes for that of a compressed file.
        CompressedFile found = CompressedFile.openIfCompressed(ByteSource.of(start));
        if (found == null && !RecordHeader.seemsToBegin(start))
            found = HeaderRecovery.of(this::readOrNothing, channel.size());
        // The rest of a plain file can be read without its first sector.
        if (found == null && start.length == 0) return null;
        compressed = found;
        formIsKnown = true;
        return found;
    }

    private byte[] readOrNothing(long offset, int length) throws IOException {
        try {
            return ByteSource.of(channel, pending).read(offset, length);
        } catch (IOException e) {
            if (Disk.isUnreadable(e)) return new byte[0];
            throw e;
        }
    }

    boolean isOpen() {
        return channel.isOpen();
    }

    FileChannel channel() {
        return channel;
    }
}
