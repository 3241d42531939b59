package io.kestrel.node.consumer;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.model.Query;
import java.util.function.LongBinaryOperator;

/**
 * Counts the events that one consumer has left, and finds the oldest. It keeps its place, so a costly query is counted over several calls,
 * and then only the events that the log gains or the consumer passes. For one thread at a time.
 */
final class LagCounter {
    /**
     * @param position no event through here is left
     * @param events exact if {@code isCounted}, and otherwise the most that there can be
     * @param hasAge whether it is known that nothing is left, or that the event after {@code position} is
     */
    record Lag(long position, long events, boolean isCounted, boolean hasAge) {}

    /** A stretch this short is always finished, so that the count gets on however slow the disk is. */
    private static final long LEAST_SPAN = 4096;

    private final long stepNanos;
    private long span = LEAST_SPAN;

    // So many events match in (from, through].
    private long from;
    private long through;
    private long matches;

    // None matches in (clearFrom, clearThrough].
    private long clearFrom;
    private long clearThrough;

    /** @param stepNanos for the count, and again for the search, in each call */
    LagCounter(long stepNanos) {
        this.stepNanos = stepNanos;
    }

    /** @param view no older than that of the last call */
    Lag advance(Query query, ConsumerProgress progress, IndexView view) {
        long head = Math.max(view.head(), progress.frontier());
        count(query, progress.frontier(), head, view);
        boolean isCounted = from == progress.frontier() && through == head;
        long most = progress.unsettledEvents() + matches + (head - through);
        if (progress.unsettledEvents() + matches == 0) return new Lag(through, most, isCounted, isCounted);
        boolean hasOldest = findOldest(query, progress.settledThrough(), head, view);
        // Only what the consumer has passed was left to subtract.
        if (clearThrough == head) return new Lag(head, 0, true, true);
        return new Lag(clearThrough, most, isCounted, hasOldest);
    }

    private void count(Query query, long frontier, long head, IndexView view) {
        // To begin anew is then less work than to subtract what the consumer has passed.
        if (frontier < from || frontier - from >= through - frontier) {
            from = frontier;
            through = frontier;
            matches = 0;
        }
        long dueNanos = System.nanoTime() + stepNanos;
        from = walk(from, frontier, dueNanos, (after, end) -> {
            matches -= view.count(query, after, end);
            return end;
        });
        through = walk(through, head, dueNanos, (after, end) -> {
            matches += view.count(query, after, end);
            return end;
        });
    }

    private boolean findOldest(Query query, long settledThrough, long head, IndexView view) {
        if (settledThrough < clearFrom || settledThrough > clearThrough) clearThrough = settledThrough;
        clearFrom = settledThrough;
        var oldest = new long[1];
        clearThrough = walk(clearThrough, head, System.nanoTime() + stepNanos, (after, end) -> {
            long[] found = view.find(query, after, end, false, 1);
            if (found.length == 0) return end;
            oldest[0] = found[0];
            return found[0] - 1;
        });
        return oldest[0] != 0;
    }

    /** Works through a stretch, and returns how far it came. */
    private long walk(long start, long goal, long dueNanos, LongBinaryOperator stretch) {
        long at = start;
        while (at < goal) {
            long after = at;
            long end = after + Math.min(span, goal - after);
            long beganNanos = System.nanoTime();
            try {
                at = end - after <= LEAST_SPAN
                        ? stretch.applyAsLong(after, end)
                        : TimeLimit.until(beganNanos + stepNanos, () -> stretch.applyAsLong(after, end));
            } catch (OutOfTimeException _) {
                span = Math.max(LEAST_SPAN, (end - after) / 4);
                break;
            }
            long nowNanos = System.nanoTime();
            if (end - after == span && nowNanos - beganNanos < stepNanos / 4) span *= 2;
            if (at < end || nowNanos - dueNanos >= 0) break;
        }
        return at;
    }
}
