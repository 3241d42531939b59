package io.kestrel.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.log.io.Disk;
import io.kestrel.node.config.NodeConfig;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Syncs a data folder that another program has put here. {@code cp} and {@code rsync} sync nothing, and a node must not count
 * for files that a power cut would take.
 *
 * <p>Syncing every file at every start would take longer as the log grows. So the file {@code synced} has a stamp for each
 * that has been: a hash of its name, inode and change time. No copy can keep that time, whatever else it preserves, and times are
 * only compared for equality, so the clock may go either way. A damaged note matches nothing, which only costs syncs.
 */
final class FolderSync {
    private static final Logger LOG = LoggerFactory.getLogger(FolderSync.class);
    private static final String NOTE = "synced";
    private static final int MOST_NOTE_BYTES = 8 << 20;
    private static final List<String> TREES = List.of("log", "index");

    /** Syncs that overlap share the disk's flushes. One at a time, a slow disk would hold up a cluster that has lost power. */
    private static final int SYNCS_AT_ONCE = 64;

    private final Path folder;
    /** Sorted. */
    private final long[] known;

    private final LongStream.Builder found = LongStream.builder();
    private final Set<Path> changedFiles = new LinkedHashSet<>();
    private final Set<Path> changedDirectories = new LinkedHashSet<>();

    private FolderSync(Path folder, long[] known) {
        this.folder = folder;
        this.known = known;
    }

    /**
     * The folder must be locked, and nothing else open in it. A voter with no seal syncs every file, since an image of a whole
     * disk does keep the stamps.
     */
    static void atStart(NodeConfig config) {
        Path folder = config.folder();
        if (!config.tree().mayVote() || config.consensus().seals().hasSealOf(folder)) unlessSyncedHere(folder);
        else new FolderSync(folder, new long[0]).sync();
    }

    static void unlessSyncedHere(Path folder) {
        new FolderSync(folder, stampsIn(folder.resolve(NOTE))).sync();
    }

    private static long[] stampsIn(Path note) {
        try (InputStream in = Files.newInputStream(note)) {
            var stored = ByteBuffer.wrap(in.readNBytes(MOST_NOTE_BYTES)).asLongBuffer();
            long[] stamps = new long[stored.remaining()];
            stored.get(stamps);
            Arrays.sort(stamps);
            return stamps;
        } catch (IOException e) {
            LOG.debug("Syncing every file, for lack of {}", note, e);
            return new long[0];
        }
    }

    private void sync() {
        try {
            if (!findChangedIn(folder)) return;
            syncAll(changedFiles);
            syncAll(changedDirectories);
            note();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sync " + folder, e);
        }
    }

    /** No sync is still under way when it returns or throws. */
    private static void syncAll(Set<Path> paths) throws IOException {
        List<Future<Path>> syncs = new ArrayList<>();
        try (var threads = Executors.newFixedThreadPool(
                SYNCS_AT_ONCE, Thread.ofPlatform().daemon().name("folder-sync").factory())) {
            for (Path path : paths)
                syncs.add(threads.submit(() -> {
                    Disk.syncFile(path);
                    return path;
                }));
        }
        for (Future<Path> sync : syncs) {
            if (sync.state() == Future.State.SUCCESS) continue;
            if (sync.exceptionNow() instanceof IOException failure) throw failure;
            throw new IllegalStateException(sync.exceptionNow());
        }
    }

    /** Returns whether anything had changed. Of the folders beside the log and the index, the node counts on none. */
    private boolean findChangedIn(Path directory) throws IOException {
        // Writing the note changes the folder's own time. A file that is renamed gets a new stamp itself.
        boolean changed = isNew(directory, directory.equals(folder) ? "unix:ino" : "unix:ino,ctime");
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            for (Path entry : entries) {
                String name = String.valueOf(entry.getFileName());
                // Closing a lock's file would give up the lock.
                if (name.equalsIgnoreCase("lock") || name.equals(NOTE) || !Files.isReadable(entry)) continue;
                if (Files.isDirectory(entry)) {
                    if (!directory.equals(folder) || TREES.contains(name)) changed |= findChangedIn(entry);
                } else if (Files.isRegularFile(entry) && isNew(entry, "unix:ino,ctime")) {
                    changedFiles.add(entry);
                    changed = true;
                }
            }
        }
        if (!changed) return false;
        changedDirectories.add(directory);
        // It may be a link to another disk.
        if (directory.toRealPath().getParent() instanceof Path parent && Files.isReadable(parent))
            changedDirectories.add(parent);
        return true;
    }

    private boolean isNew(Path path, String attributes) throws IOException {
        String identity = path.toRealPath() + " " + new TreeMap<>(Files.readAttributes(path, attributes));
        long stamp = ContentDigest.ofBytes(identity.getBytes(UTF_8));
        found.add(stamp);
        return Arrays.binarySearch(known, stamp) < 0;
    }

    /** It needs no sync. Without it, the next start only syncs more. */
    private void note() throws IOException {
        long[] stamps = found.build().toArray();
        var bytes = ByteBuffer.allocate(stamps.length * Long.BYTES);
        bytes.asLongBuffer().put(stamps);
        Path note = folder.resolve(NOTE);
        try {
            Disk.deleteTree(note);
            try (FileChannel file = Disk.openForWriting(note)) {
                Disk.write(file, 0, bytes.array());
            }
        } catch (IOException e) {
            if (Disk.hasFailed(e)) throw e;
            LOG.debug("Cannot write {}", note, e);
        }
    }
}
