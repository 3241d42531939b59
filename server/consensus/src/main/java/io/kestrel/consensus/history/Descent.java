package io.kestrel.consensus.history;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import java.time.Duration;
import java.util.UUID;

/** Lets a node that does not vote find out whether a voter's history was begun from its own, by accepting a loss. */
public final class Descent {
    private Descent() {}

    /** Blocks. False too if the voter does not answer. */
    public static boolean isShownAt(String address, UUID parent, PeerNetwork network, Duration limit) {
        // A caller that has no lineage changes nothing at the voter.
        var own = new HistoryStatus(
                network.self().id(),
                parent,
                null,
                new Incarnation(0, Standing.UNCONFIRMED),
                LogPoint.START,
                false,
                false,
                false);
        return network.callAcrossHistories(address, ConsensusServices.HISTORY, own.toBytes(), limit)
                .thenApply(answer -> HistoryStatus.parse(answer).descendsFrom(parent))
                .exceptionally(_ -> false)
                .join();
    }
}
