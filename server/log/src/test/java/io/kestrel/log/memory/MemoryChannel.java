package io.kestrel.log.memory;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.*;

/** An open file of a {@link MemoryDisk}, or an open folder, which can only be synced. */
final class MemoryChannel extends FileChannel {
    private final MemoryDisk disk;
    private final String name;
    private final MemoryFile file;
    private long position;

    MemoryChannel(MemoryDisk disk, String name, boolean create) throws IOException {
        this.disk = disk;
        this.name = name;
        this.file = disk.folders.contains(name) ? new MemoryFile() : disk.open(name, create);
        disk.countOpen(1);
    }

    @Override
    public int read(ByteBuffer target, long offset) throws IOException {
        if (!isOpen()) throw new ClosedChannelException();
        if (offset >= file.cached.length) return -1;
        int length = Math.min(target.remaining(), file.cached.length - (int) offset);
        file.beforeRead((int) offset, length);
        target.put(file.cached, (int) offset, length);
        disk.countRead(length);
        return length;
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        int read = read(target, position);
        position += Math.max(0, read);
        return read;
    }

    @Override
    public int write(ByteBuffer source, long offset) throws IOException {
        return disk.write(file, (int) offset, source);
    }

    @Override
    public long size() {
        return file.cached.length;
    }

    @Override
    public FileChannel truncate(long size) {
        disk.step();
        file.truncate((int) size);
        return this;
    }

    @Override
    public void force(boolean metadata) throws IOException {
        if (disk.folders.contains(name)) {
            disk.step();
            disk.syncFolder(name);
        } else {
            disk.sync(file);
        }
    }

    @Override
    protected void implCloseChannel() {
        disk.countOpen(-1);
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public FileChannel position(long newPosition) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int write(ByteBuffer source) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long offset, long count, WritableByteChannel target) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long offset, long count) {
        throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long offset, long size) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long offset, long size, boolean shared) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long offset, long size, boolean shared) {
        throw new UnsupportedOperationException();
    }
}
