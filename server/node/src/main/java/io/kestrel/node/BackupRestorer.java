package io.kestrel.node;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.RuleBatches;
import io.kestrel.log.io.Disk;
import io.kestrel.model.Ancestor.Cause;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills an empty data folder with the batches of a backup, byte for byte, so that positions, timestamps and keys survive.
 * The folder gets no identity and no history: {@code init} gives it both. Unless {@link #finish} is reached, no node will start on it.
 */
public final class BackupRestorer implements AutoCloseable {

    private static final Set<String> HARMLESS = Set.of("lock", "lost+found");

    private final FolderLock lock;
    private final RestoreMark mark;
    private final LogFiller filler;
    private @Nullable ChainHead endOfBackup;

    private BackupRestorer(FolderLock lock, RestoreMark mark, LogFiller filler) {
        this.lock = lock;
        this.mark = mark;
        this.filler = filler;
    }

    /** @throws StartupException if the folder is in use or not empty */
    public static BackupRestorer begin(Path folder) throws IOException {
        requireEmpty(folder);
        FolderLock lock = FolderLock.acquire(folder.toAbsolutePath());
        try {
            var mark = new RestoreMark(folder);
            mark.begin();
            return new BackupRestorer(lock, mark, new LogFiller(folder, folder.resolve("log")));
        } catch (RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    public void add(Batch batch) {
        filler.add(new LogEntry(filler.nextIndex(), RestoreMark.TERM, LogEntry.Kind.BATCH, batch.bytes()));
    }

    /** Removes what a restore that is closed has written. */
    public static void undo(Path folder) throws IOException {
        Path mark = folder.resolve("restored");
        try (Stream<Path> entries = Files.list(folder)) {
            for (Path entry : entries.toList()) {
                if (!entry.equals(mark) && !entry.endsWith("lost+found")) Disk.deleteTree(entry);
            }
        }
        // It goes last, since it keeps a node from starting on the rest.
        Disk.syncDirectory(folder);
        new RestoreMark(folder).remove();
    }

    /** Adds records that the backup lacks, after all of its batches. Every voter makes the same bytes of them. */
    public void addOwn(List<ControlRecord> records) {
        ChainHead head = filler.written().head();
        if (endOfBackup == null) endOfBackup = head;
        RuleBatches.seal(head, RestoreMark.TERM, records).forEach(this::add);
    }

    /**
     * Returns the end of what was restored, which is where the new history leaves the one that was backed up.
     *
     * @param parents the lineage of that one, if it is known to have one
     * @param parentDead the operator's word that it will never serve again
     */
    public ChainHead finish(UUID parent, @Nullable Lineage parents, boolean parentDead) {
        mark.finish(filler.written(), Fork.restoring(parent, end(), parentDead), parents);
        return end();
    }

    /** The same for a copy that may have lost the list of its ancestors. No position of before counts in the new history. */
    public ChainHead finishSharingNothingWith(UUID parent) {
        mark.finish(filler.written(), new Fork(parent, Cause.RESTORE, false, LogPoint.START, end(), 0), null);
        return end();
    }

    /** The same for batches whose history is not known. */
    public ChainHead finish() {
        mark.finish(filler.written());
        return end();
    }

    private ChainHead end() {
        return Objects.requireNonNullElse(endOfBackup, filler.written().head());
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            filler.close();
        }
    }

    private static void requireEmpty(Path folder) throws IOException {
        if (!Files.exists(folder)) return;
        try (Stream<Path> entries = Files.list(folder)) {
            if (entries.allMatch(entry -> HARMLESS.contains(entry.getFileName().toString()))) return;
        }
        throw new StartupException(
                folder
                        + " is not empty, and a restore overwrites nothing. Move its contents somewhere safe, or choose another folder.");
    }
}
