package io.kestrel.node.promotion;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.OpeningRules;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.LogStart;
import io.kestrel.model.Rule;
import io.kestrel.model.StartupException;
import io.kestrel.node.FolderLock;
import io.kestrel.node.LogFiller;
import io.kestrel.node.tree.ReplicaRecord;
import io.kestrel.node.tree.SupersededMark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Promotes a read replica's folder in place. The log keeps its indexes and terms, and the index stays as it is, so only what the
 * folder lacks is written. Like a restored folder, it gets its history from {@code init}.
 *
 * <p>Until the {@link RestoreMark} is begun the folder is still a replica's. From then on no node starts on it, until the replica's
 * record is renamed. It may be run again from any point.
 */
public final class Promotion implements AutoCloseable {
    private static final String AFTER_A_GAP =
            "Use another copy, or give up all later events with 'kestrel promote --through %d'.";

    private final Path folder;
    private final FolderLock lock;
    private final RestoreMark mark;
    private final LogSwap swap;
    private ReplicaRecord replica;
    private Consumer<ChainHead> checkOfTheEnd = _ -> {};

    private Promotion(Path folder, ReplicaRecord replica) {
        this.folder = folder;
        mark = new RestoreMark(folder);
        // An init that failed may have brought it entries of a later history.
        this.replica = mark.parentsLineage()
                .filter(later -> later.forkOfTheLogFrom(replica.history()) != null)
                .map(replica::in)
                .orElse(replica);
        swap = new LogSwap(folder.resolve("log"));
        lock = FolderLock.acquire(folder);
    }

    /** @throws StartupException if the folder is in use, or is no read replica's */
    public static Promotion of(Path folder) {
        if (DataFolder.mayHaveHistory(folder)) {
            throw new StartupException(
                    folder
                            + " belongs to a voter, and only a read replica's folder is promoted. To go on from a voter's, see docs/recovery.md.");
        }
        return new Promotion(folder.toAbsolutePath(), ReplicaRecord.toPromote(folder));
    }

    /** Whether the replica had stopped serving because its voters had gone on in another history. */
    public boolean isSuperseded() {
        return new SupersededMark(folder).exists();
    }

    /** The check gets the end of the folder's own log before anything is added to that, and may throw. */
    public void goOnOnlyIf(Consumer<ChainHead> check) {
        checkOfTheEnd = check;
    }

    public ReplicaRecord replica() {
        return replica;
    }

    /**
     * Returns the last position that the folder held before, and the end of its log now.
     *
     * @param through nothing beyond this position is taken from the archive
     * @param parentDead the operator's word that the old cluster will never serve again
     * @param rules with which the cluster is to begin. If null, it has the log's.
     * @param onPosition hears how far the writing has come
     */
    public Outcome run(
            @Nullable Archive archive,
            long through,
            boolean parentDead,
            @Nullable List<Rule> rules,
            LongConsumer onPosition)
            throws IOException {
        swap.finishAnyCommitted();
        boolean rewrites = LogStart.isMarkedIn(swap.log());
        long held;
        List<String> gaps = new ArrayList<>();
        try (var own = new LogFiller(folder, swap.log())) {
            SegmentLog log = own.written();
            checkOfTheEnd.accept(log.head());
            held = log.head().position();
            if (through < held) {
                throw new StartupException(
                        "--through gives up only what is in the archive, and %s already holds %d events."
                                .formatted(folder, held));
            }
            Kinship kinship = archive == null ? new Kinship(false, null) : Kinship.of(archive, replica, log);
            if (archive != null) requireFitToContinue(archive, held, through);
            LogMender.findDamage(log, swap.log());
            if (archive == null && (lastIndexToReplace(log) > 0 || log.lastIndex() == 0)) {
                throw new StartupException(
                        folder
                                + " lacks a part of the log, as a small or a damaged replica does. Give --archive, or promote a replica that has it all.");
            }
            // Before the mending, since it shows whether the two hold one log.
            if (archive != null && kinship.continuesTheReplica())
                fetchNewer(archive, kinship.later(), through, own, onPosition);
            var mender = new LogMender(
                    log, archive == null ? null : archive.log(), kinship.continuesTheReplica() && through > held);
            List<Long> unreadable = mender.mend();
            long lastMissing = lastIndexToReplace(log);
            if (archive != null && lastMissing > 0) fetchOlder(archive, lastMissing, onPosition);
            for (long index : unreadable) {
                if (index > lastMissing) gaps.add("from entry " + index);
            }
            if (log.recovery().lostThroughIndex() > log.lastIndex())
                mark.lostEnd().write(log.recovery().lostThroughIndex());
            if (mark.lostEnd().read() > log.lastIndex())
                gaps.add("at its end, after position " + log.head().position());
            rewrites |= lastMissing > 0;
            if (rewrites) completeDraft(own.written());
        }
        mark.begin();
        DataFolder.withdrawPledge(folder);
        new OpeningRules(folder).want(rules);
        if (rewrites) swap.commit();
        Disk.deleteTree(swap.draft());
        return new Outcome(held, finish(parentDead), gaps);
    }

    private static void requireFitToContinue(Archive archive, long held, long through) throws IOException {
        long archived = archive.log().end().lastListed().chain().position();
        if (through > Math.max(held, archived)) archive.requireFinished("promote", held);
        if (Math.min(through, archived) <= held || !archive.hasLostItsHistories()) return;
        throw new ArchiveException(
                ("It lacks histories/ and ends/-histories/, so its events after %d may be of a history that the replica never heard of. "
                                + "Copy all of it again, use 'kestrel restore', which keeps them, or give them up with 'kestrel promote --through %d'.")
                        .formatted(held, held));
    }

    /**
     * @param heldBefore the last position that the folder had by itself
     * @param gaps where entries are damaged or missing that the archive could not give, for people
     */
    public record Outcome(long heldBefore, ChainHead head, List<String> gaps) {}

    /** What a small replica has dropped. Where intact entries do not chain, nothing here tells which are wrong, so it is all. */
    private static long lastIndexToReplace(SegmentLog log) {
        return log.repair().brokenAtIndex() > 0 ? log.lastIndex() : log.start().index();
    }

    /** It goes on from what an earlier run has fetched. */
    private void fetchOlder(Archive archive, long lastMissing, LongConsumer onPosition) throws IOException {
        Fingerprint end = archive.log().end().lastListed();
        if (end.index() < lastMissing) throw gapAfter(end);
        try (var draft = new LogFiller(folder, swap.draft())) {
            var reader = new ArchiveReader(
                    archive.log(),
                    tipOf(draft.written()),
                    "Use another copy, or promote a replica that has the whole log.");
            while (draft.nextIndex() <= lastMissing) {
                if (!(reader.nextRecord() instanceof LogRecord record)) throw gapAfter(tipOf(draft.written()));
                draft.add(record.entry());
                onPosition.accept(positionOf(record));
            }
            draft.written();
        }
    }

    private ArchiveException gapAfter(Fingerprint end) {
        return new ArchiveException(
                "It ends at position %d, and %s lacks what comes next, so there would be a gap. Promote another replica, or use 'kestrel restore', which gives up all later events."
                        .formatted(end.chain().position(), folder));
    }

    /** @param later the archive's lineage, if a vouch that the replica never heard of has carried it on */
    private void fetchNewer(
            Archive archive, @Nullable Lineage later, long through, LogFiller own, LongConsumer onPosition)
            throws IOException {
        SegmentLog log = own.written();
        Fork fork = later == null ? null : later.forkOfTheLogFrom(replica.history());
        Fingerprint kept = Objects.requireNonNullElse(fork == null ? null : fork.lastKeptOf(log), tipOf(log));
        var reader = new ArchiveReader(archive.log(), kept, AFTER_A_GAP);
        long reached = log.head().position();
        while (nextOf(reader, reached >= through) instanceof LogRecord record) {
            reached = positionOf(record);
            if (reached > through) break;
            // First, or a crash could leave that history's events under the name of the earlier one.
            if (later != null && !later.history().equals(replica.history())) {
                mark.begin();
                if (kept.index() < log.lastIndex()) log.truncateAfter(kept.index());
                replica = replica.in(later);
                replica.replaceIn(folder);
            }
            own.add(record.entry());
            onPosition.accept(reached);
        }
        own.written();
    }

    /** @param hasEveryEvent if so, it reads on only for the rule changes and closed keys that follow the last */
    private static @Nullable LogRecord nextOf(ArchiveReader reader, boolean hasEveryEvent) throws IOException {
        try {
            return reader.nextRecord();
        } catch (ArchiveException damage) {
            if (hasEveryEvent) return null;
            throw damage;
        }
    }

    private void completeDraft(SegmentLog log) throws IOException {
        try (var draft = new LogFiller(folder, swap.draft())) {
            while (draft.nextIndex() <= log.lastIndex()) draft.add(log.entry(draft.nextIndex()));
            if (tipOf(draft.written()).equals(tipOf(log))) return;
        }
        Disk.deleteTree(swap.draft());
        throw Kinship.differentLogs();
    }

    private ChainHead finish(boolean parentDead) throws IOException {
        ChainHead head;
        try (var whole = new LogFiller(folder, swap.log())) {
            SegmentLog log = whole.written();
            // A replica promises nobody that its disk holds anything.
            log.forgetLoss();
            mark.finish(log, Fork.promoting(replica.history(), tipOf(log), parentDead), replica.lineage());
            head = log.head();
        }
        // A rehearsal has not asked, and may be followed by a promotion in earnest.
        if (parentDead) new SupersededMark(folder).remove();
        ReplicaRecord.retireIn(folder);
        return head;
    }

    private static long positionOf(LogRecord record) {
        return record.header().fingerprint().chain().position();
    }

    private static Fingerprint tipOf(SegmentLog log) {
        return log.fingerprintAt(log.lastIndex());
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
