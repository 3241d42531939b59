package io.kestrel.node.followup;

import io.kestrel.consensus.Consensus;
import io.kestrel.model.Member;
import io.kestrel.node.work.NodeEnvironment;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Hands the lead to each other voter in turn, for a follow-up that is too large for this one's heap. Its pauses double, since no
 * voter may be large enough. For one thread.
 */
public final class LargerLeaderSearch {
    private static final long FIRST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Consensus consensus;
    private final NodeEnvironment env;
    private final String self;

    private int tries;
    private long pauseNanos = FIRST_PAUSE_NANOS;
    private long nextNanos;

    public LargerLeaderSearch(NodeEnvironment env, Consensus consensus, String self) {
        this.env = env;
        this.nextNanos = env.nanoTime();
        this.consensus = consensus;
        this.self = self;
    }

    void handOverIfDue() {
        long nowNanos = env.nanoTime();
        if (nowNanos - nextNanos < 0) return;
        if (nowNanos - nextNanos > LONGEST_PAUSE_NANOS) pauseNanos = FIRST_PAUSE_NANOS;
        nextNanos = nowNanos + pauseNanos;
        pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);

        List<String> others = consensus.members().stream()
                .map(Member::id)
                .filter(id -> !id.equals(self))
                .sorted()
                .toList();
        if (others.isEmpty()) return;
        var _ = consensus.transferLeadership(others.get(Math.floorMod(tries++, others.size())));
    }
}
