package io.kestrel.node.read;

import io.kestrel.index.query.TimeLimit;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import io.kestrel.model.TimeRange;
import io.kestrel.node.state.AppliedLog;
import java.util.function.LongUnaryOperator;

/** Turns times into positions, by bisection. The times of appends never decrease, and all of an append's events have its time. */
final class TimeSearch {
    /** A probe may read the disk. So a usual search is no long walk, but many in one read are. */
    private static final int STEPS_A_PROBE = 256;

    private final AppliedLog applied;
    private final ChainHead head;
    private final LongUnaryOperator timeOfAppendAt;

    TimeSearch(AppliedLog applied, ChainHead head, LongUnaryOperator timeOfAppendAt) {
        this.applied = applied;
        this.head = head;
        this.timeOfAppendAt = timeOfAppendAt;
    }

    /** The same events through the head, selected by positions alone. */
    Selection locate(Selection selection) {
        TimeRange times = selection.times();
        long after = selection.after().value();
        long through = Math.min(head.position(), selection.before().value() - 1);
        if (times.hasStart()) after = lastBefore(times.sinceMillis(), after, through);
        if (times.hasEnd()) through = lastBefore(times.untilMillis(), after, through);
        return selection.during(TimeRange.ALWAYS).after(Position.of(after)).before(Position.of(through + 1));
    }

    /** The last position in {@code (after, through]} whose time is before this one, or else {@code after}. */
    private long lastBefore(long millis, long after, long through) {
        if (after >= through) return after;
        if (head.timestampMillis() < millis) return through;
        AppliedLog.TimeHint hint = applied.hintAt(millis);
        long low = Math.clamp(hint.earlierThrough(), after, through);
        long high = through;
        // These keep a small replica to one fetch.
        if (hint.likelyThrough() < high) {
            long likely = Math.max(low, hint.likelyThrough());
            if (likely > low && !isBefore(likely, millis)) high = likely - 1;
            else low = likely;
        }
        // A read that carries on from an earlier page is past its start already, so the first guess is the next event.
        for (long guess = low + 1; low < high; guess = (low + high + 1) >>> 1) {
            if (isBefore(guess, millis)) low = guess;
            else high = guess - 1;
        }
        return low;
    }

    private boolean isBefore(long position, long millis) {
        TimeLimit.spend(STEPS_A_PROBE);
        return timeOfAppendAt.applyAsLong(position) < millis;
    }
}
