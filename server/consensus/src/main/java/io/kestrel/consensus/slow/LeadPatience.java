package io.kestrel.consensus.slow;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How long a leader must have been slow in one part before it gives way. At first that takes no time beyond the comparison's. But
 * a slowness may come with the office, as when the leader's traffic fills its link. That shows once the old leader has given way:
 * it recovers at once, and its successor sickens. Every voter follows that, so the patience is the whole cluster's.
 */
final class LeadPatience {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    /** Long enough for the comparison to cover only time out of office, or only time in it. */
    private static final long PROMPTLY_NANOS = 8 * SECOND;

    /** A prompt recovery earns one doubt, since the fault may just have ended. A successor that sickens too earns the rest. */
    private static final int DOUBTS_TO_WAIT = 3;

    private static final long FIRST_WAIT_NANOS = 30 * SECOND;
    private static final long FIRST_RETRY_NANOS = 2 * SECOND;
    private static final long DOUBT_LASTS_NANOS = 600 * SECOND;

    /** To about an hour, and for retries to about four minutes. */
    private static final int MOST_DOUBLINGS = 7;

    /** A leader that was due to give way, and the time at which it last was. */
    private record Due(String leader, long atNanos) {}

    private @Nullable Due due;
    private boolean hasRecovered;
    private int doubts;
    private int retries;
    private long lastSlowNanos;
    private long lastSlowTerm;

    /** The last leader that was due to give way for this part, while its recovery would still be prompt. */
    @Nullable
    String watched(long nowNanos) {
        return due != null && !hasRecovered && nowNanos - due.atNanos < PROMPTLY_NANOS ? due.leader : null;
    }

    /** That voter says that it has just been due. It says so for a while. */
    void onGaveWay(String voter, long nowNanos) {
        if (due != null && due.leader.equals(voter) && nowNanos - due.atNanos < PROMPTLY_NANOS) return;
        due = new Due(voter, nowNanos);
        hasRecovered = false;
    }

    /** That voter leads no more, and is not slow. */
    void onWatchedRecovered() {
        hasRecovered = true;
        doubts++;
    }

    /**
     * Ask whenever the leader is found slow in this part.
     *
     * @param slowNanos for how long it has been so in this term
     */
    boolean isOver(String leader, long term, long slowNanos, long nowNanos) {
        if (doubts > 0) doubts = (int) Math.max(0, doubts - (nowNanos - lastSlowNanos) / DOUBT_LASTS_NANOS);
        if (term != lastSlowTerm && due != null) {
            boolean isPrompt = nowNanos - due.atNanos < PROMPTLY_NANOS;
            boolean leadsAgain = due.leader.equals(leader);
            retries = isPrompt && leadsAgain ? retries + 1 : 0;
            if (isPrompt && !leadsAgain && hasRecovered) doubts += DOUBTS_TO_WAIT - 1;
        }
        lastSlowNanos = nowNanos;
        lastSlowTerm = term;
        if (slowNanos < doubled(FIRST_WAIT_NANOS, doubts - DOUBTS_TO_WAIT) + doubled(FIRST_RETRY_NANOS, retries - 1))
            return false;
        due = new Due(leader, nowNanos);
        hasRecovered = false;
        return true;
    }

    private static long doubled(long firstNanos, int times) {
        return times < 0 ? 0 : firstNanos << Math.min(times, MOST_DOUBLINGS);
    }
}
