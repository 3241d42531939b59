package io.kestrel.node;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.log.SegmentLog;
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
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills an empty data folder with the batches of a backup, byte for byte, so that positions, timestamps and keys survive.
 * The folder gets no identity and no history: {@code init} gives it both. Unless {@link #finish} is reached, no node will start on it.
 */
public final class BackupRestorer implements AutoCloseable {

    /** The last is the draft of the mark, which is the first thing that a restore writes. */
    private static final Set<String> HARMLESS = Set.of("lock", "lost+found", "restored.new");

    /**
     * All that a restore writes, and a node before it refuses an unfinished one. So no folder of a member, an import or a promotion
     * passes for an interrupted restore.
     */
    private static final Pattern OF_A_RESTORE =
            Pattern.compile("log|synced|index(\\.incoming|\\.deleted)?|(restored|restore-id|format)(-copy)?(\\.new)?");

    private final FolderLock lock;
    private final RestoreMark mark;
    private final LogFiller filler;
    private final KeptLog kept;
    private final boolean isResumed;
    private @Nullable ChainHead endOfBackup;

    private BackupRestorer(Path folder, FolderLock lock, RestoreMark mark, boolean isResumed) {
        this.lock = lock;
        this.mark = mark;
        this.isResumed = isResumed;
        filler = new LogFiller(folder, folder.resolve("log"));
        kept = new KeptLog(folder, filler.written());
    }

    /** @throws StartupException if the folder is in use, or holds anything but a restore that did not finish */
    public static BackupRestorer begin(Path folder) throws IOException {
        return begin(folder, false);
    }

    /** @param evenIfFinished for one of several folders, which are finished one after the other */
    public static BackupRestorer begin(Path folder, boolean evenIfFinished) throws IOException {
        requireUsable(folder, evenIfFinished);
        FolderLock lock = FolderLock.acquire(folder.toAbsolutePath());
        try {
            // Again, since another restore may have had the lock.
            boolean isResumed = requireUsable(folder, evenIfFinished);
            var mark = new RestoreMark(folder);
            // A finished mark stays, in case this run is refused. It names the log's end, so it vouches for no log that
            // has changed.
            if (!mark.isFinished()) mark.begin();
            Disk.deleteTree(folder.resolve("index.incoming"));
            return new BackupRestorer(folder, lock, mark, isResumed);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Whether an earlier run had begun to fill the folder. */
    public boolean isResumed() {
        return isResumed;
    }

    public KeptLog kept() {
        return kept;
    }

    /** Takes every batch from the first, also those that are {@link #kept}. */
    public void add(Batch batch) {
        if (kept.passes(batch)) return;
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
        ChainHead head = written().head();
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
        mark.finish(written(), Fork.restoring(parent, end(), parentDead), parents);
        return end();
    }

    /** The same for a copy that may have lost the list of its ancestors. No position of before counts in the new history. */
    public ChainHead finishSharingNothingWith(UUID parent) {
        mark.finish(written(), new Fork(parent, Cause.RESTORE, false, LogPoint.START, end(), 0), null);
        return end();
    }

    /** The same for batches whose history is not known. */
    public ChainHead finish() {
        mark.finish(written());
        return end();
    }

    private ChainHead end() {
        return Objects.requireNonNullElse(endOfBackup, written().head());
    }

    private SegmentLog written() {
        kept.dropTheRest();
        return filler.written();
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            filler.close();
        }
    }

    /** Returns whether it holds an earlier restore. */
    private static boolean requireUsable(Path folder, boolean evenIfFinished) throws IOException {
        if (!Files.exists(folder)) return false;
        List<String> names;
        try (Stream<Path> entries = Files.list(folder)) {
            names = entries.map(entry -> String.valueOf(entry.getFileName()))
                    .filter(name -> !HARMLESS.contains(name))
                    .toList();
        }
        if (names.isEmpty()) return false;
        var mark = new RestoreMark(folder);
        if (mark.exists()
                && (evenIfFinished || !mark.isFinished())
                && names.stream().allMatch(OF_A_RESTORE.asMatchPredicate())) return true;
        throw new StartupException(
                folder
                        + " is not empty, and a restore overwrites nothing. Move its contents somewhere safe, or choose another folder.");
    }
}
