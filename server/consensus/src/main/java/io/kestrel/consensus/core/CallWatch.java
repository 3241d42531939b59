package io.kestrel.consensus.core;

import io.kestrel.consensus.core.HeartbeatResponse.Calls;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A follower's view of who can call whom. Heartbeats do not show that, for they travel on the leader's own connections. It goes
 * by {@linkplain CoreTransport#probe probes}, and not by forwarded appends, which any client can make fail.
 */
final class CallWatch {
    /** Each is on a new connection. A call that fails is known to have failed, where a silent one may only be slow. */
    private static final int FAILURES_FOR_A_COMPLAINT = 4;

    /** Repeated calls to one peer. */
    private final class Probing {
        final String peer;
        private final BiConsumer<String, Consumer<Boolean>> call;
        private boolean underWay;
        private boolean everAnswered;
        private int failuresInARow;
        private long dueNanos = env.now();

        /** When the first call that has had no answer was sent. */
        private @Nullable Long silentSinceNanos;

        Probing(String peer, BiConsumer<String, Consumer<Boolean>> call) {
            this.peer = peer;
            this.call = call;
        }

        void tick() {
            if (underWay || env.now() < dueNanos) return;
            underWay = true;
            if (silentSinceNanos == null) silentSinceNanos = env.now();
            call.accept(peer, answered -> {
                underWay = false;
                everAnswered |= answered;
                if (answered) silentSinceNanos = null;
                failuresInARow = answered ? 0 : failuresInARow + 1;
                // One broken connection is no reason to complain, so there must be time for several tries.
                dueNanos = env.now() + env.electionTimeoutNanos() / (answered ? 4 : 8);
            });
        }

        long silentNanos() {
            return silentSinceNanos == null ? 0 : env.now() - silentSinceNanos;
        }

        boolean isSilent() {
            return failuresInARow >= FAILURES_FOR_A_COMPLAINT || silentNanos() > env.electionTimeoutNanos();
        }
    }

    private final Environment env;
    private final Map<String, Long> askedAtNanos = new HashMap<>();

    /** Of the other followers, while the leader is slow to answer. What fails may be this node's own link, or everybody's. */
    private final Map<String, Probing> echoes = new TreeMap<>();

    /** Of one leader, for as long as its heartbeats keep coming. */
    private @Nullable Probing probing;

    CallWatch(Environment env) {
        this.env = env;
    }

    void onAskedBy(String peer) {
        if (env.raft().voters().contains(peer)) askedAtNanos.put(peer, env.now());
    }

    void tick(@Nullable String leader) {
        if (leader == null || leader.equals(env.id())) probing = null;
        else if (probing == null || !probing.peer.equals(leader)) probing = new Probing(leader, env.transport()::probe);
        if (probing != null) probing.tick();

        if (probing != null && probing.silentNanos() > env.electionTimeoutNanos() / 4) tryVotersOtherThan(probing.peer);
        else echoes.clear();
    }

    private void tryVotersOtherThan(String leader) {
        for (String voter : env.raft().voters().all()) {
            if (voter.equals(leader) || voter.equals(env.id())) continue;
            echoes.computeIfAbsent(voter, _ -> new Probing(voter, env.transport()::echo))
                    .tick();
        }
    }

    /** A new leader must not hear what was found of the last. */
    Calls reportTo(String leader) {
        if (probing == null || !probing.peer.equals(leader) || !probing.isSilent()) return Calls.REACH_LEADER;
        boolean wouldDoBetter = env.isMajority(
                env.raft().voters(),
                voter -> voter.equals(env.id()) || (isCalledBy(voter) && exchangesLargePacketsWith(voter)));
        return wouldDoBetter ? Calls.REACH_ONLY_THIS_NODE : Calls.REACH_NEITHER;
    }

    private boolean isCalledBy(String voter) {
        long oldestNanos = env.now() - LeaderSearch.RESTING_INTERVAL_NANOS - env.electionTimeoutNanos() / 2;
        return askedAtNanos.get(voter) instanceof Long at && at >= oldestNanos;
    }

    /** Never so of the leader. */
    private boolean exchangesLargePacketsWith(String voter) {
        return echoes.get(voter) instanceof Probing echo && echo.everAnswered && !echo.isSilent();
    }
}
