package io.kestrel.node.heal;

import io.kestrel.archive.ArchiveEnd;
import io.kestrel.consensus.Consensus;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.work.Loop;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares this replica's hash chain with the other voters', from the moment it starts and for as long as it runs.
 * Checksums cannot show that a log is intact but not the cluster's; only this can. The node serves nothing until the
 * comparison has come out well for everything that its disk brought along.
 */
final class ChainVerifier {
    private static final long SOON_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long BEFORE_CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long ROUTINE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long ON_DEMAND_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** @param heard by peer address */
    private record Round(ChainVerdict verdict, Map<String, ChainReport> heard) {}

    private final SegmentLog log;
    private final Consensus consensus;
    private final RepairPeers voters;
    private final Supplier<@Nullable ArchiveEnd> lostEnd;
    private final BooleanSupplier isBehindItsArchive;
    private final BooleanSupplier awaitsAVerdict;
    private final LostCommits lostCommits;
    private final Incidents incidents;
    private final Resync resync;
    private volatile @Nullable Fingerprint agreedAt;
    private volatile boolean condemned;
    private volatile boolean disputed;
    /** Its log names no owner, and no majority has yet backed what this node had applied. */
    private volatile boolean mayBeForeign;

    /** For an operator, while it keeps a log that the majority contradicts. */
    private volatile @Nullable String whyKept;

    private long lastRoundNanos = System.nanoTime() - BEFORE_CONFIRMATION_NANOS;

    /** Kept until it is decided, so that voters who lag a little are not always asked for more than they have. */
    private long undecidedIndex;

    private long agreements;

    ChainVerifier(
            SegmentLog log,
            Consensus consensus,
            RepairPeers voters,
            Supplier<@Nullable ArchiveEnd> lostEnd,
            BooleanSupplier isBehindItsArchive,
            BooleanSupplier awaitsAVerdict,
            LostCommits lostCommits,
            Incidents incidents,
            Resync resync) {
        this.log = log;
        this.consensus = consensus;
        this.voters = voters;
        this.lostEnd = lostEnd;
        this.isBehindItsArchive = isBehindItsArchive;
        this.awaitsAVerdict = awaitsAVerdict;
        this.lostCommits = lostCommits;
        this.incidents = incidents;
        this.resync = resync;
        mayBeForeign = consensus.isLogUnproved();
    }

    boolean isAgreed() {
        return agreedAt() != null;
    }

    boolean isDisputed() {
        return disputed || condemned || mayBeForeign || lostEnd.get() != null;
    }

    /** The last entry that was found to be the majority's; null while this replica must not serve. */
    @Nullable
    Fingerprint agreedAt() {
        return condemned || log.repair().brokenAtIndex() != 0 ? null : agreedAt;
    }

    @Nullable
    String whyKept() {
        return whyKept;
    }

    synchronized long turn() {
        if (condemned) return Loop.UNTIL_SIGNALLED;
        long broken = log.repair().brokenAtIndex();
        if (broken != 0) {
            incidents.report(
                    "The hash chain breaks at entry %d. This node serves nothing until the other voters have said which side is wrong."
                            .formatted(broken));
            if (judge(broken - 1).verdict() == ChainVerdict.AGREED) judge(broken);
            return BEFORE_CONFIRMATION_NANOS;
        }
        if (consensus.role() == NodeStatus.Role.REPLICA) return trustParent();
        if (!consensus.confirmed()) {
            // Already now, so that a different log is withdrawn before it can win an election and be copied.
            if (System.nanoTime() - lastRoundNanos >= BEFORE_CONFIRMATION_NANOS) {
                if (!keepsItsLog(null)) return Loop.UNTIL_SIGNALLED;
                disputed = compareThrough(log.lastIndex()) == ChainVerdict.DISPUTED;
                if (mayBeForeign && !disputed && !condemned)
                    mayBeForeign = !isBackedThrough(consensus.bootIndex()) || !hasTheClustersBarriers();
            }
            return whyKept == null ? SOON_NANOS : ROUTINE_NANOS;
        }
        long index = undecidedIndex != 0 ? undecidedIndex : consensus.durableIndex();
        ChainVerdict verdict = compareThrough(index);
        Fingerprint own = log.repair().readableFingerprint(index).orElse(null);
        undecidedIndex = verdict == ChainVerdict.AGREED || own == null ? 0 : index;
        if (verdict == ChainVerdict.AGREED && own != null) {
            agreedAt = own;
            mayBeForeign = false;
            agreements++;
        }
        disputed = verdict == ChainVerdict.DISPUTED;
        if (disputed) agreedAt = null;
        return isAgreed() || whyKept != null ? ROUTINE_NANOS : SOON_NANOS;
    }

    /**
     * Blocks. A log that is behind its archive first gives way to a better one, if a voter has that.
     *
     * @param lacked an end of the archive that counts even with no verdict
     */
    synchronized boolean keepsItsLog(@Nullable ArchiveEnd lacked) {
        if (condemned) return false;
        if (isBehindItsArchive.getAsBoolean()) giveWayToAHolderOf(lostEnd.get());
        else if (lacked != null) giveWayToAHolderOf(lacked);
        return !condemned;
    }

    /** Blocks. Null unless the voters back, now, all that this replica had applied at the call. */
    @Nullable
    Fingerprint agreeNow() {
        long start = System.nanoTime();
        long index = consensus.durableIndex();
        while (true) {
            synchronized (this) {
                long before = agreements;
                turn();
                if (!(agreedAt() instanceof Fingerprint agreed) || !consensus.confirmed()) return null;
                if (consensus.role() == NodeStatus.Role.REPLICA || (agreements > before && agreed.index() >= index))
                    return agreed;
            }
            if (System.nanoTime() - start > ON_DEMAND_LIMIT_NANOS) return null;
            LockSupport.parkNanos(BEFORE_CONFIRMATION_NANOS);
        }
    }

    /**
     * A wrong disk has usually gained the barriers of a later term, with which it would outrank the right one, in an election and
     * when a loss is accepted. The archive backs a voter that holds its end, so no majority is needed. Batches are never given up
     * on that word alone: they may have been acknowledged too.
     *
     * @param archived null if the note of it is damaged
     */
    private void giveWayToAHolderOf(@Nullable ArchiveEnd archived) {
        long lastIndex = log.lastIndex();
        if (!(log.repair().readableFingerprint(lastIndex).orElse(null) instanceof Fingerprint last)) return;
        if (archived == null || !(holderOf(archived) instanceof String holder)) {
            giveWayToLaterBatches(last);
            return;
        }
        // Beyond the archive's end, the holder's word is only its own.
        long compared = Math.min(lastIndex, archived.index());
        ChainReport theirs = voters.ask(List.of(holder), compared, _ -> false).get(holder);
        if (theirs == null
                || theirs.fingerprint() == null
                || log.repair()
                        .readableFingerprint(compared)
                        .filter(own -> !theirs.confirms(own))
                        .isEmpty()) return;
        lastCommonIndex(holder, compared)
                .ifPresent(common -> giveWayAfter(common, last, "holds what the archive does"));
    }

    /** A right disk may lack the archive's very end, and still hold all of this log's batches and more. */
    private void giveWayToLaterBatches(Fingerprint last) {
        voters.askAnyLog(voters.withCallers(), Long.MAX_VALUE).forEach((other, report) -> {
            if (condemned
                    || !(report.fingerprint() instanceof Fingerprint theirs)
                    || !last.chain().isBefore(theirs.chain())) return;
            lastCommonIndex(index -> voters.askAnyLog(List.of(other), index).get(other), last.index() + 1)
                    .ifPresent(common -> giveWayAfter(common, last, "holds later batches"));
        });
    }

    private void giveWayAfter(long common, Fingerprint last, String why) {
        if (common == last.index()
                || log.repair()
                        .readableFingerprint(common)
                        .filter(kept -> kept.chain().equals(last.chain()))
                        .isEmpty()) return;
        condemned = true;
        incidents.report(
                "Another voter %s, and this node's log differs from it after entry %d. The rest holds no batch, and is set aside in log/damaged."
                        .formatted(why, common));
        resync.refetchAfter(common);
    }

    private @Nullable String holderOf(ArchiveEnd archived) {
        Fingerprint listed = archived.lastListed();
        List<String> holders = voters.ask(voters.withCallers(), listed.index(), _ -> false).entrySet().stream()
                .filter(other -> other.getValue().confirms(listed))
                .map(Map.Entry::getKey)
                .toList();
        // Its mark may be beyond its last segment.
        return voters.ask(holders, archived.index(), _ -> false).entrySet().stream()
                .filter(other ->
                        other.getValue().fingerprint() instanceof Fingerprint end && end.index() == archived.index())
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    boolean isBackedByAMajority() {
        long index = log.lastIndex();
        if (!(log.repair().readableFingerprint(index).orElse(null) instanceof Fingerprint own)) return false;
        RepairPeers.Roll roll = voters.roll();
        Predicate<Collection<ChainReport>> enough = others -> ChainVerdict.hasMajority(own, false, others, roll.size());
        return enough.test(voters.ask(roll.others().values(), index, enough).values());
    }

    /** A read replica's parent compares hashes with it at every delivery, which spares the voters a fleet's questions. */
    private long trustParent() {
        boolean confirmed = consensus.confirmed();
        if (!confirmed) agreedAt = null;
        else log.repair().readableFingerprint(consensus.durableIndex()).ifPresent(own -> agreedAt = own);
        return isAgreed() ? ROUTINE_NANOS : BEFORE_CONFIRMATION_NANOS;
    }

    /** Voters that have committed less say nothing of {@code index}, yet may be on another fork. Each is asked where it is. */
    private ChainVerdict compareThrough(long index) {
        ChainVerdict verdict = compareWithEach(index);
        if (verdict == ChainVerdict.DIFFERENT && !condemned) verdict = ChainVerdict.DISPUTED;
        if (verdict == ChainVerdict.DISPUTED) consensus.applySealedCommits();
        else whyKept = null;
        return verdict;
    }

    private ChainVerdict compareWithEach(long index) {
        Round round = judge(index);
        if (round.verdict() == ChainVerdict.DISPUTED) return settleWithShorterLogs(round, index);
        if (round.verdict() != ChainVerdict.UNKNOWN) return round.verdict();
        long committed = consensus.knownCommitIndex();
        return round.heard().values().stream()
                .map(other -> Math.min(committed, other.committedIndex()))
                .filter(common -> common > 0 && common < index)
                .distinct()
                .map(common -> judge(common).verdict())
                .filter(verdict -> verdict == ChainVerdict.DIFFERENT || verdict == ChainVerdict.DISPUTED)
                .findFirst()
                .orElse(ChainVerdict.UNKNOWN);
    }

    /** A voter that holds less is asked for as much as it has, since it may be the only other one that is left. */
    private boolean isBackedThrough(long index) {
        Round round = judge(index);
        if (round.verdict() != ChainVerdict.UNKNOWN) return round.verdict() == ChainVerdict.AGREED;
        return round.heard().values().stream()
                .flatMap(other -> Stream.concat(
                        Stream.ofNullable(other.fingerprint()).map(Fingerprint::index),
                        Stream.of(other.committedIndex()).filter(committed -> committed > 0)))
                .filter(common -> common < index)
                .distinct()
                .anyMatch(common -> judge(common).verdict() == ChainVerdict.AGREED);
    }

    private boolean hasTheClustersBarriers() {
        BarrierComparison.Outcome outcome = new BarrierComparison(log, voters).compare(consensus.bootIndex());
        switch (outcome) {
            case BarrierComparison.Outcome.Backed _, BarrierComparison.Outcome.Undecided _ -> {}
            case BarrierComparison.Outcome.Disputed _ ->
                incidents.report(
                        "This node's log/ names no owner, and another voter's barriers are not in it. It does not stand for election until a majority "
                                + "backs it: start the other voters. If it is another cluster's log, move it elsewhere, and the node will catch up.");
            case BarrierComparison.Outcome.Foreign(long lastKeptIndex) -> setAsideAfter(lastKeptIndex);
        }
        return outcome instanceof BarrierComparison.Outcome.Backed;
    }

    /** The voters that would make a majority against this log may not have that entry yet. */
    private ChainVerdict settleWithShorterLogs(Round round, long index) {
        long committed = consensus.knownCommitIndex();
        boolean different = round.heard().values().stream()
                .flatMap(other -> Stream.concat(
                        Stream.ofNullable(other.fingerprint()).map(Fingerprint::index),
                        Stream.of(Math.min(committed, other.committedIndex()))))
                .filter(common -> common > 0 && common < index)
                .distinct()
                .anyMatch(common -> judge(common).verdict() == ChainVerdict.DIFFERENT);
        return different ? ChainVerdict.DIFFERENT : ChainVerdict.DISPUTED;
    }

    private Round judge(long index) {
        lastRoundNanos = System.nanoTime();
        // Read first, so that the entry cannot be replaced and then committed in between.
        long committed = consensus.knownCommitIndex();
        Fingerprint own = log.repair().readableFingerprint(index).orElse(null);
        if (own == null) return new Round(ChainVerdict.UNKNOWN, Map.of());
        var self = new ChainReport(isAgreed(), false, committed, own);
        RepairPeers.Roll roll = voters.roll();
        Function<Collection<ChainReport>, ChainVerdict> verdictOf =
                others -> ChainVerdict.of(self, roll.includesSelf(), others, roll.size());
        // One that serves is in no hurry, and must not take the quick word of a minority that shares its fork.
        Predicate<Collection<ChainReport>> enough = others -> self.agreed()
                ? ChainVerdict.hasMajority(own, roll.includesSelf(), others, roll.size())
                : verdictOf.apply(others) == ChainVerdict.AGREED;
        Map<String, ChainReport> heard = voters.ask(roll.others().values(), index, enough);

        ChainVerdict verdict = verdictOf.apply(heard.values());
        if (verdict == ChainVerdict.DIFFERENT && !isKnownToItsRivals(self, heard)) {
            incidents.report(
                    "This node's log differs from that of voters which do not count it as a voter. It was removed, or their disks are from before it was added. It keeps its log, and serves nothing.");
            return new Round(ChainVerdict.DISPUTED, heard);
        }
        if (verdict == ChainVerdict.DIFFERENT) condemn(self, index, heard);
        if (verdict == ChainVerdict.DISPUTED) {
            incidents.report(
                    "This node's log differs from another voter's by entry %d, and no majority says which is right. It serves nothing until one does: start the other voters."
                            .formatted(index));
        }
        return new Round(verdict, heard);
    }

    /** Old disks that have elected a leader among themselves can be a majority of the later voters too. */
    private boolean isKnownToItsRivals(ChainReport self, Map<String, ChainReport> heard) {
        return heard.entrySet().stream()
                .anyMatch(other -> other.getValue().contradicts(self) && consensus.isVoterAccordingTo(other.getKey()));
    }

    private void condemn(ChainReport self, long index, Map<String, ChainReport> heard) {
        agreedAt = null;
        String rival = heard.entrySet().stream()
                .filter(other -> other.getValue().contradicts(self))
                .max(Comparator.comparingLong(other -> heard.values().stream()
                        .filter(third -> Objects.equals(
                                third.fingerprint(), other.getValue().fingerprint()))
                        .count()))
                .orElseThrow()
                .getKey();
        lastCommonIndex(rival, index).ifPresent(common -> {
            // What is broken, or may be another cluster's, proves nothing.
            boolean isWitness = log.repair().brokenAtIndex() == 0 && !consensus.isLogUnproved();
            switch (isWitness ? lostCommits.judge(rival, common, self.committedIndex()) : LostCommits.Finding.NONE) {
                case NONE -> {
                    if (!awaitsAVerdict.getAsBoolean()) setAsideAfter(common);
                }
                case PROVED -> keepAfter(common, "They have lost those, as when their disks are rolled back.");
                case AWAITS_THE_ARCHIVE ->
                    keepAfter(common, "It gives them up by itself only once the archive holds what the others do.");
                case UNKNOWN -> {}
            }
        });
    }

    private void keepAfter(long common, String finding) {
        String why =
                ("it holds committed events after entry %d, which a majority of the voters lacks. %s It keeps its log, and serves "
                                + "nothing. Keep its folder: it may be the only copy of acknowledged events. See docs/recovery.md.")
                        .formatted(common, finding);
        whyKept = why;
        incidents.report("This node is waiting: " + why);
    }

    private void setAsideAfter(long common) {
        condemned = true;
        incidents.report(
                "This node's log is intact, but differs from the majority's after entry %d. The rest is set aside in log/damaged and fetched again."
                        .formatted(common));
        resync.refetchAfter(common);
    }

    private OptionalLong lastCommonIndex(String rival, long differentIndex) {
        return lastCommonIndex(
                index -> voters.ask(List.of(rival), index, _ -> false).get(rival), differentIndex);
    }

    /** Empty if the rival stops answering. An unreadable entry counts as different, which only sets more aside. */
    private OptionalLong lastCommonIndex(LongFunction<@Nullable ChainReport> rival, long differentIndex) {
        long same = 0;
        for (long different = differentIndex; different - same > 1; ) {
            long middle = (same + different) >>> 1;
            ChainReport theirs = rival.apply(middle);
            if (theirs == null) return OptionalLong.empty();
            if (log.repair()
                    .readableFingerprint(middle)
                    .filter(theirs::confirms)
                    .isPresent()) same = middle;
            else different = middle;
        }
        return OptionalLong.of(same);
    }
}
