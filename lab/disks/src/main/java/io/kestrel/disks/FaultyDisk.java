package io.kestrel.disks;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The real file system, seen through a {@link DiskHealth} and with every unsynced change recorded for a {@link
 * PowerCut}. It is as strict as POSIX allows: a file's new name is durable only once its directory is synced. Only
 * the making, moving and removing of directories count as durable at once.
 */
public final class FaultyDisk extends StandInDisk {
    private final FileSystemProvider real = FileSystems.getDefault().provider();
    private final DiskHealth health;
    private final Unsynced unsynced;
    private final Predicate<Path> syncedNatively;

    /** @param syncedNatively files whose directory native code syncs unseen, so that their names are never undone */
    public FaultyDisk(Path undoFolder, DiskHealth health, Predicate<Path> syncedNatively) throws IOException {
        this.health = health;
        this.unsynced = new Unsynced(undoFolder);
        this.syncedNatively = syncedNatively;
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        Path file = FaultyPath.unwrap(path);
        var plain = new HashSet<OpenOption>(options);
        boolean appends = plain.remove(StandardOpenOption.APPEND);
        if (appends) plain.add(StandardOpenOption.WRITE);
        boolean writable = plain.contains(StandardOpenOption.WRITE);
        boolean truncates = plain.remove(StandardOpenOption.TRUNCATE_EXISTING) && writable;
        boolean syncs = plain.removeAll(Set.of(StandardOpenOption.SYNC, StandardOpenOption.DSYNC));
        boolean mayCreate = plain.contains(StandardOpenOption.CREATE) || plain.contains(StandardOpenOption.CREATE_NEW);
        if (writable && mayCreate && !Files.exists(file)) {
            health.beforeWrite(true);
            beforeChanging(file);
        }
        var channel = new FaultyChannel(
                real.newFileChannel(file, plain, attributes), file, health, unsynced, writable, syncs);
        if (truncates) channel.truncate(0);
        return appends ? channel.position(channel.size()) : channel;
    }

    @Override
    public void delete(Path path) throws IOException {
        Path file = FaultyPath.unwrap(path);
        health.beforeWrite(false);
        if (Files.isRegularFile(file)) beforeChanging(file);
        real.delete(file);
    }

    @Override
    public void move(Path source, Path target, CopyOption... options) throws IOException {
        Path from = FaultyPath.unwrap(source);
        Path to = FaultyPath.unwrap(target);
        health.beforeWrite(false);
        if (Files.isRegularFile(from)) beforeChanging(from, to);
        real.move(from, to, options);
    }

    @Override
    public void copy(Path source, Path target, CopyOption... options) throws IOException {
        if (List.of(options).contains(StandardCopyOption.REPLACE_EXISTING)) Files.deleteIfExists(target);
        try (var out = Files.newOutputStream(target, StandardOpenOption.CREATE_NEW)) {
            Files.copy(source, out);
        }
    }

    @Override
    public void createDirectory(Path directory, FileAttribute<?>... attributes) throws IOException {
        if (!Files.exists(directory)) health.beforeWrite(true);
        real.createDirectory(FaultyPath.unwrap(directory), attributes);
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path directory, DirectoryStream.Filter<? super Path> filter)
            throws IOException {
        var entries = new ArrayList<Path>();
        try (var all = real.newDirectoryStream(FaultyPath.unwrap(directory), entry -> filter.accept(wrap(entry)))) {
            all.forEach(entry -> entries.add(wrap(entry)));
        }
        return listing(entries);
    }

    @Override
    public FileStore getFileStore(Path path) throws IOException {
        return withoutRoomWhile(health::isFull, real.getFileStore(FaultyPath.unwrap(path)));
    }

    @Override
    public boolean isSameFile(Path one, Path other) throws IOException {
        return real.isSameFile(FaultyPath.unwrap(one), FaultyPath.unwrap(other));
    }

    @Override
    public boolean isHidden(Path path) throws IOException {
        return real.isHidden(FaultyPath.unwrap(path));
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
        real.checkAccess(FaultyPath.unwrap(path), modes);
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
        return real.getFileAttributeView(FaultyPath.unwrap(path), type, options);
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        return real.readAttributes(FaultyPath.unwrap(path), type, options);
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) throws IOException {
        return real.readAttributes(FaultyPath.unwrap(path), attributes, options);
    }

    @Override
    public void setAttribute(Path path, String attribute, Object value, LinkOption... options) throws IOException {
        real.setAttribute(FaultyPath.unwrap(path), attribute, value, options);
    }

    private void beforeChanging(Path... names) throws IOException {
        if (Arrays.stream(names).noneMatch(syncedNatively)) unsynced.beforeChanging(names);
    }
}
