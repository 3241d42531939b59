package io.kestrel.client;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Keeps the excess of an overload in the client, where waiting and refusing cost the cluster nothing.
 *
 * <p>There is no limit until even the quickest answer of an interval is slow, which means a standing queue, wherever it
 * stands. An outage gives no answers and a burst gives some quick ones, so neither sets a limit.
 */
final class Throttle {
    static final int LEAST_LIMIT = 32;
    static final int LEAST_BACKLOG_TO_REFUSE = 1_000;

    private static final int NO_LIMIT = Integer.MAX_VALUE;
    private static final long NO_ANSWER = Long.MAX_VALUE;
    private static final long TOLERATED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int CALM_INTERVALS_TO_LIFT = 10;

    // A new call is refused if the oldest has waited for this fraction of its timeout. The first wait is long, to
    // ride out a burst. Later ones are short, so that little is left to clear when the load eases.
    private static final int FIRST_WAITS_PER_TIMEOUT = 20;
    private static final int LATER_WAITS_PER_TIMEOUT = 200;

    private final Consumer<Call<?>> send;
    private final Queue<Call<?>> waiting = new ArrayDeque<>();

    // By kind of call. The quickest ever is put down to distance and disks, not to a queue.
    private final long[] quickestEver = new long[Call.Kind.values().length];
    private final long[] quickestLately = new long[Call.Kind.values().length];

    private int limit = NO_LIMIT;
    private int inFlight;
    private int calmIntervals;
    private boolean heldBackLately;
    private boolean refusing;

    Throttle(Consumer<Call<?>> send) {
        this.send = send;
        forgetDistance();
    }

    /** Sends the call, now or in its turn. Returns false if it should be refused instead. */
    boolean offer(Call<?> call, long nowNanos) {
        if (call.finishesEarlierWork || (inFlight < limit && waiting.isEmpty())) {
            start(call, nowNanos);
            return true;
        }
        heldBackLately = true;
        if (isTooLongFor(call, nowNanos)) {
            refusing = true;
            return false;
        }
        call.sinceNanos = nowNanos;
        waiting.add(call);
        return true;
    }

    /** The call's answer says how long the cluster's queues are: it took one attempt and was not held for a turn. */
    void sample(Call<?> call, long nowNanos) {
        int kind = call.kind.ordinal();
        quickestLately[kind] = Math.min(quickestLately[kind], nowNanos - call.sinceNanos);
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
            limit = (int) Math.min(NO_LIMIT, (long) limit + (queueNanos < TOLERATED_NANOS / 10 ? limit : limit / 8));
        }
        release(nowNanos);
    }

    /** Another leader may be further away. */
    void forgetDistance() {
        Arrays.fill(quickestEver, NO_ANSWER);
        Arrays.fill(quickestLately, NO_ANSWER);
    }

    /** Negative if nothing was answered. */
    private long takeQueueNanos() {
        long longest = -1;
        for (int kind = 0; kind < quickestLately.length; kind++) {
            if (quickestLately[kind] == NO_ANSWER) continue;
            quickestEver[kind] = Math.min(quickestEver[kind], quickestLately[kind]);
            longest = Math.max(longest, quickestLately[kind] - quickestEver[kind]);
            quickestLately[kind] = NO_ANSWER;
        }
        return longest;
    }

    private boolean isTooLongFor(Call<?> call, long nowNanos) {
        while (!waiting.isEmpty() && waiting.element().answer.isDone()) waiting.remove();
        if (waiting.size() < (refusing ? 1 : LEAST_BACKLOG_TO_REFUSE)) return false;
        long patienceNanos =
                (call.deadlineNanos - nowNanos) / (refusing ? LATER_WAITS_PER_TIMEOUT : FIRST_WAITS_PER_TIMEOUT);
        return nowNanos - waiting.element().sinceNanos > patienceNanos;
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
