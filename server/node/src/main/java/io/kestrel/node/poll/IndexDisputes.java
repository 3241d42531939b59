package io.kestrel.node.poll;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.state.IndexAudits;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.NodeEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An index that may be the wrong one of two stops answering until it has passed an audit. If that is the leader's, it is then not
 * ready, and hands over.
 */
public final class IndexDisputes {
    private static final Logger LOG = LoggerFactory.getLogger(IndexDisputes.class);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration BETWEEN_CALLS = Duration.ofMillis(200);

    /** A small index passes its audit before the leader has chosen a successor, which should be a voter that had no part in this. */
    private static final long STAYS_OUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final NodeEnvironment env;
    private final Consensus consensus;
    private final Peers network;
    private final IndexAudits audits;
    private final Deadlines deadlines;
    private final Set<String> beingTold = ConcurrentHashMap.newKeySet();
    private final Set<String> fenced = ConcurrentHashMap.newKeySet();
    private volatile long toldNanos;

    public IndexDisputes(Consensus consensus, Peers network, IndexAudits audits, Deadlines deadlines) {
        this.env = deadlines.env();
        this.toldNanos = env.nanoTime() - STAYS_OUT_NANOS;
        this.consensus = consensus;
        this.network = network;
        this.audits = audits;
        this.deadlines = deadlines;
        network.serve(PeerServices.INDEX_DISPUTED, _ -> {
            toldNanos = env.nanoTime();
            return audits.dispute().thenApply(_ -> new byte[0]);
        });
    }

    /** For two that differ, with no third to ask. One that is disputed already accuses no other, or it could stop every voter. */
    void raiseWith(String voter) {
        if (audits.isDisputed()) return;
        accuseThisNode();
        accuse(voter);
    }

    void accuseThisNode() {
        if (audits.isDisputed()) return;
        LOG.error("This node's index differs from another voter's. It answers nothing until it has passed an audit.");
        fenced.add(network.self().id());
        var _ = audits.dispute();
    }

    public void accuse(String voter) {
        if (!beingTold.add(voter)) return;
        LOG.error("The index of {} differs from this node's. It answers nothing until it has passed an audit.", voter);
        fenced.add(voter);
        tell(voter);
    }

    /** The voters whose indexes this process has had audited. */
    List<String> fenced() {
        return fenced.stream().sorted().toList();
    }

    public boolean wasAccusedJustNow() {
        return env.nanoTime() - toldNanos < STAYS_OUT_NANOS;
    }

    /** Until it has the dispute on its disk, or is a voter no more. */
    private void tell(String id) {
        for (Member voter : consensus.members()) {
            if (!voter.id().equals(id)) continue;
            var _ = network.call(voter.peerAddress(), PeerServices.INDEX_DISPUTED, new byte[0], CALL_TIMEOUT)
                    .whenComplete((_, failure) -> {
                        if (failure == null) beingTold.remove(id);
                        else deadlines.after(BETWEEN_CALLS, () -> tell(id));
                    });
            return;
        }
        beingTold.remove(id);
    }
}
