package io.kestrel.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.locks.LockSupport;

/** A file on a {@link SickDisk}. */
final class SickChannel extends FileChannel {
    private final FileChannel real;
    private final SickDisk disk;

    SickChannel(FileChannel real, SickDisk disk) {
        this.real = real;
        this.disk = disk;
    }

    private FileChannel writable() throws IOException {
        if (disk.state == SickDisk.State.FULL) throw new IOException("No space left on device");
        return real;
    }

    @Override
    public void force(boolean metadata) throws IOException {
        while (disk.state == SickDisk.State.STALLED) LockSupport.parkNanos(2_000_000);
        if (disk.state == SickDisk.State.SYNC_FAILS) throw new IOException("Input/output error");
        real.force(metadata);
    }

    @Override
    public int write(ByteBuffer source, long position) throws IOException {
        return writable().write(source, position);
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        return writable().write(source);
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) throws IOException {
        return writable().write(sources, offset, length);
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) throws IOException {
        return writable().transferFrom(source, position, count);
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        return real.read(target);
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) throws IOException {
        return real.read(targets, offset, length);
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
        return real.read(target, position);
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel target) throws IOException {
        return real.transferTo(position, count, target);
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
    public FileChannel truncate(long size) throws IOException {
        real.truncate(size);
        return this;
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long size) throws IOException {
        return real.map(mode, position, size);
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
    protected void implCloseChannel() throws IOException {
        real.close();
    }
}
