package io.kestrel.gateway.crowd;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * One hot tag's appends: a window of them is in flight, and the rest wait in their order of arrival. The window is never smaller
 * than what all other callers have in flight, or than what the cluster answers promptly, and it doubles for as long as the line stands.
 * So a burst is spread out, but a lasting demand gets all that the cluster can give, and a lasting overload is refused where any other is.
 */
final class TagLine {
    /** A few milliseconds of the leader's work. */
    static final int FIRST_WINDOW = 512;

    /** As many may be in flight as are answered in this time. So the window grows while answers are quicker, and shrinks otherwise. */
    static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    static final long DOUBLING_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int LARGEST_WINDOW = 1 << 20;

    /** @param release hands the append to another thread, and returns at once */
    private record Waiter(long dueNanos, long number, Runnable release) {}

    private static final Comparator<Waiter> SOONEST_DUE = (a, b) ->
            a.dueNanos == b.dueNanos ? Long.compare(a.number, b.number) : Long.signum(a.dueNanos - b.dueNanos);

    final int tagHash;

    private final LongSupplier othersInFlight;
    private final Queue<Waiter> waiting = new PriorityQueue<>(SOONEST_DUE);
    private int window = FIRST_WINDOW;
    private long others;

    /** How many are answered in {@link #PROMPT_NANOS}, on average over about that time. */
    private double answeredPromptly;

    private int answersSinceReview;
    private long reviewedNanos;
    private int inFlight;
    private long arrivals;
    private long lastArrivalNanos;
    private long standingSinceNanos;
    private long periodBeganNanos;
    private long arrivalsBeforePeriod;
    private boolean closed;

    /** In flight or waiting. */
    private volatile int calls;

    TagLine(int tagHash, LongSupplier othersInFlight, long nowNanos) {
        this.tagHash = tagHash;
        this.othersInFlight = othersInFlight;
        this.lastArrivalNanos = nowNanos;
        this.periodBeganNanos = nowNanos;
        this.reviewedNanos = nowNanos;
    }

    int calls() {
        return calls;
    }

    /**
     * Returns true if the append may go on at once. Otherwise {@code release} is run in its turn, or at the latest when half of its time
     * has passed. Either way, {@link #onAnswered} must follow.
     */
    synchronized boolean enter(Runnable release, long nowNanos, long deadlineNanos) {
        calls = inFlight + waiting.size() + 1;
        arrivals++;
        // Each thread reads the clock before it gets here.
        if (nowNanos - lastArrivalNanos > 0) lastArrivalNanos = nowNanos;
        if (waiting.isEmpty()) {
            if (!hasRoom()) others = othersInFlight.getAsLong();
            standingSinceNanos = nowNanos;
        }
        long patienceNanos = Math.min(LONGEST_WAIT_NANOS, (deadlineNanos - nowNanos) / 2 - REVIEW_NANOS);
        if (closed || patienceNanos <= 0 || (waiting.isEmpty() && hasRoom())) {
            inFlight++;
            return true;
        }
        waiting.add(new Waiter(lastArrivalNanos + patienceNanos, arrivals, release));
        return false;
    }

    synchronized void onAnswered() {
        calls = --inFlight + waiting.size();
        answersSinceReview++;
        if (!waiting.isEmpty() && hasRoom()) releaseNext();
    }

    /** Returns false once the tag has cooled down. Nobody waits here after that. */
    synchronized boolean review(long nowNanos) {
        others = othersInFlight.getAsLong();
        countAnswers(nowNanos);
        if (!waiting.isEmpty() && nowNanos - standingSinceNanos >= DOUBLING_NANOS) {
            window = Math.min(2 * window, LARGEST_WINDOW);
            standingSinceNanos = nowNanos;
        }
        while (waiting.peek() instanceof Waiter next && (hasRoom() || nowNanos - next.dueNanos >= 0)) releaseNext();
        if (nowNanos - periodBeganNanos >= DOUBLING_NANOS) {
            closed = waiting.isEmpty() && arrivals - arrivalsBeforePeriod < FIRST_WINDOW;
            periodBeganNanos = nowNanos;
            arrivalsBeforePeriod = arrivals;
        }
        return !closed;
    }

    /** A review may come very late. */
    private void countAnswers(long nowNanos) {
        double periods = (double) (nowNanos - reviewedNanos) / PROMPT_NANOS;
        answeredPromptly =
                periods < 1 ? answeredPromptly * (1 - periods) + answersSinceReview : answersSinceReview / periods;
        answersSinceReview = 0;
        reviewedNanos = nowNanos;
    }

    private boolean hasRoom() {
        return inFlight < Math.max(window, others) || inFlight < answeredPromptly;
    }

    private void releaseNext() {
        inFlight++;
        waiting.remove().release.run();
    }
}
