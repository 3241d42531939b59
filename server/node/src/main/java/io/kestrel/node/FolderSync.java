package io.kestrel.node;

import io.kestrel.log.io.Disk;
import io.kestrel.node.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Syncs a data folder that another program has put here. {@code cp} and {@code rsync} sync nothing, and a node must not count
 * for files that a power cut would take.
 *
 * <p>Syncing every file at every start would take longer as the log grows. So a folder that has been synced gets an empty file
 * {@code placed}, as does its log, which may be on another disk. The name of a third says when the two last changed. No copy can
 * keep that time, whatever else it preserves. While that name fits, only the files that are younger than it are synced.
 *
 * <p>That trusts the clock not to have been set back, which is likeliest at a boot. So a voter with no seal syncs every file.
 */
final class FolderSync {
    private static final Logger LOG = LoggerFactory.getLogger(FolderSync.class);
    private static final String WITNESS = "placed";
    private static final List<String> TREES = List.of("log", "index");
    private static final long NEVER = Long.MIN_VALUE;

    private final Path folder;
    private final Path log;

    private FolderSync(Path folder) {
        this.folder = folder;
        log = folder.resolve("log");
    }

    /** The folder must be locked, and nothing else open in it. */
    static void atStart(NodeConfig config) {
        Path folder = config.folder();
        if (config.tree().isReadReplica() || config.consensus().seals().hasSealOf(folder)) unlessSyncedHere(folder);
        else new FolderSync(folder).sync(true);
    }

    static void unlessSyncedHere(Path folder) {
        new FolderSync(folder).sync(false);
    }

    private void sync(boolean whole) {
        try {
            if (!syncChangedIn(folder, whole ? NEVER : lastSyncedHere())) return;
            // Without the note, the next start only syncs more.
            Disk.unlessFull(this::note);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sync " + folder, e);
        }
    }

    private long lastSyncedHere() throws IOException {
        try {
            return changeTimeOf(noteForWitnesses());
        } catch (NoSuchFileException _) {
            if (Files.isDirectory(log)) LOG.info("Syncing {}, since it may have been copied here.", folder);
            return NEVER;
        }
    }

    /** Returns whether anything had changed. Of the folders beside the log and the index, the node counts on none. */
    private boolean syncChangedIn(Path directory, long time) throws IOException {
        boolean changed = time == NEVER;
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            for (Path entry : entries) {
                String name = nameOf(entry);
                // Closing a lock's file would give up the lock.
                if (name.equalsIgnoreCase("lock") || name.startsWith(WITNESS) || !Files.isReadable(entry)) continue;
                if (Files.isDirectory(entry)) {
                    if (!directory.equals(folder) || TREES.contains(name)) changed |= syncChangedIn(entry, time);
                } else if (Files.isRegularFile(entry) && changeTimeOf(entry) >= time) {
                    Disk.syncFile(entry);
                    changed = true;
                }
            }
        }
        if (!changed) return false;
        Disk.syncDirectory(directory);
        // It may be a link to another disk.
        if (directory.toRealPath().getParent() instanceof Path parent && Files.isReadable(parent))
            Disk.syncDirectory(parent);
        return true;
    }

    private void note() throws IOException {
        Disk.createDirectory(log);
        try (DirectoryStream<Path> notes =
                Files.newDirectoryStream(folder, entry -> nameOf(entry).startsWith(WITNESS + "-"))) {
            for (Path earlier : notes) Files.delete(earlier);
        }
        for (Path directory : List.of(folder, log))
            Disk.openForWriting(directory.resolve(WITNESS)).close();
        Disk.syncDirectory(log);
        Disk.openForWriting(noteForWitnesses()).close();
        Disk.syncDirectory(folder);
    }

    private Path noteForWitnesses() throws IOException {
        return folder.resolve(
                WITNESS + "-" + changeTimeOf(folder.resolve(WITNESS)) + "-" + changeTimeOf(log.resolve(WITNESS)));
    }

    private static long changeTimeOf(Path file) throws IOException {
        return ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.NANOSECONDS);
    }

    private static String nameOf(Path file) {
        return String.valueOf(file.getFileName());
    }
}
