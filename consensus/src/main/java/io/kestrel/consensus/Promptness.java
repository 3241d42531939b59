package io.kestrel.consensus;

import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Notices a leader whose links have become slow. It keeps its majority, so nobody would replace it, and yet every commit
 * pays for its round trips while the others could do better.
 */
final class Promptness {
    private static final long LEAST_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int TIMEOUTS_OF_PATIENCE = 6;

    private final Context context;
    private final long timeoutNanos;
    private final Map<String, Long> promptAtNanos = new ConcurrentHashMap<>();
    private long lastQuorumNanos;

    Promptness(Context context) {
        this.context = context;
        timeoutNanos = context.options().electionTimeout().toNanos();
        lastQuorumNanos = context.clock().nanos();
    }

    void onEcho(String peer, long sentNanos) {
        long now = context.clock().nanos();
        if (now - sentNanos <= Math.max(LEAST_LIMIT_NANOS, timeoutNanos / 5)) promptAtNanos.put(peer, now);
    }

    /**
     * For the supervisor's thread. A node gives way only once until it has led promptly again, so that where every link
     * is slow the leadership comes to rest.
     */
    boolean shouldGiveWay(Voters voters) {
        long now = context.clock().nanos();
        if (context.quorum().reached(voters, voter -> isPrompt(voter, now) ? Standing.CONFIRMED : null)) {
            lastQuorumNanos = now;
            context.self().setGaveWay(false);
        }
        return now - lastQuorumNanos > TIMEOUTS_OF_PATIENCE * timeoutNanos
                && !context.self().gaveWay();
    }

    private boolean isPrompt(String voter, long nowNanos) {
        return voter.equals(context.id())
                || (promptAtNanos.get(voter) instanceof Long atNanos && nowNanos - atNanos <= timeoutNanos);
    }
}
