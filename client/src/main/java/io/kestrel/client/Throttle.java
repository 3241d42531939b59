package io.kestrel.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the excess of an overload in the client, where waiting and refusing cost the cluster nothing.
 *
 * <p>There is no limit until answers are slow on average, wherever the queue is: in a socket, in a node, or among this
 * client's own retries. An outage gives no answers, so it sets no limit.
 */
final class Throttle {
    static final int LEAST_LIMIT = 32;
    static final int LEAST_BACKLOG_TO_REFUSE = 1_000;

    private static final int NO_LIMIT = Integer.MAX_VALUE;
    private static final long TOLERATED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long FURTHEST_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long DRIFT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int GROWTH = 8;
    private static final int CALM_INTERVALS_TO_LIFT = 10;

    // While more keep coming, a call is refused once it has waited for this fraction of its timeout. The first wait is
    // long, to ride out a burst. Later ones are short, so that little is left to clear when the load eases.
    private static final int FIRST_WAITS_PER_TIMEOUT = 40;
    private static final int LATER_WAITS_PER_TIMEOUT = 200;

    private final Consumer<Call<?>> send;
    private final @Nullable Consumer<Call<?>> refuse;
    private final Queue<Call<?>> waiting = new ArrayDeque<>();

    // By kind of call. The quickest ever is put down to distance and disks, not to a queue.
    private final long[] quickestEver = new long[Call.Kind.values().length];
    private final long[] nanosLately = new long[Call.Kind.values().length];
    private final int[] answersLately = new int[Call.Kind.values().length];

    private int limit = NO_LIMIT;
    private int inFlight;
    private int calmIntervals;
    private boolean heldBackLately;
    private boolean refusing;

    /** @param refuse null if calls are to wait for as long as their deadlines allow */
    Throttle(Consumer<Call<?>> send, @Nullable Consumer<Call<?>> refuse) {
        this.send = send;
        this.refuse = refuse;
        Arrays.fill(quickestEver, FURTHEST_NANOS);
    }

    /** Sends the call, now or in its turn, or refuses it later. */
    void offer(Call<?> call, long nowNanos) {
        if (call.finishesEarlierWork || (inFlight < limit && waiting.isEmpty())) {
            start(call, nowNanos);
            return;
        }
        heldBackLately = true;
        call.sinceNanos = nowNanos;
        waiting.add(call);
    }

    /** The call's answer says how long the cluster's queues are: it was not held for a turn. */
    void sample(Call<?> call, long nowNanos) {
        int kind = call.kind.ordinal();
        long nanos = nowNanos - call.sinceNanos;
        quickestEver[kind] = Math.min(quickestEver[kind], nanos);
        nanosLately[kind] += nanos;
        answersLately[kind]++;
    }

    /** The call is over, with or without an answer. */
    void ended(Call<?> call) {
        if (call.inFlight) inFlight--;
        call.inFlight = false;
    }

    void release(long nowNanos) {
        while (inFlight < limit && !waiting.isEmpty()) startOldest(nowNanos);
    }

    /** Ends an interval. */
    void adjust(long nowNanos) {
        long queueNanos = takeQueueNanos();
        boolean heldBack = heldBackLately || !waiting.isEmpty();
        List<Call<?>> stale = heldBackLately && refuse != null ? takeStale(nowNanos) : List.of();
        heldBackLately = false;
        calmIntervals = heldBack || queueNanos > TOLERATED_NANOS ? 0 : calmIntervals + 1;
        if (queueNanos > TOLERATED_NANOS) {
            limit = Math.max(LEAST_LIMIT, Math.min(limit, inFlight) / 4 * 3);
        } else if (calmIntervals >= CALM_INTERVALS_TO_LIFT) {
            limit = NO_LIMIT;
            refusing = false;
        } else if (heldBack && queueNanos < 0) {
            // Every place may be taken by a loser that waits for its turn, and only another call can show that.
            if (!waiting.isEmpty()) startOldest(nowNanos);
        } else if (heldBack) {
            limit = (int) Math.min(NO_LIMIT, (long) limit + (queueNanos < TOLERATED_NANOS / 10 ? limit : GROWTH));
        }
        release(nowNanos);
        if (refuse != null) stale.forEach(refuse);
    }

    /** Negative if nothing was answered. */
    private long takeQueueNanos() {
        long longest = -1;
        for (int kind = 0; kind < answersLately.length; kind++) {
            if (answersLately[kind] == 0) continue;
            longest = Math.max(longest, nanosLately[kind] / answersLately[kind] - quickestEver[kind]);
            nanosLately[kind] = 0;
            answersLately[kind] = 0;
            // If it is slow even with this few in flight, the node may be further away than the last one was.
            if (limit == LEAST_LIMIT && quickestEver[kind] < FURTHEST_NANOS) quickestEver[kind] += DRIFT_NANOS;
        }
        return longest;
    }

    private List<Call<?>> takeStale(long nowNanos) {
        List<Call<?>> stale = new ArrayList<>();
        if (!refusing && waiting.size() < LEAST_BACKLOG_TO_REFUSE) return stale;
        while (!waiting.isEmpty() && isStale(waiting.element(), nowNanos)) {
            Call<?> call = waiting.remove();
            if (call.answer.isDone()) continue;
            refusing = true;
            stale.add(call);
        }
        return stale;
    }

    private boolean isStale(Call<?> call, long nowNanos) {
        long timeoutNanos = call.deadlineNanos - call.sinceNanos;
        return nowNanos - call.sinceNanos
                > timeoutNanos / (refusing ? LATER_WAITS_PER_TIMEOUT : FIRST_WAITS_PER_TIMEOUT);
    }

    private void startOldest(long nowNanos) {
        Call<?> call = waiting.remove();
        if (!call.answer.isDone()) start(call, nowNanos);
    }

    private void start(Call<?> call, long nowNanos) {
        inFlight++;
        call.inFlight = true;
        call.sinceNanos = nowNanos;
        send.accept(call);
    }
}
