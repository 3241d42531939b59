package io.kestrel.node.watch;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Has a follower send its clients elsewhere while its index is cold, if there is a warm one for them. The lead goes to such a voter,
 * so only the leader is asked. One of the previous release does not answer, and is no faster.
 */
public final class ColdIndexWatch implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final LocalState state;
    private final Consensus consensus;
    private final PeerNetwork network;
    private final TagDemandWatch tagDemand;
    private final Loop loop;

    public ColdIndexWatch(LocalState state, Consensus consensus, PeerNetwork network, Consumer<Throwable> onFatal) {
        this.state = state;
        this.consensus = consensus;
        this.network = network;
        this.tagDemand = new TagDemandWatch(state, consensus, network);
        network.serve(
                PeerServices.IS_INDEX_COLD,
                _ -> CompletableFuture.completedFuture(
                        new Encoder().flag(state.isIndexCold()).toBytes()));
        loop = new Loop("cold-index-watch", this::turn, onFatal);
        loop.start();
    }

    private long turn() {
        tagDemand.turn();
        if (state.isIndexCold()
                && consensus.role() == NodeStatus.Role.FOLLOWER
                && consensus.leader() instanceof Member leader) {
            network.call(leader.peerAddress(), PeerServices.IS_INDEX_COLD, new byte[0], INTERVAL)
                    .handle((isCold, failure) -> failure == null && !new Decoder(isCold).flag())
                    .thenAccept(state.readiness()::setDefersToOthers);
        } else {
            state.readiness().setDefersToOthers(false);
        }
        return INTERVAL.toNanos();
    }

    @Override
    public void close() {
        loop.close();
    }
}
