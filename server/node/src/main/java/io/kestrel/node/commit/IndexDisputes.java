package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.state.Indexer;
import io.kestrel.node.work.Deadlines;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * When a front's index and the leader's differ, either may be wrong. So both stop answering until they have passed an audit, and
 * the leader, which is then not ready, hands over to a third voter.
 */
final class IndexDisputes {
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration BETWEEN_CALLS = Duration.ofMillis(200);

    /** A small index passes its audit before the leader has chosen a successor, which should be a voter that had no part in this. */
    private static final long STAYS_OUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Consensus consensus;
    private final PeerNetwork network;
    private final Indexer indexer;
    private final Deadlines deadlines;
    private volatile long toldNanos = System.nanoTime() - STAYS_OUT_NANOS;

    IndexDisputes(Consensus consensus, PeerNetwork network, Indexer indexer, Deadlines deadlines) {
        this.consensus = consensus;
        this.network = network;
        this.indexer = indexer;
        this.deadlines = deadlines;
        network.serve(PeerServices.INDEX_DISPUTED, _ -> {
            toldNanos = System.nanoTime();
            return indexer.dispute().thenApply(_ -> new byte[0]);
        });
    }

    /** An index that is disputed already accuses no other, or a leader with a wrong one would stop every voter. It does not block. */
    synchronized void raiseWith(Member front) {
        if (indexer.isDisputed()) return;
        var _ = indexer.dispute();
        tell(front.id());
    }

    boolean wasAccusedJustNow() {
        return System.nanoTime() - toldNanos < STAYS_OUT_NANOS;
    }

    /** Until it has the dispute on its disk, or is a voter no more. */
    private void tell(String front) {
        for (Member voter : consensus.members()) {
            if (!voter.id().equals(front)) continue;
            var _ = network.call(voter.peerAddress(), PeerServices.INDEX_DISPUTED, new byte[0], CALL_TIMEOUT)
                    .whenComplete((_, failure) -> {
                        if (failure != null) deadlines.after(BETWEEN_CALLS, () -> tell(front));
                    });
        }
    }
}
