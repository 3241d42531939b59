package io.kestrel.client;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Keeps the excess of an overload in the client, where waiting and refusing cost the cluster nothing.
 *
 * <p>There is no limit until answers are slow on average, wherever the queue is: in a socket, in a node, or among this
 * client's own retries. An outage gives no answers, so it sets no limit.
 */
final class Throttle {
    static final int LEAST_LIMIT = 32;

    private static final int NO_LIMIT = Integer.MAX_VALUE;
    private static final long TOLERATED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long FURTHEST_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long DRIFT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long OUTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long OVERTAKEN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int LEAST_GROWTH = 8;
    private static final int CALM_INTERVALS_TO_LIFT = 10;
    private static final int KINDS = Call.Kind.values().length;

    private final Consumer<Call<?>> send;
    private final Consumer<Call<?>> refuse;
    private final boolean shedsExcess;
    private final Overload overload = new Overload();
    private final Queue<Call<?>> waiting = new ArrayDeque<>();
    private final Queue<Call<?>> appendsInOrder = new ArrayDeque<>();

    // By kind of call. The quickest ever is put down to distance and disks, not to a queue.
    private final long[] quickestEver = new long[KINDS];
    private final long[] nanosLately = new long[KINDS];
    private final int[] answersLately = new int[KINDS];
    private final int[] inFlightOfKind = new int[KINDS];
    private final long[] unansweredSinceNanos = new long[KINDS];

    private final long[] queueNanosOfKind = new long[KINDS];
    private long adjustedAtNanos;
    private int limit = NO_LIMIT;
    private int inFlight;
    private int startedLately;
    private int calmIntervals;
    private boolean heldBackLately;
    private boolean pausedLately;
    private long queueNanosLately;

    /** @param refuse gets the calls that have waited too long to be worth sending */
    Throttle(Consumer<Call<?>> send, Consumer<Call<?>> refuse, boolean shedsExcess) {
        this.shedsExcess = shedsExcess;
        this.send = send;
        this.refuse = refuse;
        Arrays.fill(quickestEver, FURTHEST_NANOS);
    }

    /** Whether a new call would only lengthen a queue that is not draining. Any thread may ask. */
    boolean refusesNewCall() {
        return overload.refuses();
    }

    void onLeaderReplaced(long nowNanos) {
        overload.onOutage(nowNanos);
    }

    /** How much longer than at their quickest the latest answers took. */
    long queueNanos() {
        return queueNanosLately;
    }

    /** The same for one kind of call in the last interval, or negative if none was answered. */
    long queueNanos(Call.Kind kind) {
        return queueNanosOfKind[kind.ordinal()];
    }

    /** Sends the call, now or in its turn, or refuses it later. */
    void offer(Call<?> call, long nowNanos) {
        if (!call.finishesEarlierWork) overload.onArrival();
        if (call.finishesEarlierWork || (inFlight < limit && waiting.isEmpty())) {
            start(call, nowNanos);
            return;
        }
        heldBackLately = true;
        call.sinceNanos = nowNanos;
        waiting.add(call);
        overload.onQueueChanged(waiting.size());
    }

    /** The call's answer says how long the cluster's queues are: it was not held for a turn. */
    void sample(Call<?> call, long nowNanos) {
        int kind = call.kind.ordinal();
        long nanos = nowNanos - call.sinceNanos;
        quickestEver[kind] = Math.min(quickestEver[kind], nanos);
        nanosLately[kind] += nanos;
        answersLately[kind]++;
        // In a busy leader appends pass each other anyway, since those that need the disk take another way.
        boolean prompt = nanos - quickestEver[kind] < TOLERATED_NANOS / 2;
        if (prompt && call.kind == Call.Kind.APPEND) discountOvertaken(call.sinceNanos - OVERTAKEN_NANOS);
    }

    /** The call is over, with or without an answer. */
    void ended(Call<?> call) {
        discount(call);
        while (!appendsInOrder.isEmpty() && !appendsInOrder.element().inFlight) appendsInOrder.remove();
    }

    void release(long nowNanos) {
        while (inFlight < limit && !waiting.isEmpty()) startOldest(nowNanos);
    }

    /** Ends an interval. */
    void adjust(long nowNanos) {
        boolean heldBack = heldBackLately || !waiting.isEmpty();
        heldBackLately = false;
        if (shedsExcess) watchForOverload(nowNanos);

        long queueNanos = takeQueueNanos();
        if (queueNanos >= 0 || inFlight == 0) queueNanosLately = Math.max(0, queueNanos);
        calmIntervals = heldBack || queueNanos > TOLERATED_NANOS ? 0 : calmIntervals + 1;
        if (queueNanos > TOLERATED_NANOS) {
            limit = Math.max(LEAST_LIMIT, Math.min(limit, inFlight) / 4 * 3);
        } else if (calmIntervals >= CALM_INTERVALS_TO_LIFT) {
            limit = NO_LIMIT;
        } else if (heldBack && queueNanos < 0) {
            // Every place may be taken by a loser that waits for its turn, and only another call can show that.
            if (!waiting.isEmpty()) startOldest(nowNanos);
        } else if (heldBack) {
            limit = (int) Math.min(NO_LIMIT, limit + growth(queueNanos));
        }
        release(nowNanos);
    }

    /** In proportion to the room that is left, or a client with much to send would stay choked long after a hiccup. */
    private long growth(long queueNanos) {
        if (queueNanos < TOLERATED_NANOS / 10) return limit;
        return Math.max(LEAST_GROWTH, limit * (TOLERATED_NANOS - queueNanos) / TOLERATED_NANOS / 2);
    }

    private void watchForOverload(long nowNanos) {
        // A client that was paused itself has heard nothing either, but that excuses the cluster for nothing.
        boolean wasPaused = nowNanos - adjustedAtNanos >= OUTAGE_NANOS;
        // If it is late every time, it is overloaded itself.
        if (wasPaused && !pausedLately) overload.onOwnPause(inFlight + waiting.size(), nowNanos);
        pausedLately = wasPaused;
        adjustedAtNanos = nowNanos;
        boolean outage = false;
        for (int kind = 0; kind < KINDS; kind++) {
            if (wasPaused || inFlightOfKind[kind] == 0 || answersLately[kind] > 0)
                unansweredSinceNanos[kind] = nowNanos;
            outage |= nowNanos - unansweredSinceNanos[kind] >= OUTAGE_NANOS + 2 * queueNanosLately;
        }
        if (outage) overload.onOutage(nowNanos);
        overload.review(inFlight, waiting.size(), waiting.peek(), startedLately, nowNanos);
        startedLately = 0;
        for (int surplus = overload.takeSurplus(waiting.size()); surplus > 0 && !waiting.isEmpty(); surplus--) {
            Call<?> oldest = waiting.remove();
            if (!oldest.answer.isDone()) refuse.accept(oldest);
        }
    }

    /** Negative if nothing was answered. */
    private long takeQueueNanos() {
        long longest = -1;
        for (int kind = 0; kind < KINDS; kind++) {
            queueNanosOfKind[kind] = -1;
            if (answersLately[kind] == 0) continue;
            queueNanosOfKind[kind] = nanosLately[kind] / answersLately[kind] - quickestEver[kind];
            longest = Math.max(longest, queueNanosOfKind[kind]);
            nanosLately[kind] = 0;
            answersLately[kind] = 0;
            // If it is slow even with this few in flight, the node may be further away than the last one was.
            if (limit == LEAST_LIMIT && quickestEver[kind] < FURTHEST_NANOS) quickestEver[kind] += DRIFT_NANOS;
        }
        return longest;
    }

    /** An append that later ones have passed is in no queue. It waits for its turn, and must not keep others waiting. */
    private void discountOvertaken(long sentBeforeNanos) {
        while (!appendsInOrder.isEmpty() && appendsInOrder.element().sinceNanos - sentBeforeNanos < 0) {
            Call<?> passed = appendsInOrder.remove();
            if (passed.attempts <= 1) discount(passed);
        }
    }

    private void discount(Call<?> call) {
        if (!call.inFlight) return;
        call.inFlight = false;
        inFlight--;
        inFlightOfKind[call.kind.ordinal()]--;
    }

    private void startOldest(long nowNanos) {
        Call<?> call = waiting.remove();
        overload.onQueueChanged(waiting.size());
        if (call.answer.isDone()) return;
        // Sent with its time nearly up, it would cost the cluster as much as any other and end as Unknown. Under a
        // standing
        // backlog that would be true of every call. A decision needs time for its read and its append.
        long leftNanos = call.deadlineNanos - nowNanos;
        if (leftNanos < nowNanos - call.sinceNanos && leftNanos < 3 * queueNanosLately + TOLERATED_NANOS)
            refuse.accept(call);
        else start(call, nowNanos);
    }

    private void start(Call<?> call, long nowNanos) {
        inFlight++;
        inFlightOfKind[call.kind.ordinal()]++;
        if (call.kind == Call.Kind.APPEND) appendsInOrder.add(call);
        if (!call.finishesEarlierWork) startedLately++;
        call.inFlight = true;
        call.sinceNanos = nowNanos;
        send.accept(call);
    }
}
