package io.kestrel.log.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** Reads that go straight to the disk. They leave the page cache as it is, and the kernel reads nothing ahead of them. */
public final class DirectIo {
    /** A disk that takes a millisecond to answer fills only a thousand a second, so they are as large as the heap can afford. */
    public static final int BUFFER_BYTES = Runtime.getRuntime().maxMemory() < 1 << 30 ? 256 << 10 : 1 << 20;

    private static final int ALIGNMENT = 4096;

    /** Fresh native memory for each read would cost a page fault for every 4 KiB. */
    private static final Queue<ByteBuffer> SPARE_BUFFERS = new ArrayBlockingQueue<>(16);

    private DirectIo() {}

    /**
     * Some file systems open such a file, and refuse only to read it.
     *
     * @throws UnsupportedOperationException or an {@link IOException}, if this file cannot be read so
     */
    public static FileChannel open(Path file) throws IOException {
        if (!file.getFileSystem().equals(FileSystems.getDefault())) throw new UnsupportedOperationException();
        return FileChannel.open(file, StandardOpenOption.READ, directOption());
    }

    /** Given a heap buffer, Java 25 borrows a native one, and never frees those that it finds unaligned. */
    public static ByteBuffer borrowBuffer() {
        return SPARE_BUFFERS.poll() instanceof ByteBuffer spare
                ? spare.clear()
                : Arena.ofAuto().allocate(BUFFER_BYTES, ALIGNMENT).asByteBuffer();
    }

    public static void returnBuffer(ByteBuffer buffer) {
        SPARE_BUFFERS.offer(buffer);
    }

    /** Any range, and an ordinary read where a direct one is refused. Returns how much is filled: less if the file ends. */
    public static int read(Path file, long offset, byte[] target) throws IOException {
        try (var channel = open(file)) {
            return readBlocks(channel, offset, target);
        } catch (UnsupportedOperationException | IOException refused) {
            // A failure that has another cause comes again.
            try (var channel = FileChannel.open(file)) {
                return Disk.read(channel, offset, target, 0);
            }
        }
    }

    private static int readBlocks(FileChannel channel, long offset, byte[] target) throws IOException {
        ByteBuffer blocks = borrowBuffer();
        try {
            int filled = 0;
            while (filled < target.length) {
                int before = (int) ((offset + filled) % ALIGNMENT);
                int wanted = Math.min(target.length - filled, BUFFER_BYTES - before);
                blocks.clear().limit(Math.ceilDiv(before + wanted, ALIGNMENT) * ALIGNMENT);
                int got = Math.min(wanted, channel.read(blocks, offset + filled - before) - before);
                if (got <= 0) break;
                blocks.get(before, target, filled, got);
                filled += got;
            }
            return filled;
        } finally {
            returnBuffer(blocks);
        }
    }

    /** By name, because a Java runtime need not have it. */
    private static OpenOption directOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new UnsupportedOperationException(e);
        }
    }
}
