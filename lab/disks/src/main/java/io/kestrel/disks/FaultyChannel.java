package io.kestrel.disks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A file or directory on a {@link FaultyDisk}. Its syncs are only bookkeeping, since so is the loss of power. */
final class FaultyChannel extends FileChannel {
    private static final int TRANSFER_BYTES = 1 << 16;

    private final FileChannel real;
    private final Path path;
    private final DiskHealth health;
    private final Unsynced unsynced;
    private final boolean syncsEveryWrite;
    private Unsynced.@Nullable Writes writes;

    FaultyChannel(
            FileChannel real,
            Path path,
            DiskHealth health,
            Unsynced unsynced,
            boolean writable,
            boolean syncsEveryWrite)
            throws IOException {
        this.real = real;
        this.path = path;
        this.health = health;
        this.unsynced = unsynced;
        this.syncsEveryWrite = syncsEveryWrite;
        if (writable) writes = unsynced.writesTo(path);
    }

    @Override
    public int write(ByteBuffer source, long position) throws IOException {
        health.beforeWritingBytes(position + source.remaining() > real.size());
        health.beforeWritingRange(path, position, position + source.remaining());
        Unsynced.Writes file = writes();
        int written;
        synchronized (file) {
            file.beforeOverwriting(position, source.remaining());
            written = real.write(source, position);
        }
        if (syncsEveryWrite) force(false);
        return written;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        long position = real.position();
        int written = write(source, position);
        real.position(position + written);
        return written;
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) throws IOException {
        var parts = Arrays.asList(sources).subList(offset, offset + length);
        var whole = ByteBuffer.allocate(
                parts.stream().mapToInt(ByteBuffer::remaining).sum());
        parts.forEach(part -> whole.put(part.duplicate()));
        whole.flip();
        while (whole.hasRemaining()) write(whole);
        parts.forEach(part -> part.position(part.limit()));
        return whole.limit();
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
        health.beforeWrite(false);
        health.beforeWritingRange(path, size, Long.MAX_VALUE);
        Unsynced.Writes file = writes();
        synchronized (file) {
            if (size < real.size()) file.beforeOverwriting(size, real.size() - size);
            real.truncate(size);
        }
        return this;
    }

    @Override
    public void force(boolean metaData) throws IOException {
        if (Files.isDirectory(path)) {
            long mark = unsynced.lastNameChange();
            health.beforeSync();
            unsynced.directorySynced(path, mark);
        } else {
            Unsynced.Writes file = writes();
            long mark = file.mark();
            health.beforeSync();
            file.syncedThrough(mark);
        }
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) throws IOException {
        var buffer = ByteBuffer.allocate((int) Math.min(count, TRANSFER_BYTES));
        return source.read(buffer) <= 0 ? 0 : write(buffer.flip(), position);
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel target) throws IOException {
        return real.transferTo(position, count, target);
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        health.beforeReadingRange(path, real.position(), real.position() + target.remaining());
        return real.read(target);
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
        health.beforeRead(path, position);
        health.beforeReadingRange(path, position, position + target.remaining());
        return real.read(target, position);
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) throws IOException {
        return real.read(targets, offset, length);
    }

    @Override
    public long position() throws IOException {
        return real.position();
    }

    @Override
    public FileChannel position(long position) throws IOException {
        real.position(position);
        return this;
    }

    @Override
    public long size() throws IOException {
        return real.size();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long size) {
        throw new UnsupportedOperationException("writes to a mapped file could not be undone");
    }

    @Override
    public FileLock lock(long position, long size, boolean shared) throws IOException {
        return real.lock(position, size, shared);
    }

    @Override
    public FileLock tryLock(long position, long size, boolean shared) throws IOException {
        return real.tryLock(position, size, shared);
    }

    @Override
    protected synchronized void implCloseChannel() throws IOException {
        real.close();
        if (writes != null) writes.close();
    }

    /** Even a channel opened for reading may sync what others wrote. */
    private synchronized Unsynced.Writes writes() throws IOException {
        if (!isOpen()) throw new ClosedChannelException();
        if (writes == null) writes = unsynced.writesTo(path);
        return writes;
    }
}
