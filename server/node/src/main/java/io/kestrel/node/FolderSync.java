package io.kestrel.node;

import io.kestrel.log.io.Disk;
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
 * keep that time, whatever else it preserves.
 */
final class FolderSync {
    private static final Logger LOG = LoggerFactory.getLogger(FolderSync.class);
    private static final String WITNESS = "placed";

    private final Path folder;
    private final Path log;

    private FolderSync(Path folder) {
        this.folder = folder;
        log = folder.resolve("log");
    }

    /** The folder must be locked, and nothing else open in it. */
    static void unlessSyncedHere(Path folder) {
        var sync = new FolderSync(folder);
        try {
            if (sync.isSyncedHere()) return;
            sync.syncAll();
            // Without the note, the next start only does this again.
            Disk.unlessFull(sync::note);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sync " + folder, e);
        }
    }

    private boolean isSyncedHere() throws IOException {
        try {
            return Files.exists(noteForWitnesses());
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    private void syncAll() throws IOException {
        if (Files.isDirectory(log)) LOG.info("Syncing {}, since it may have been copied here.", folder);
        for (Path tree : List.of(log, folder.resolve("index"))) {
            if (Files.isDirectory(tree)) Disk.syncTree(tree.toRealPath());
        }
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
            for (Path entry : entries) {
                // Closing the lock's file would give up the lock.
                if (Files.isRegularFile(entry) && Files.isReadable(entry) && !entry.endsWith("lock"))
                    Disk.syncFile(entry);
            }
        }
        Disk.syncDirectory(folder);
        if (folder.toRealPath().getParent() instanceof Path parent && Files.isReadable(parent))
            Disk.syncDirectory(parent);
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
        return folder.resolve(WITNESS + "-" + changeTimeIn(folder) + "-" + changeTimeIn(log));
    }

    private static long changeTimeIn(Path directory) throws IOException {
        return ((FileTime) Files.getAttribute(directory.resolve(WITNESS), "unix:ctime")).to(TimeUnit.NANOSECONDS);
    }

    private static String nameOf(Path file) {
        return String.valueOf(file.getFileName());
    }
}
