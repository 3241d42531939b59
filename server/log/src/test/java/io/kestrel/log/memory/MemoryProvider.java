package io.kestrel.log.memory;

import io.kestrel.disks.StandInDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.nio.file.Path;
import java.nio.file.attribute.*;
import java.util.Map;
import java.util.Set;

/** The file operations that the log uses, on a {@link MemoryDisk}. */
final class MemoryProvider extends StandInDisk {
    private static final FileStore VOLUME = anyRealVolume();

    private final MemoryDisk disk;

    MemoryProvider(MemoryDisk disk) {
        this.disk = disk;
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        return new MemoryChannel(disk, path.toString(), options.contains(StandardOpenOption.CREATE));
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path folder, DirectoryStream.Filter<? super Path> filter) {
        return listing(disk.filesIn(folder));
    }

    @Override
    public void createDirectory(Path folder, FileAttribute<?>... attributes) {
        disk.folders.add(folder.toString());
    }

    @Override
    public void delete(Path path) throws IOException {
        disk.delete(path.toString());
    }

    @Override
    public void move(Path from, Path to, CopyOption... options) throws IOException {
        disk.move(from.toString(), to.toString());
    }

    @Override
    public boolean exists(Path path, LinkOption... options) {
        return disk.exists(path.toString());
    }

    @Override
    public FileStore getFileStore(Path path) {
        return withoutRoomWhile(disk::isFull, VOLUME);
    }

    /** Used only to ask whether a folder exists, which any real folder's attributes can answer. */
    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        if (!disk.folders.contains(path.toString())) throw new NoSuchFileException(path.toString());
        return Files.readAttributes(Path.of("."), type);
    }

    private static FileStore anyRealVolume() {
        try {
            return Files.getFileStore(Path.of("."));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void copy(Path from, Path to, CopyOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isSameFile(Path one, Path other) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isHidden(Path path) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String names, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setAttribute(Path path, String name, Object value, LinkOption... options) {
        throw new UnsupportedOperationException();
    }
}
