package io.kestrel.node.importing;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.consensus.folder.ImportMark;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.io.Disk;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.FolderLock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A data folder that is empty or holds an import, locked and with its log open. It gets no identity and no history: {@code
 * init} gives it both, as it does after a restore.
 */
public final class ImportFolder implements AutoCloseable {
    private static final Set<String> HARMLESS = Set.of("lock", "lost+found");
    private static final List<String> COPIED = List.of("log", "index");

    final SegmentLog log;
    final ImportedLog batches;
    final ImportedIndex index;
    final ImportOptions options;
    private final Path path;
    private final FolderLock lock;
    private final ImportMark mark;
    private final RestoreMark end;

    private ImportFolder(Path path, FolderLock lock, SegmentLog log, ImportOptions options, ImportProgress progress) {
        this.path = path;
        this.lock = lock;
        this.log = log;
        this.options = options;
        mark = new ImportMark(path);
        end = new RestoreMark(path);
        batches = new ImportedLog(log, mark.directory());
        index = new ImportedIndex(path.resolve("index"), options.index(), log, progress);
    }

    public static boolean holdsAnImport(Path folder) {
        return new ImportMark(folder).exists();
    }

    /** @throws ImportException if the folder holds anything but an import on which no cluster has been founded */
    public static ImportFolder open(Path folder, ImportOptions options, ImportProgress progress) throws IOException {
        Path path = folder.toAbsolutePath();
        FolderLock lock = claim(path);
        SegmentLog log = null;
        try {
            if (!Files.exists(path.resolve("log"))) new ImportMark(path).setChecked();
            log = SegmentLog.open(path.resolve("log"), options.log());
            var opened = new ImportFolder(path, lock, log, options, progress);
            opened.batches.recover();
            return opened;
        } catch (IOException | RuntimeException e) {
            try (lock) {
                if (log != null) log.close();
            }
            throw e;
        }
    }

    /** Replaces what an earlier import left in {@code to}. The copy still has to be {@linkplain #check checked}. */
    public static void copy(Path from, Path to) throws IOException {
        try (var _ = claim(from.toAbsolutePath());
                var _ = claim(to.toAbsolutePath())) {
            new RestoreMark(to).begin();
            DataFolder.withdrawPledge(to);
            new ImportMark(to).forgetContents();
            FormatFile.inspect(to, EntryFormat.NEWEST)
                    .raiseTo(FormatFile.inspect(from, EntryFormat.NEWEST).format());
            for (String name : COPIED) copyTree(from.resolve(name), to.resolve(name));
            new ImportMark(to).setProvenEnd(new ImportMark(from).provenEnd());
            new RestoreMark(to).copyFrom(from);
        }
    }

    public ChainHead head() {
        return log.head();
    }

    public @Nullable StoredEvent lastEvent() {
        return head().position() == 0 ? null : log.event(head().position());
    }

    /** Whether the last run came to a good end, and the log still ends where it did then. */
    public boolean isFinished() {
        return end.matches(log);
    }

    /** Whether that run also showed that the source has no more. Only then is a cluster founded on it. */
    public boolean hasProvenEnd() {
        return isFinished() && head().equals(mark.provenEnd());
    }

    /** False for a copy that has not been checked. */
    public boolean isChecked() {
        return mark.isChecked();
    }

    /**
     * Reads the whole log and the whole index, and holds one against the other. An index that fails is made again.
     *
     * @throws ImportException if the log is damaged
     */
    public void check() throws IOException {
        index.check(batches.endOfFullBatches());
        // A pledge that came with a copy is another node's.
        if (!isChecked()) DataFolder.withdrawPledge(path);
        // The check may have read only the page cache, since tools that copy do not sync.
        Disk.syncTree(path);
        mark.setChecked();
    }

    /** From now until {@link #finish}, no node starts here. */
    void begin() throws IOException {
        if (!isChecked()) check();
        // The last run may have ended in a power cut.
        else if (!isFinished()) index.discardIfDamaged();
        end.begin();
        FormatFile.inspect(path, EntryFormat.NEWEST).raiseTo(EntryFormat.NEWEST);
        DataFolder.withdrawPledge(path);
        // If damage has cost the log its tail, the source supplies that again. No cluster has relied on it.
        log.forgetLoss();
    }

    SourceEnd sourceEnd() {
        return new SourceEnd(mark.directory());
    }

    RecordsDue recordsDue() {
        return new RecordsDue(mark.directory(), head());
    }

    void finish(boolean hasProvenEnd) {
        if (!log.repair().damagedSegments().isEmpty() || log.repair().brokenAtIndex() != 0)
            throw ImportException.damagedLog("a segment has a damaged entry");
        mark.setProvenEnd(hasProvenEnd ? head() : null);
        end.finish(log);
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            log.close();
        }
    }

    private static FolderLock claim(Path path) throws IOException {
        // Taking the lock writes to the folder, so one that is not ours is turned down before that, and again after.
        requireEmptyOrImported(path);
        FolderLock lock = FolderLock.acquire(path);
        try {
            requireEmptyOrImported(path);
            Disk.createDirectory(new ImportMark(path).directory());
            return lock;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    private static void requireEmptyOrImported(Path path) throws IOException {
        if (!Files.exists(path)) return;
        FormatFile.inspect(path, EntryFormat.NEWEST);
        if (DataFolder.mayHaveHistory(path)) throw ImportException.alreadyFounded(path);
        if (holdsAnImport(path)) return;
        try (Stream<Path> entries = Files.list(path)) {
            if (entries.allMatch(entry -> HARMLESS.contains(entry.getFileName().toString()))) return;
        }
        throw new ImportException(
                path + " is neither empty nor an earlier import. Nothing was changed. Choose another folder.");
    }

    private static void copyTree(Path from, Path to) throws IOException {
        Disk.deleteTree(to);
        if (!Files.exists(from)) return;
        try (Stream<Path> tree = Files.walk(from)) {
            for (Path name : tree.map(from::relativize).toList()) Files.copy(from.resolve(name), to.resolve(name));
        }
        Disk.syncTree(to);
    }
}
