package io.kestrel.node.read;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.Unavailable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the leader how far the log has committed. The leader answers only once a majority has said, after the question
 * arrived, that it still leads, so no clock is involved.
 *
 * <p>Callers share a question, but only one that was sent after they called. One already on its way may be answered
 * with a head from before their read began.
 */
public final class ReadIndex {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final String self;
    private final Consensus consensus;
    private final Peers network;
    private final AppliedLog applied;
    private final Deadlines deadlines;

    private @Nullable CompletableFuture<FreshHead> nextAnswer;
    private boolean asking;

    /** @param archiveAllows while it does not, only voters are answered. They need a head to judge the archive by. */
    public ReadIndex(
            String self,
            Consensus consensus,
            Peers network,
            BooleanSupplier archiveAllows,
            AppliedLog applied,
            Deadlines deadlines) {
        this.self = self;
        this.consensus = consensus;
        this.network = network;
        this.applied = applied;
        this.deadlines = deadlines;

        network.serve(PeerServices.FRESH_HEAD, _ -> confirmHere().thenApply(FreshHead::encode));
        network.serve(
                PeerServices.RELAYED_FRESH_HEAD,
                _ -> archiveAllows.getAsBoolean()
                        ? shared().thenApply(FreshHead::encode)
                        : CompletableFuture.failedFuture(Unavailable.notReady()));
    }

    public CompletableFuture<FreshHead> get(Caller caller) {

        CompletableFuture<FreshHead> own =
                shared().exceptionallyCompose(_ -> CompletableFuture.failedFuture(Unavailable.noLeader()));
        return deadlines.limit(own, caller.deadlineNanos(), Unavailable::noLeader);
    }

    /** A read replica's question. Its parent shares it like a client's, so it too leaves only after it has arrived. */
    public static CompletableFuture<FreshHead> askParent(Peers network, Member parent) {
        return network.call(parent.peerAddress(), PeerServices.RELAYED_FRESH_HEAD, new byte[0], CALL_TIMEOUT)
                .thenApply(FreshHead::decode);
    }

    private CompletableFuture<FreshHead> shared() {
        return isLeader() ? confirmHere() : joinNextQuestion();
    }

    private boolean isLeader() {
        return consensus.leader() instanceof Member leader && leader.id().equals(self);
    }

    private CompletableFuture<FreshHead> confirmHere() {
        if (!consensus.confirmed()) return CompletableFuture.failedFuture(Unavailable.notReady());
        // A position and not a Raft index: a replica whose log has drifted would reach the index, but never the
        // position.
        return consensus
                .confirmLeadership()
                .thenApply(_ -> applied.head())
                .thenApply(head -> new FreshHead(head.position(), head.timestampMillis()));
    }

    /** Without a deadline. Others may have the same future. */
    CompletableFuture<FreshHead> joinNextQuestion() {
        CompletableFuture<FreshHead> answer;
        synchronized (this) {
            if (nextAnswer == null) nextAnswer = new CompletableFuture<>();
            answer = nextAnswer;
            if (asking) return answer;
            asking = true;
        }
        askNext();
        return answer;
    }

    private void askNext() {
        CompletableFuture<FreshHead> answer;
        synchronized (this) {
            answer = nextAnswer;
            nextAnswer = null;
            asking = answer != null;
        }
        if (answer == null) return;
        long sentNanos = deadlines.env().nanoTime();
        askLeader().whenComplete((head, failure) -> {
            askNextAfterGathering(sentNanos);
            if (failure == null) answer.complete(head);
            else answer.completeExceptionally(failure);
        });
    }

    /** A lone reader never waits for this. But while readers keep coming, questions back to back would cost half a core. */
    private void askNextAfterGathering(long lastSentNanos) {
        long leftNanos = GATHER_NANOS - (deadlines.env().nanoTime() - lastSentNanos);
        if (leftNanos <= 0 || !isAwaited()) askNext();
        else deadlines.env().schedule(leftNanos, this::askNext);
    }

    private synchronized boolean isAwaited() {
        return nextAnswer != null;
    }

    private CompletableFuture<FreshHead> ask(Member upstream) {
        if (consensus.role() == NodeStatus.Role.REPLICA) return askParent(network, upstream);
        if (upstream.id().equals(self)) return confirmHere();
        return network.call(upstream.peerAddress(), PeerServices.FRESH_HEAD, new byte[0], CALL_TIMEOUT)
                .thenApply(FreshHead::decode);
    }

    private CompletableFuture<FreshHead> askLeader() {
        Member upstream = consensus.upstream();
        if (upstream == null) {
            // Failing on the sweeper's thread keeps a crowd of callers from making askNext recurse without end.
            return deadlines.limit(new CompletableFuture<>(), deadlines.env().nanoTime(), Unavailable::noLeader);
        }
        CompletableFuture<FreshHead> answer = ask(upstream);
        long term = consensus.term();
        deadlines.watch(_ -> {
            // A frozen leader never answers, and later questions must not wait for it once it has been replaced.
            if (consensus.term() != term) answer.completeExceptionally(Unavailable.noLeader());
            return answer.isDone();
        });
        return answer;
    }
}
