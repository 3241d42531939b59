package io.kestrel.node.archive;

import com.google.protobuf.StringValue;
import io.kestrel.archive.ArchiveEnd;
import io.kestrel.archive.LogComparison;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.ArchiveGate;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.log.SegmentLog;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.archive.LossJudge.Finding;
import io.kestrel.node.config.ArchiveOptions;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.heal.EndSurvey;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.work.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a voter whose archive proves that the cluster has lost entries, before it gives their positions to others, or that the
 * cluster was replaced. The voter then
 * shows its proof to the other voters, who may not reach the archive, and each judges it by its own log. It never calls the
 * archive, so one that hangs holds up nothing here.
 */
public final class LossGuard implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LossGuard.class);
    private static final Duration SOON = Duration.ofMillis(10);
    static final Duration BETWEEN_TELLINGS = Duration.ofMillis(500);

    /** Ends a telling whose sender has found that end to be lost. One with a damaged note has only listed it. */
    private static final byte IS_A_VERDICT = 1;

    /** Null if this voter has no archive. It still judges what the others show it. */
    final @Nullable ArchivePresence presence;

    private final String self;
    private final String commandAddress;
    private final FirstLook firstLook;
    private final ArchiveGate gate;
    private final ArchiveVerdict verdict;
    private final Consensus consensus;
    private final PeerNetwork network;
    private final BooleanSupplier chainAgreed;
    private final Runnable restart;
    private final LossJudge judge;
    private final KnownEnd knownEnd;
    private final Loop loop;
    private final boolean startedWithProof;
    private final boolean mayOnlyHaveLagged;
    private boolean hasClaimed;
    private final AtomicReference<@Nullable ArchiveEnd> listed = new AtomicReference<>();
    private final AtomicReference<@Nullable ArchiveEnd> told = new AtomicReference<>();
    private final AtomicReference<@Nullable ArchiveEnd> othersVerdict = new AtomicReference<>();

    /** @param restart asks for a new runtime, which votes or not by the verdict that it finds */
    public LossGuard(
            NodeConfig config,
            ArchiveVerdict verdict,
            SegmentLog log,
            Consensus consensus,
            PeerNetwork network,
            ReadIndex readIndex,
            BooleanSupplier chainAgreed,
            Function<ArchiveEnd, EndSurvey> survey,
            Runnable restart) {
        this.self = config.id();
        commandAddress = network.self().grpcAddress();
        this.verdict = verdict;
        this.consensus = consensus;
        this.network = network;
        this.chainAgreed = chainAgreed;
        this.restart = restart;
        if (verdict.isReplaced()) consensus.withdraw();
        startedWithProof = verdict.provesALoss();
        mayOnlyHaveLagged = verdict.lostEnd() instanceof ArchiveEnd lost && showsNoFork(config, lost);
        judge = new LossJudge(new LogComparison(new CommittedLog(log, consensus, () -> {})), log, consensus, readIndex);
        knownEnd = new KnownEnd(judge, consensus, survey);
        loop = new Loop("loss-guard", this::turn, config.onFatal());
        firstLook = verdict.firstLook;
        presence = config.archive() instanceof ArchiveOptions archive
                ? new ArchivePresence(config.folder(), archive.location(), config.onFatal())
                : null;
        gate = new VoterGate(verdict, presence, this::waitingFor, loop::signal);
    }

    /** A wrong disk looks like a laggard once it has given way, but its floor may name an entry that only its fork had. */
    private static boolean showsNoFork(NodeConfig config, ArchiveEnd lost) {
        DataFolder folder = DataFolder.inspect(config.folder(), config.peer().cluster(), config.id());
        var archived = new LogPoint(lost.lastListed().index(), lost.lastListed().term());
        return !folder.isMarked() && !folder.bootVote().floor().isAfter(archived);
    }

    public void start() {
        if (verdict.waitingFor() instanceof String reason) LOG.error("{} is waiting: {}", self, reason);
        network.serve(PeerServices.ARCHIVE_END, this::onTold);
        network.serve(PeerServices.REPLACED, this::onToldOfAReplacement);
        loop.start();
    }

    @Override
    public void close() {
        loop.closeWithin(Archiver.TIME_TO_STOP);
    }

    public ArchiveGate gate() {
        return gate;
    }

    /** Does not block. See {@link KnownEnd}. */
    public boolean mayStand() {
        return knownEnd.mayStand();
    }

    /** Whether the archive may say in a moment where it ends. Until then this voter chooses no log for others. */
    public boolean awaitsTheEnd() {
        return firstLook.isUnderWay() && !verdict.provesALoss();
    }

    Standstill standstill() {
        return verdict.standstill;
    }

    boolean isReplaced() {
        return verdict.isReplaced();
    }

    void onReplaced() {
        verdict.replaced.set();
        loop.signal();
    }

    /**
     * Blocks. A wrong log that is set aside before the verdict leaves its floor behind, which would keep the right ones from being
     * elected.
     */
    public boolean mayYetGiveAVerdict() {
        return !verdict.provesALoss() && (awaitsTheEnd() || knownEnd.provesALoss());
    }

    /** Null unless the archive keeps this voter from voting, or keeps a cluster with no leader from electing one. */
    private @Nullable String waitingFor() {
        // A verdict comes first in the status anyway, and is logged as it falls.
        if (verdict.waitingFor() != null || consensus.leader() != null) return null;
        if (knownEnd.endNotFound() instanceof ArchiveEnd end) return ArchiveMessages.endNotFound(end);
        if (firstLook.isOver() || presence == null) return null;
        return firstLook.whySilent() instanceof String why && !firstLook.hasHeardEnough()
                ? ArchiveMessages.silent(presence.location(), why, commandAddress)
                : ArchiveMessages.COMPARING;
    }

    /** Null unless this voter's own wait is over, and other voters may be waiting for an archive that it cannot reach either. */
    public @Nullable String whyOthersMayWait() {
        return consensus.leader() == null && firstLook.isOver() && firstLook.whySilent() != null
                ? ArchiveMessages.OTHERS_MAY_WAIT
                : null;
    }

    /** The archive's last entry, if this log lacks that. It may only lag. */
    public @Nullable ArchiveEnd lackedEnd() {
        return knownEnd.lackedEnd();
    }

    /** This voter has listed the archive. */
    void onListed(ArchiveEnd end) {
        verdict.onListed(end.lastListed());
        knownEnd.onEnd(end);
        listed.set(end);
        // Last, so that the wait does not end before that end is known.
        firstLook.onAnswered();
        loop.signal();
    }

    /** The same, where it may be the only voter that reaches the archive. The others judge what they are shown for themselves. */
    void onListedForAll(UUID history, ArchiveEnd end) {
        onListed(end);
        showToTheOthers(history, end, false);
    }

    /** What is in the archive's place can prove nothing about this history, which has never had one. */
    void onNothingToCompare() {
        firstLook.onAnswered();
    }

    /** Blocks. Whether this voter's vote waits for the archive, and a place without one may be the wrong place. */
    boolean needsAnAnswer() {
        return !firstLook.isOver() && presence != null && new FolderClaim(presence.location()).isMissing();
    }

    /** A confirmed log says whether this history has an archive already. */
    private void claimANewPlace() {
        if (hasClaimed || presence == null || !consensus.confirmed()) return;
        hasClaimed = true;
        if (presence.identity() != null) return;
        var _ = new FolderClaim(presence.location()).makeIfEmpty();
    }

    void onNoAnswer(String why) {
        firstLook.onFailed(why);
    }

    private CompletableFuture<byte[]> onTold(byte[] request) {
        var in = ByteBuffer.wrap(request);
        if (LossNote.fills(request, request.length - 1)
                && new UUID(in.getLong(), in.getLong()).equals(consensus.history())) {
            ArchiveEnd end = ArchiveEnd.readFrom(in);
            knownEnd.onEnd(end);
            told.set(end);
            // A verdict may be from long ago. And a voter that finds the place empty may not know that it was not.
            if (in.get() == IS_A_VERDICT) othersVerdict.set(end);
            else if (end.index() > 0) firstLook.onShown();
            loop.signal();
        }
        return CompletableFuture.completedFuture(new byte[0]);
    }

    private CompletableFuture<byte[]> onToldOfAReplacement(byte[] request) {
        if (consensus.history() instanceof UUID history && Arrays.equals(request, newsOfReplacing(history)))
            onReplaced();
        return CompletableFuture.completedFuture(new byte[0]);
    }

    private static byte[] newsOfReplacing(UUID history) {
        return StringValue.of(history.toString()).toByteArray();
    }

    private long turn() {
        if (!(consensus.history() instanceof UUID history)) {
            return presence == null ? Loop.UNTIL_SIGNALLED : SOON.toNanos();
        }
        if (verdict.isReplaced()) {
            tellTheOthers(PeerServices.REPLACED, newsOfReplacing(history));
            // The next runtime counts for no commit either.
            if (!verdict.replaced.wasSetAtStart() && verdict.replaced.save()) restart.run();
            return BETWEEN_TELLINGS.toNanos();
        }
        claimANewPlace();
        if (presence != null) presence.keepTheLogsNote(history);
        if (verdict.proof() instanceof ArchiveEnd proof) {
            actOn(history, proof);
            return BETWEEN_TELLINGS.toNanos();
        }
        // Those that withdrew first have left no leader to ask, and this log may have their barriers too.
        if (othersVerdict.getAndSet(null) instanceof ArchiveEnd lost
                && consensus.leader() == null
                && judge.lacks(lost)
                && !knownEnd.mayOnlyLag(lost)) {
            onLossProved(history, lost);
            return Loop.AGAIN;
        }
        if (knownEnd.review() instanceof ArchiveEnd lost) onLossProved(history, lost);
        if (verdict.provesALoss()) return Loop.AGAIN;
        if (firstLook.hasHeardEnough() && knownEnd.isHeldByAVoter()) firstLook.end();
        // Until then, this log may hold entries that are not the cluster's, or lack some that are.
        if (consensus.confirmed() && chainAgreed.getAsBoolean()) {
            judge(listed, history);
            if (!verdict.provesALoss()) judge(told, history);
            if (verdict.provesALoss()) return Loop.AGAIN;
        }
        boolean isIdle = firstLook.isOver() && listed.get() == null && told.get() == null && knownEnd.isSettled();
        return isIdle && (hasClaimed || presence == null) ? Loop.UNTIL_SIGNALLED : SOON.toNanos();
    }

    private void judge(AtomicReference<@Nullable ArchiveEnd> pending, UUID history) {
        if (!(pending.get() instanceof ArchiveEnd end)) return;
        Finding finding = judge.judge(end);
        if (finding == Finding.LOST) onLossProved(history, end);
        if (finding == Finding.NO_PROOF) pending.compareAndSet(end, null);
    }

    private void onLossProved(UUID history, ArchiveEnd lost) {
        // First, since an operator who sees the verdict may put the right disk back at once. A verdict that comes too
        // early for that is shown again.
        if (consensus.discardSeal()) verdict.onLossProved(history, lost);
    }

    private void actOn(UUID history, ArchiveEnd proof) {
        if (!verdict.hasLostItsProof()) showToTheOthers(history, proof, true);
        if (!startedWithProof) {
            restart.run();
        } else if (verdict.hasLostItsProof() ? holdsAllThatIsArchived() : judge.isMadeGood(proof)) {
            LOG.warn("{} has got back what the archive showed to be lost, and takes part again.", self);
            verdict.onLossMadeGood();
            restart.run();
        } else if (consensus.leader() == null && mayOnlyHaveLagged && knownEnd.isHeldByAMajority(proof)) {
            LOG.warn("A majority holds what the archive showed to be lost, so {} takes part again.", self);
            verdict.onLossMadeGood();
            restart.run();
        }
    }

    /** An archive only grows, so its end covers whatever a damaged note named. The others must have gone on, too. */
    private boolean holdsAllThatIsArchived() {
        return consensus.leader() != null
                && listed.get() instanceof ArchiveEnd end
                && end.index() > 0
                && judge.isMadeGood(end);
    }

    private void showToTheOthers(UUID history, ArchiveEnd end, boolean isAVerdict) {
        byte[] note = LossNote.encode(history, end);
        byte[] proof = ByteBuffer.allocate(note.length + 1)
                .put(note)
                .put(isAVerdict ? IS_A_VERDICT : 0)
                .array();
        tellTheOthers(PeerServices.ARCHIVE_END, proof);
    }

    private void tellTheOthers(int service, byte[] news) {
        for (Member voter : consensus.members()) {
            if (voter.id().equals(self) || voter.peerAddress().isEmpty()) continue;
            var _ = network.call(voter.peerAddress(), service, news, BETWEEN_TELLINGS);
        }
    }
}
