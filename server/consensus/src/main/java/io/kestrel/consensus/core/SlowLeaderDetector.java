package io.kestrel.consensus.core;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Notices a leader whose links have become slow. It keeps its majority, so nobody would replace it, and yet every commit
 * pays for its round trips. It gives way only to a voter that would do better, so where every link is slow, or every
 * machine busy, it stays.
 */
final class SlowLeaderDetector {
    private static final long LEAST_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int TIMEOUTS_OF_PATIENCE = 6;

    private final Environment env;
    private final Map<String, Long> promptAtNanos = new HashMap<>();
    private long lastMajorityNanos;

    SlowLeaderDetector(Environment env) {
        this.env = env;
        lastMajorityNanos = env.now();
    }

    /** Whether a follower would lead promptly. It asks more of itself than of a leader, so that the lead comes to rest. */
    static boolean isWellConnected(Environment env, PeerPoller poller) {
        return isMajority(env, peer -> poller.lastAnsweredWithin(peer, limitNanos(env) / 2));
    }

    void onResponse(String peer, long sentNanos) {
        if (env.now() - sentNanos <= limitNanos(env)) promptAtNanos.put(peer, env.now());
    }

    /** Whether no majority has answered this leader promptly for a long time. Ask at every tick. */
    boolean isSlow() {
        long now = env.now();
        long timeout = env.electionTimeoutNanos();
        if (isMajority(env, peer -> promptAtNanos.get(peer) instanceof Long at && now - at <= timeout))
            lastMajorityNanos = now;
        return now - lastMajorityNanos > TIMEOUTS_OF_PATIENCE * timeout;
    }

    private static boolean isMajority(Environment env, Predicate<String> prompt) {
        return env.isMajority(env.raft().voters(), voter -> voter.equals(env.id()) || prompt.test(voter));
    }

    private static long limitNanos(Environment env) {
        return Math.max(LEAST_LIMIT_NANOS, env.electionTimeoutNanos() / 5);
    }
}
