package io.kestrel.node.archive;

import io.kestrel.archive.ArchiveEnd;
import io.kestrel.archive.LogComparison;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.archive.LossJudge.Finding;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.heal.EndSurvey;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.work.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a voter whose archive proves that the cluster has lost entries, before it gives their positions to others. The voter then
 * shows its proof to the other voters, who may not reach the archive, and each judges it by its own log. It never calls the
 * archive, so one that hangs holds up nothing here.
 */
public final class LossGuard implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LossGuard.class);
    /** For so long a voter that starts waits for an archive that does not answer. The first call also loads the library. */
    private static final Duration FIRST_LOOK_LIMIT = Duration.ofSeconds(10);

    private static final Duration SOON = Duration.ofMillis(10);
    private static final Duration BETWEEN_TELLINGS = Duration.ofMillis(500);

    /** Ends a telling whose sender has found that end to be lost. One with a damaged note has only listed it. */
    private static final byte IS_A_VERDICT = 1;

    private final String self;
    private final ArchiveVerdict verdict;
    private final Consensus consensus;
    private final PeerNetwork network;
    private final BooleanSupplier chainAgreed;
    private final Runnable restart;
    private final LossJudge judge;
    private final Candidacy candidacy;
    private final Loop loop;
    private final boolean startedWithProof;
    private final AtomicReference<@Nullable ArchiveEnd> listed = new AtomicReference<>();
    private final AtomicReference<@Nullable ArchiveEnd> told = new AtomicReference<>();
    private final AtomicReference<@Nullable ArchiveEnd> othersVerdict = new AtomicReference<>();
    private long withoutHistoryNanos = System.nanoTime();
    private long nextShowingNanos = System.nanoTime();

    /** @param restart asks for a new runtime, which votes or not by the verdict that it finds */
    public LossGuard(
            NodeConfig config,
            ArchiveVerdict verdict,
            SegmentLog log,
            Consensus consensus,
            PeerNetwork network,
            ReadIndex readIndex,
            BooleanSupplier chainAgreed,
            Function<Fingerprint, EndSurvey> survey,
            Runnable restart) {
        this.self = config.id();
        this.verdict = verdict;
        this.consensus = consensus;
        this.network = network;
        this.chainAgreed = chainAgreed;
        this.restart = restart;
        startedWithProof = verdict.provesALoss();
        judge = new LossJudge(new LogComparison(new CommittedLog(log, consensus, () -> {})), log, consensus, readIndex);
        candidacy = new Candidacy(judge, consensus, survey);
        loop = new Loop("loss-guard", this::turn, config.onFatal());
    }

    public void start() {
        if (verdict.proof() instanceof ArchiveEnd proof)
            LOG.error("{} is waiting: {}", self, ArchiveVerdict.describe(proof));
        network.serve(PeerServices.ARCHIVE_END, this::onTold);
        loop.start();
    }

    @Override
    public void close() {
        loop.closeWithin(Archiver.TIME_TO_STOP);
    }

    /** Does not block. See {@link Candidacy}. */
    public boolean mayStand() {
        return !awaitsTheEnd() && candidacy.mayStand();
    }

    /** Whether its disk brought a log along, and it has yet to hear where the archive ends. It then chooses no log for others. */
    public boolean awaitsTheEnd() {
        return awaitsFirstLook() && !candidacy.knowsTheEnd() && !consensus.confirmed() && consensus.bootIndex() > 0;
    }

    /**
     * Blocks. A wrong log that is set aside before the verdict leaves its floor behind, which would keep the right ones from being
     * elected.
     */
    public boolean mayYetGiveAVerdict() {
        return !verdict.provesALoss() && (awaitsTheEnd() || candidacy.isForked());
    }

    /** The archive's last entry, if this log lacks that. It may only lag. */
    public @Nullable ArchiveEnd lackedEnd() {
        return candidacy.lackedEnd();
    }

    boolean awaitsFirstLook() {
        return verdict.awaitsFirstLook() && listed.get() == null && !verdict.provesALoss();
    }

    /** If so, only the archive can say what the note did, and it may be away at any one look. */
    boolean hasLostItsProof() {
        return verdict.hasLostItsProof();
    }

    /** Whether healing has asked for the archive's end since the last call, because a majority contradicts this log. */
    boolean takeRequestToLook() {
        return verdict.takeRequestToLook();
    }

    /** This may be the only voter that reaches the archive, and the others judge what they are shown for themselves. */
    void showWhatWasListed() {
        if (consensus.history() instanceof UUID history && listed.get() instanceof ArchiveEnd end)
            showToTheOthers(history, end, false);
    }

    /** This voter has listed the archive. */
    void onListed(ArchiveEnd end) {
        verdict.onListed(end.lastListed());
        candidacy.onEnd(end.lastListed());
        listed.set(end);
        loop.signal();
    }

    /** What is in the archive's place can prove nothing about this history, and asking again will not help. */
    void onNothingToCompare() {
        verdict.endFirstLook();
    }

    private CompletableFuture<byte[]> onTold(byte[] request) {
        var in = ByteBuffer.wrap(request);
        if (LossNote.fills(request, request.length - 1)
                && new UUID(in.getLong(), in.getLong()).equals(consensus.history())) {
            ArchiveEnd end = ArchiveEnd.readFrom(in);
            candidacy.onEnd(end.lastListed());
            told.set(end);
            if (in.get() == IS_A_VERDICT) othersVerdict.set(end);
            loop.signal();
        }
        return CompletableFuture.completedFuture(new byte[0]);
    }

    private long turn() {
        if (!(consensus.history() instanceof UUID history)) {
            withoutHistoryNanos = System.nanoTime();
            return verdict.awaitsFirstLook() ? SOON.toNanos() : Loop.UNTIL_SIGNALLED;
        }
        if (verdict.proof() instanceof ArchiveEnd proof) {
            actOn(history, proof);
            return BETWEEN_TELLINGS.toNanos();
        }
        // Those that withdrew first have left no leader to ask, and this log may have their barriers too.
        if (othersVerdict.getAndSet(null) instanceof ArchiveEnd lost
                && consensus.leader() == null
                && judge.lacks(lost)) {
            onLossProved(history, lost);
            return Loop.AGAIN;
        }
        if (candidacy.review() instanceof ArchiveEnd lost) onLossProved(history, lost);
        if (verdict.provesALoss()) return Loop.AGAIN;
        if (!consensus.confirmed() && listed.get() != null && System.nanoTime() - nextShowingNanos >= 0) {
            showWhatWasListed();
            nextShowingNanos = System.nanoTime() + BETWEEN_TELLINGS.toNanos();
        }
        // Until then, this log may hold entries that are not the cluster's, or lack some that are.
        if (consensus.confirmed() && chainAgreed.getAsBoolean()) {
            if (clears(listed, history)) verdict.endFirstLook();
            if (!verdict.provesALoss()) clears(told, history);
            if (verdict.provesALoss()) return Loop.AGAIN;
        }
        if (awaitsFirstLook() && System.nanoTime() - withoutHistoryNanos > FIRST_LOOK_LIMIT.toNanos()) {
            LOG.warn("The archive does not answer, so {} goes on, and compares its log with it later.", self);
            verdict.endFirstLook();
        }
        boolean isIdle =
                !verdict.awaitsFirstLook() && listed.get() == null && told.get() == null && candidacy.isSettled();
        return isIdle ? Loop.UNTIL_SIGNALLED : SOON.toNanos();
    }

    /** Whether there was an end to judge, and it proves no loss. */
    private boolean clears(AtomicReference<@Nullable ArchiveEnd> pending, UUID history) {
        if (!(pending.get() instanceof ArchiveEnd end)) return false;
        Finding finding = judge.judge(end);
        if (finding == Finding.LOST) onLossProved(history, end);
        if (finding != Finding.NO_PROOF) return false;
        pending.compareAndSet(end, null);
        return true;
    }

    private void onLossProved(UUID history, ArchiveEnd lost) {
        // First, since an operator who sees the verdict may put the right disk back at once. A verdict that comes too
        // early for that is shown again.
        if (consensus.discardSeal()) verdict.onLossProved(history, lost);
    }

    private void actOn(UUID history, ArchiveEnd proof) {
        if (verdict.hasLostItsProof()) showWhatWasListed();
        else showToTheOthers(history, proof, true);
        if (!startedWithProof) {
            restart.run();
        } else if (verdict.hasLostItsProof() ? holdsAllThatIsArchived() : judge.isMadeGood(proof)) {
            LOG.warn("{} has got back what the archive showed to be lost, and takes part again.", self);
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
        for (Member voter : consensus.members()) {
            if (voter.id().equals(self) || voter.peerAddress().isEmpty()) continue;
            var _ = network.call(voter.peerAddress(), PeerServices.ARCHIVE_END, proof, BETWEEN_TELLINGS);
        }
    }
}
