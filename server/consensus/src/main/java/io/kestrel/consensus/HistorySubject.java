package io.kestrel.consensus;

import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Departure;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.StoredPledge;
import io.kestrel.consensus.history.HistoryFence;
import io.kestrel.consensus.history.HistoryMonitor;
import io.kestrel.consensus.history.HistoryStatus;
import io.kestrel.consensus.history.Seen;
import io.kestrel.consensus.history.VouchStatus;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.seal.Consent;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.model.Vouch.Word;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A voter, as the code that begins and follows histories sees it. */
final class HistorySubject implements HistoryMonitor.Subject {
    private static final LogPoint ANY_END = new LogPoint(Long.MAX_VALUE, Long.MAX_VALUE);

    private static final Duration TIME_TO_COMMIT = Duration.ofMillis(700);

    private final Voter voter;
    private final VoterContext context;
    private final DataFolder folder;
    private final SegmentLog log;
    private final ConsensusTicker ticker;
    private final HistoryFence fence;
    private volatile BooleanSupplier keepsItsLog = () -> true;
    private volatile Supplier<@Nullable ChainHead> lackedInArchive = () -> null;

    HistorySubject(
            Voter voter,
            VoterContext context,
            DataFolder folder,
            SegmentLog log,
            ConsensusTicker ticker,
            HistoryFence fence) {
        this.voter = voter;
        this.context = context;
        this.folder = folder;
        this.log = log;
        this.ticker = ticker;
        this.fence = fence;
    }

    void beginOnlyIf(BooleanSupplier check, Supplier<@Nullable ChainHead> lacked) {
        keepsItsLog = check;
        lackedInArchive = lacked;
    }

    @Override
    public @Nullable HistoryStatus historyStatus(boolean acceptsLoss) {
        if (!(folder.history() instanceof UUID history)) return null;
        return new HistoryStatus(
                context.id(),
                history,
                folder.lineage(),
                context.self().incarnation(),
                pointAt(log.lastIndex()),
                acceptsLoss,
                hasLeader(),
                voter.isVoter() && !folder.isLogUnproved());
    }

    @Override
    public @Nullable VouchStatus vouchStatus(@Nullable Word word) {
        // First, so that all the rest includes what the seal has shown.
        boolean hasReadItsSeal = ticker.raft() != null;
        if (context.self().health() == Health.STALLED
                || log.awaitsRoom()
                || !(historyStatus(false) instanceof HistoryStatus own)) return null;
        return new VouchStatus(
                own,
                ticker.leadingTerm() != 0,
                log.chainAt(own.lastEntry().index()),
                log.chainAt(lastKnownCommit()).position(),
                endOfTermBefore(own.lastEntry()),
                fence.votersToAgree(own, voters()),
                ticker.driver().status().profile().seals(),
                word,
                hasReadItsSeal,
                knownLoss(own),
                lackedInArchive.get());
    }

    private long endOfTermBefore(LogPoint last) {
        // What is known to be committed needs no proof, and may lie in a damaged segment.
        long earlier = Math.min(lastKnownCommit(), last.index());
        for (long within = last.index(); within - earlier > 1; ) {
            long middle = (earlier + within) >>> 1;
            if (log.termAt(middle) < last.term()) earlier = middle;
            else within = middle;
        }
        return log.termAt(earlier) == last.term() - 1 ? log.chainAt(earlier).position() : 0;
    }

    private @Nullable String knownLoss(HistoryStatus own) {
        Standing standing = own.incarnation().standing();
        if (standing == Standing.LOST_DATA || (standing == Standing.SEALED && folder.isMarked())) {
            return "%s is known to have lost data, and its log now ends at position %d (entry %d)."
                    .formatted(
                            context.id(), log.head().position(), own.lastEntry().index());
        }
        return !standing.trusted() && context.sealer().forgotten() instanceof String forgotten
                ? "%s runs on an old copy of its disk: its seal shows that %s.".formatted(context.id(), forgotten)
                : null;
    }

    @Override
    public @Nullable Seen seen() {
        if (ticker.raft() == null) return null;
        long commit = lastKnownCommit();
        boolean remembersAll = context.self().standing().trusted();
        return new Seen(pointAt(commit), log.chainAt(commit), remembersAll ? log.chainAt(commit) : log.head());
    }

    private long lastKnownCommit() {
        long inRaft = ticker.raft() instanceof Raft raft ? raft.commitIndex() : 0;
        return Math.min(Math.max(inRaft, voter.knownCommitIndex()), log.lastIndex());
    }

    private LogPoint pointAt(long index) {
        return new LogPoint(index, log.termAt(index));
    }

    @Override
    public void onWilling() {
        new Consent(context.options().seals(), context.options().directory(), context.id())
                .give(
                        Objects.requireNonNull(folder.history()),
                        context.self().incarnation().boot());
    }

    @Override
    public Departure departure() {
        return ticker.departure();
    }

    @Override
    public boolean store(StoredPledge pledge) {
        return ticker.changeDeparture(stored -> stored.with(List.of(pledge)), pledge.through());
    }

    @Override
    public void release(UUID history) {
        ticker.changeDeparture(stored -> stored.withoutPledgeTo(history), ANY_END);
    }

    @Override
    public Incarnation incarnation() {
        return context.self().incarnation();
    }

    @Override
    public @Nullable LogPoint commitAnother() {
        long term = ticker.leadingTerm();
        if (term == 0 || !(ticker.raft() instanceof Raft raft)) return null;
        long next = raft.lastIndex() + 1;
        // A leader that is stuck must not pile them up.
        if (ticker.stuckEntry() == null) {
            var _ = raft.propose(term, Barrier.PLAIN);
        }
        boolean commits = context.await(TIME_TO_COMMIT, () -> raft.commitIndex() >= next);
        return commits && ticker.leadingTerm() == term ? new LogPoint(next, term) : null;
    }

    @Override
    public boolean mayBeTheBase() {
        return keepsItsLog.getAsBoolean();
    }

    @Override
    public void adopt(Lineage lineage) {
        try {
            folder.saveLineage(lineage);
            context.sealer().onLineage(lineage);
        } catch (UncheckedIOException failure) {
            // It is asked for again.
            if (!Disk.isFull(Objects.requireNonNull(failure.getCause()))) throw failure;
        }
    }

    @Override
    public SegmentLog log() {
        return log;
    }

    @Override
    public Voters voters() {
        return voter.voters();
    }

    @Override
    public boolean hasLeader() {
        return voter.hasLeader();
    }
}
