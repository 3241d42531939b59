package io.kestrel.node.tree;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Notices a parent that is up to date itself, but feeds more slowly than the log grows. Being far behind is no sign of
 * that, since a new replica is too. Falling further behind is.
 */
final class SlowParentDetector {
    private static final long TRIAL_NANOS = TimeUnit.SECONDS.toNanos(3);
    /** Or its vacancy, being nearer to the voters, would draw this node straight back. */
    private static final long AVOID_NANOS = TimeUnit.MINUTES.toNanos(1);

    private record Mark(String parent, long lagEvents, long atNanos) {}

    private @Nullable Mark trial;
    private @Nullable Mark lastFailure;

    /** @param stale whether this node has been out of date for a while */
    boolean isLosingGround(String parent, boolean stale, long lagEvents, long nowNanos) {
        Mark start = trial;
        Mark now = new Mark(parent, lagEvents, nowNanos);
        if (!stale || start == null || !start.parent.equals(parent)) {
            trial = stale ? now : null;
            return false;
        }
        if (nowNanos - start.atNanos < TRIAL_NANOS) return false;
        trial = now;
        boolean losing = lagEvents > start.lagEvents;
        if (losing) lastFailure = now;
        return losing;
    }

    boolean wasTooSlow(String parent, long nowNanos) {
        return lastFailure != null && lastFailure.parent.equals(parent) && nowNanos - lastFailure.atNanos < AVOID_NANOS;
    }
}
