package io.kestrel.log.memory;

import java.nio.file.FileStore;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileStoreAttributeView;

/** Tells how much room a {@link MemoryDisk} has. */
final class MemoryStore extends FileStore {
    private final MemoryDisk disk;

    MemoryStore(MemoryDisk disk) {
        this.disk = disk;
    }

    @Override
    public long getUsableSpace() {
        return disk.usableSpace();
    }

    @Override
    public long getUnallocatedSpace() {
        return disk.usableSpace();
    }

    @Override
    public long getTotalSpace() {
        return Long.MAX_VALUE;
    }

    @Override
    public String name() {
        return "memory";
    }

    @Override
    public String type() {
        return "memory";
    }

    @Override
    public boolean isReadOnly() {
        return false;
    }

    @Override
    public boolean supportsFileAttributeView(Class<? extends FileAttributeView> type) {
        return false;
    }

    @Override
    public boolean supportsFileAttributeView(String name) {
        return false;
    }

    @Override
    public <V extends FileStoreAttributeView> V getFileStoreAttributeView(Class<V> type) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Object getAttribute(String attribute) {
        throw new UnsupportedOperationException();
    }
}
