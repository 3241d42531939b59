package io.kestrel.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * A lower bound on how far the log has been synced, kept outside the segments. It tells damage to the last write from
 * a torn one, and shows when the last segment was cut short or deleted. Raising it is not synced, and so costs
 * almost nothing; a power loss only makes it a weaker bound.
 */
final class SyncMark implements Closeable {
    private static final String FILE = "synced";
    private static final int BYTES = Integer.BYTES + Long.BYTES;

    private final FileChannel file;

    SyncMark(Path directory) throws IOException {
        file = Disk.openForWriting(directory.resolve(FILE));
    }

    /** 0 if it is missing or torn. */
    static long read(Path directory) throws IOException {
        byte[] bytes = new byte[BYTES];
        try (var file = FileChannel.open(directory.resolve(FILE))) {
            Disk.read(file, 0, bytes, 0);
        } catch (NoSuchFileException e) {
            return 0;
        }
        return Bytes.getInt(bytes, 0) == Bytes.checksum(bytes, Integer.BYTES, BYTES)
                ? Bytes.getLong(bytes, Integer.BYTES)
                : 0;
    }

    void raiseTo(long index) throws IOException {
        byte[] bytes = new byte[BYTES];
        Bytes.putLong(bytes, Integer.BYTES, index);
        Bytes.putInt(bytes, 0, Bytes.checksum(bytes, Integer.BYTES, BYTES));
        Disk.unlessFull(() -> Disk.write(file, 0, bytes));
    }

    /** Must be durable before entries are dropped, or their absence would look like a loss. */
    void lowerTo(long index) throws IOException {
        file.truncate(0);
        file.force(true);
        raiseTo(index);
    }

    void sync() throws IOException {
        file.force(false);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
