package io.kestrel.lab.cli.simulation;

import io.kestrel.lab.check.Digests;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the steps of a run one at a time, in the order of their times, and moves the clock from each to the next.
 *
 * <p>A step may wait in its middle. It then keeps its stack on a parked virtual thread, and a new one takes the next steps. Only one thread
 * ever runs, and which one is decided here, so a run is as repeatable as if it had no others.
 */
final class Timeline implements AutoCloseable {
    static final long MILLISECOND = 1_000_000;
    static final long SECOND = 1000 * MILLISECOND;

    private static final long FIRST_MILLIS = 1_800_000_000_000L;

    /** Many times what any sound run takes. */
    private static final long MOST_STEPS = 10_000_000;

    private static final long MOST_REAL_MINUTES = 10;

    private record Step(long dueNanos, long number, Runnable action) implements Comparable<Step> {
        @Override
        public int compareTo(Step other) {
            return dueNanos != other.dueNanos
                    ? Long.compare(dueNanos, other.dueNanos)
                    : Long.compare(number, other.number);
        }
    }

    /** Unwinds a step that still waits when the run is over. */
    private static final class Over extends Error {
        private static final long serialVersionUID = 1;
    }

    private final PriorityQueue<Step> steps = new PriorityQueue<>();
    private final Map<Semaphore, Thread> waiting = new HashMap<>();
    private final Semaphore owner = new Semaphore(0);
    private @Nullable Semaphore next;
    private @Nullable Throwable failure;
    private long nowNanos = SECOND;
    private long planned;
    private long trace;
    private boolean isOver;

    long now() {
        return nowNanos;
    }

    long micros() {
        return nowNanos / 1000;
    }

    long wallMillis() {
        return FIRST_MILLIS + nowNanos / MILLISECOND;
    }

    /** A digest of when every step was taken. */
    long trace() {
        return trace;
    }

    void after(long nanos, Runnable action) {
        steps.add(new Step(nowNanos + Math.max(0, nanos), planned++, action));
    }

    void every(long nanos, Runnable action) {
        after(nanos, () -> {
            every(nanos, action);
            action.run();
        });
    }

    void runFor(long nanos) {
        runUntil(() -> false, nanos, nanos);
    }

    /** For the run's owner, and not for a step. Returns whether it came true in time. */
    boolean runUntil(BooleanSupplier condition, long lookNanos, long mostNanos) {
        look(condition, lookNanos, nowNanos + mostNanos);
        Thread.startVirtualThread(this::takeSteps);
        try {
            if (!owner.tryAcquire(MOST_REAL_MINUTES, TimeUnit.MINUTES))
                throw new AssertionError("a step blocks, perhaps on a lock that a waiting one holds: "
                        + waiting.values().stream()
                                .map(thread -> List.of(thread.getStackTrace()))
                                .toList());
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
        if (failure != null) throw new AssertionError("at " + nowNanos / MILLISECOND + " ms", failure);
        return condition.getAsBoolean();
    }

    private void look(BooleanSupplier condition, long lookNanos, long endNanos) {
        if (condition.getAsBoolean() || nowNanos >= endNanos) after(0, () -> next = owner);
        else after(lookNanos, () -> look(condition, lookNanos, endNanos));
    }

    /** For a step. It goes on once a later step, which does nothing else, has run what {@code plan} is given. */
    void suspend(Consumer<Runnable> plan) {
        if (isOver) throw new Over();
        var resumed = new Semaphore(0);
        waiting.put(resumed, Thread.currentThread());
        plan.accept(() -> next = resumed);
        Thread.startVirtualThread(this::takeSteps);
        resumed.acquireUninterruptibly();
        waiting.remove(resumed);
        if (isOver) throw new Over();
    }

    private void takeSteps() {
        try {
            while (next == null && !isOver) {
                if (planned > MOST_STEPS)
                    throw new AssertionError("something spins: " + planned + " steps were planned");
                Step step = steps.remove();
                nowNanos = step.dueNanos;
                trace = Digests.mix(trace, nowNanos);
                step.action.run();
            }
        } catch (RuntimeException | Error thrown) {
            failure = thrown;
            next = owner;
        }
        Semaphore heir = next;
        next = null;
        if (heir != null) heir.release();
    }

    @Override
    public void close() {
        isOver = true;
        for (Map.Entry<Semaphore, Thread> step : new HashMap<>(waiting).entrySet()) {
            step.getKey().release();
            try {
                step.getValue().join(Duration.ofMinutes(1));
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
        }
    }
}
