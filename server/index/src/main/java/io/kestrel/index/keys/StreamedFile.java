package io.kestrel.index.keys;

import io.kestrel.index.rocks.CheckedFiles;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.PageCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * A file that is too large for the heap, and is written and read from start to end: {@code kind:4 content checksum:4}. After a crash
 * its name leads to all of it, or to what was there before.
 */
final class StreamedFile {
    /** It is synced in steps this small, so that a sync of the log never queues behind all of it. */
    static final int SYNC_BYTES = 1 << 20;

    private static final int BUFFER_BYTES = 64 << 10;

    /** The file is missing or unreadable, is of another kind, or does not hold what was written. */
    static final class DamagedException extends IOException {
        private static final long serialVersionUID = 1;
    }

    interface Content<T> {
        void transfer(T stream) throws IOException;
    }

    private StreamedFile() {}

    /**
     * Returns the checksum.
     *
     * @param afterEachSync may rest
     */
    static int write(
            Path file,
            int kind,
            Runnable afterEachSync,
            Content<Writer> content,
            CheckedFiles checked,
            CheckedFiles.Saved when)
            throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        int checksum;
        try (FileChannel channel = Disk.openForWriting(draft)) {
            Disk.truncate(channel, 0);
            var out = new Writer(channel, afterEachSync);
            out.room(Integer.BYTES).putInt(kind);
            content.transfer(out);
            checksum = out.finish();
        } catch (IOException e) {
            if (Disk.isFull(e)) Disk.deleteTree(draft);
            throw e;
        }
        checked.publish(draft, file, when);
        Disk.syncDirectory(Objects.requireNonNull(file.getParent()));
        PageCache.forget(file);
        return checksum;
    }

    /** Returns the checksum. Until then, what {@code content} reads may be garbage. */
    static int read(Path file, int kind, Content<Reader> content) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            var in = new Reader(channel);
            if (in.next(Integer.BYTES).getInt() != kind) throw new DamagedException();
            content.transfer(in);
            return in.finish();
        } catch (IOException e) {
            throw e instanceof NoSuchFileException || Disk.isUnreadable(e) ? new DamagedException() : e;
        } finally {
            PageCache.forget(file);
        }
    }

    static final class Writer {
        private final FileChannel channel;
        private final Runnable afterEachSync;
        private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
        private final CRC32C checksum = new CRC32C();
        private int unsyncedBytes;

        private Writer(FileChannel channel, Runnable afterEachSync) {
            this.channel = channel;
            this.afterEachSync = afterEachSync;
        }

        /** A buffer to put so many bytes into. */
        ByteBuffer room(int bytes) throws IOException {
            if (buffer.remaining() < bytes) drain();
            return buffer;
        }

        void putBytes(byte[] bytes, int offset, int length) throws IOException {
            room(Character.BYTES + length).putChar((char) length).put(bytes, offset, length);
        }

        void putBytes(byte[] bytes) throws IOException {
            putBytes(bytes, 0, bytes.length);
        }

        private void drain() throws IOException {
            if (unsyncedBytes >= SYNC_BYTES) {
                Disk.syncOnce(() -> channel.force(false));
                unsyncedBytes = 0;
                afterEachSync.run();
            }
            checksum.update(buffer.array(), 0, buffer.position());
            unsyncedBytes += buffer.flip().remaining();
            while (buffer.hasRemaining()) Disk.writeOnce(() -> channel.write(buffer));
            buffer.clear();
        }

        private int finish() throws IOException {
            checksum.update(buffer.array(), 0, room(Integer.BYTES).position());
            int sum = (int) checksum.getValue();
            buffer.putInt(sum);
            drain();
            Disk.syncOnce(() -> channel.force(false));
            return sum;
        }
    }

    static final class Reader {
        private final FileChannel channel;
        private final long contentEnd;
        private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
        private final CRC32C checksum = new CRC32C();
        private long offset;

        private Reader(FileChannel channel) throws IOException {
            this.channel = channel;
            this.contentEnd = channel.size() - Integer.BYTES;
        }

        boolean hasMore() {
            return buffer.hasRemaining() || offset < contentEnd;
        }

        /** A buffer to take so many bytes from. */
        ByteBuffer next(int bytes) throws IOException {
            while (buffer.remaining() < bytes) fill();
            return buffer;
        }

        /** Reads the length that {@link Writer#putBytes} wrote. */
        int nextLength() throws IOException {
            return next(Character.BYTES).getChar();
        }

        byte[] nextBytes() throws IOException {
            byte[] bytes = new byte[nextLength()];
            next(bytes.length).get(bytes);
            return bytes;
        }

        private void fill() throws IOException {
            if (offset >= contentEnd) throw new DamagedException();
            int start = buffer.compact().position();
            buffer.limit((int) Math.min(BUFFER_BYTES, start + contentEnd - offset));
            int read = channel.read(buffer, offset);
            if (read <= 0) throw new DamagedException();
            checksum.update(buffer.array(), start, read);
            offset += read;
            buffer.flip();
        }

        private int finish() throws IOException {
            while (offset < contentEnd) {
                buffer.position(buffer.limit());
                fill();
            }
            byte[] stored = new byte[Integer.BYTES];
            Disk.read(channel, contentEnd, stored, 0);
            if (ByteBuffer.wrap(stored).getInt() != (int) checksum.getValue()) throw new DamagedException();
            return (int) checksum.getValue();
        }
    }
}
