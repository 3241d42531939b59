package io.kestrel.consensus.core;

import io.kestrel.consensus.core.HeartbeatResponse.Calls;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A follower's view of who can call whom. Heartbeats do not show that, for they travel on the leader's own connections. It goes
 * by {@linkplain CoreTransport#probe probes}, and not by forwarded appends, which any client can make fail.
 */
final class CallWatch {
    /** The probes of one leader, for as long as its heartbeats keep coming. */
    private final class Probing {
        final String leader;
        private boolean underWay;
        private long dueNanos = env.now();

        /** When the first probe that has had no answer was sent. */
        private @Nullable Long silentSinceNanos;

        Probing(String leader) {
            this.leader = leader;
        }

        void tick() {
            if (underWay || env.now() < dueNanos) return;
            underWay = true;
            if (silentSinceNanos == null) silentSinceNanos = env.now();
            env.transport().probe(leader, answered -> {
                underWay = false;
                if (answered) silentSinceNanos = null;
                // One broken connection is no reason to complain, so there must be time for several tries.
                dueNanos = env.now() + env.electionTimeoutNanos() / (answered ? 2 : 8);
            });
        }

        boolean isAnswered() {
            return silentSinceNanos == null || env.now() - silentSinceNanos <= env.electionTimeoutNanos();
        }
    }

    private final Environment env;
    private final Map<String, Long> askedAtNanos = new HashMap<>();
    private @Nullable Probing probing;

    CallWatch(Environment env) {
        this.env = env;
    }

    void onAskedBy(String peer) {
        if (env.raft().voters().contains(peer)) askedAtNanos.put(peer, env.now());
    }

    void tick(@Nullable String leader) {
        if (leader == null || leader.equals(env.id())) probing = null;
        else if (probing == null || !probing.leader.equals(leader)) probing = new Probing(leader);
        if (probing != null) probing.tick();
    }

    /** A new leader must not hear what was found of the last. */
    Calls reportTo(String leader) {
        if (probing == null || !probing.leader.equals(leader) || probing.isAnswered()) return Calls.REACH_LEADER;
        return isCalledByMajorityWithout(leader) ? Calls.REACH_ONLY_THIS_NODE : Calls.REACH_NEITHER;
    }

    private boolean isCalledByMajorityWithout(String leader) {
        long oldestNanos = env.now() - LeaderSearch.RESTING_INTERVAL_NANOS - env.electionTimeoutNanos() / 2;
        return env.isMajority(
                env.raft().voters(),
                voter -> voter.equals(env.id())
                        || (!voter.equals(leader) && askedAtNanos.get(voter) instanceof Long at && at >= oldestNanos));
    }
}
