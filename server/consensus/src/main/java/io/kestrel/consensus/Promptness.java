package io.kestrel.consensus;

import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Notices a leader whose links have become slow. It keeps its majority, so nobody would replace it, and yet every commit
 * pays for its round trips. It gives way only to a voter that would do better, so where every link is slow, or every
 * machine busy, it stays.
 */
final class Promptness {
    private static final long LEAST_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int TIMEOUTS_OF_PATIENCE = 6;

    private final VoterContext context;
    private final long timeoutNanos;
    private final Map<String, Long> promptAtNanos = new ConcurrentHashMap<>();
    private long lastQuorumNanos;

    Promptness(VoterContext context) {
        this.context = context;
        timeoutNanos = context.options().electionTimeout().toNanos();
        lastQuorumNanos = context.clock().nanos();
    }

    /** Whether a follower would lead promptly. It asks more of itself than of a leader, so that the lead comes to rest. */
    static boolean isWellPlaced(VoterContext context, Voters voters, Canvass preVote) {
        return isQuorum(context, voters, peer -> preVote.lastAnsweredWithin(peer, limitNanos(context) / 2));
    }

    void onHeartbeatResponse(String peer, long sentNanos) {
        long now = context.clock().nanos();
        if (now - sentNanos <= limitNanos(context)) promptAtNanos.put(peer, now);
    }

    /** Whether no quorum has answered this leader promptly for a long time. For the ticker's thread. */
    boolean isSlow(Voters voters) {
        long now = context.clock().nanos();
        if (isQuorum(context, voters, peer -> promptAtNanos.get(peer) instanceof Long at && now - at <= timeoutNanos))
            lastQuorumNanos = now;
        return now - lastQuorumNanos > TIMEOUTS_OF_PATIENCE * timeoutNanos;
    }

    private static boolean isQuorum(VoterContext context, Voters voters, Predicate<String> prompt) {
        return context.quorum()
                .reached(voters, voter -> voter.equals(context.id()) || prompt.test(voter) ? Standing.CONFIRMED : null);
    }

    private static long limitNanos(VoterContext context) {
        return Math.max(LEAST_LIMIT_NANOS, context.options().electionTimeout().toNanos() / 5);
    }
}
