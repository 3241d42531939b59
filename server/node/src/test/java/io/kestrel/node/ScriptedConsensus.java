package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Vouch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster's worth of consensus in the test's hands: it decides which proposals commit, and when the disk has them. */
final class ScriptedConsensus implements Consensus {
    record Proposal(byte[] batch, Runnable onDropped) {}

    private final SegmentLog log;
    final Member self;
    private final BlockingQueue<Proposal> proposals = new LinkedBlockingQueue<>();
    private final List<LogEntry> unwritten = new ArrayList<>();
    private final List<CompletableFuture<Long>> barriers = new ArrayList<>();
    private final BlockingQueue<CompletableFuture<Long>> confirmations = new LinkedBlockingQueue<>();
    private @Nullable CommitListener listener;
    private long index;
    private volatile long durableIndex;
    private volatile long term = 1;
    private volatile boolean leading;
    private volatile @Nullable Member followed;

    volatile List<Member> otherVoters = List.of();
    volatile boolean commitsAtOnce;

    volatile int format = EntryFormat.NEWEST;
    volatile boolean diskStalled;
    volatile boolean standing;
    volatile boolean hasMajority = true;

    ScriptedConsensus(SegmentLog log, Member self) {
        this.log = log;
        this.self = self;
        this.index = log.lastIndex();
        this.durableIndex = index;
    }

    Proposal nextProposal() throws InterruptedException {
        return Objects.requireNonNull(proposals.poll(60, TimeUnit.SECONDS), "nothing was proposed");
    }

    /** The next of those that were asked for without a majority. */
    CompletableFuture<Long> nextConfirmation() throws InterruptedException {
        return Objects.requireNonNull(confirmations.poll(60, TimeUnit.SECONDS), "no confirmation was asked for");
    }

    synchronized void commit(byte[] batch) {
        unwritten.add(new LogEntry(++index, term, LogEntry.Kind.BATCH, batch));
        if (!diskStalled) writeToDisk();
        listener().onApply(index, term, batch);
    }

    synchronized void writeToDisk() {
        log.truncateAfter(durableIndex);
        log.append(List.copyOf(unwritten));
        unwritten.clear();
        durableIndex = index;
    }

    void passBarriers() {
        List<CompletableFuture<Long>> waiting;
        synchronized (barriers) {
            waiting = List.copyOf(barriers);
            barriers.clear();
        }
        assertThat(waiting).as("barriers asked for").isNotEmpty();
        waiting.forEach(barrier -> barrier.complete(durableIndex));
    }

    boolean hasAppendsWaiting() {
        return listener().hasAppendsWaiting();
    }

    boolean isSequencingHugeAppend() {
        return listener().isSequencingHugeAppend();
    }

    void stepDown() {
        leading = false;
        listener().onLeaderStop();
    }

    /** In a new term. It gets only the batches that the test commits here. */
    synchronized void follow(Member leader) {
        term++;
        followed = leader;
        stepDown();
    }

    synchronized void lead() {
        term++;
        leading = true;
        listener().onLeaderStart(term);
    }

    /** As when a hand-over times out: it leads on in the same term, and its batches are still in flight. */
    void failToHandOver() {
        listener().onLeaderStop();
        listener().onLeaderStart(term);
    }

    private CommitListener listener() {
        return Objects.requireNonNull(listener);
    }

    @Override
    public void start(CommitListener started) {
        listener = started;
        lead();
    }

    @Override
    public void propose(long proposedIn, byte[] batch, Runnable onDropped) {
        if (commitsAtOnce) commit(batch);
        else proposals.add(new Proposal(batch, onDropped));
    }

    @Override
    public CompletableFuture<Long> barrier(long proposedIn) {
        CompletableFuture<Long> barrier = new CompletableFuture<>();
        synchronized (barriers) {
            barriers.add(barrier);
        }
        return barrier;
    }

    @Override
    public CompletableFuture<Long> confirmLeadership() {
        if (hasMajority) return CompletableFuture.completedFuture(durableIndex);
        CompletableFuture<Long> confirmation = new CompletableFuture<>();
        confirmations.add(confirmation);
        return confirmation;
    }

    @Override
    public int writableFormat() {
        return format;
    }

    @Override
    public long bootIndex() {
        return log.lastIndex();
    }

    @Override
    public boolean confirmed() {
        return true;
    }

    @Override
    public long durableIndex() {
        return durableIndex;
    }

    @Override
    public NodeStatus.Role role() {
        return leading ? NodeStatus.Role.LEADER : NodeStatus.Role.FOLLOWER;
    }

    @Override
    public boolean expectsToLead() {
        return standing;
    }

    @Override
    public long term() {
        return term;
    }

    @Override
    public @Nullable Member leader() {
        return leading ? self : followed;
    }

    @Override
    public List<Member> members() {
        return Stream.concat(Stream.of(self), otherVoters.stream()).toList();
    }

    @Override
    public @Nullable UUID history() {
        return null;
    }

    @Override
    public @Nullable String waitingFor() {
        return null;
    }

    @Override
    public Map<String, Object> details() {
        return Map.of();
    }

    @Override
    public CompletableFuture<UUID> found() {
        return notScripted();
    }

    @Override
    public CompletableFuture<Void> addVoter(String id, String peerAddress) {
        return notScripted();
    }

    @Override
    public CompletableFuture<Void> replaceVoter(String replaced, String id, String peerAddress) {
        return notScripted();
    }

    @Override
    public CompletableFuture<Void> removeVoter(String id) {
        return notScripted();
    }

    @Override
    public CompletableFuture<Void> transferLeadership(@Nullable String id) {
        return notScripted();
    }

    @Override
    public CompletableFuture<Void> vouch(Vouch vouch) {
        return notScripted();
    }

    @Override
    public void close() {}

    private static <T> CompletableFuture<T> notScripted() {
        return CompletableFuture.failedFuture(new UnsupportedOperationException());
    }
}
