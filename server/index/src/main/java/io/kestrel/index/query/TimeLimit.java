package io.kestrel.index.query;

import io.kestrel.index.api.OutOfTimeException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Ends or pauses long walks. Several tags together can cost a step for each event that carries one, and no query shows that. */
public final class TimeLimit {
    private static final LongSupplier SYSTEM_CLOCK = System::nanoTime;
    private static final long BRIEF_NANOS = 200_000;
    private static final int STEPS_BETWEEN_CHECKS = 256;
    /** A millisecond or two. Steps and not time, so that a cheap question is not taken for a long one when the cores are short. */
    private static final int STEPS_BETWEEN_PAUSES = 1 << 16;

    /**
     * Not a ScopedValue, which catches each exception and throws it again through the JVM's own log of events. That takes one
     * lock for the whole process, and while the caches are cold every request ends its first try with an exception.
     */
    private static final ThreadLocal<@Nullable TimeLimit> CURRENT = new ThreadLocal<>();

    private final LongSupplier clock;
    private final long deadlineNanos;
    private final Runnable pause;
    private int stepsSinceCheck;
    private int stepsSincePause;

    private TimeLimit(LongSupplier clock, long deadlineNanos, Runnable pause) {
        this.clock = clock;
        this.deadlineNanos = deadlineNanos;
        this.pause = pause;
    }

    /** @throws OutOfTimeException if a question that {@code work} asks of an index is still walking at the deadline */
    public static <T> T until(long deadlineNanos, Supplier<T> work) {
        return until(deadlineNanos, () -> {}, work);
    }

    /** @param pause runs after each stretch of a long walk, with no lock of the index held. It may block or throw. */
    public static <T> T until(long deadlineNanos, Runnable pause, Supplier<T> work) {
        return until(SYSTEM_CLOCK, deadlineNanos, pause, work);
    }

    /** The same, with the deadline on another clock. */
    public static <T> T until(LongSupplier clock, long deadlineNanos, Runnable pause, Supplier<T> work) {
        TimeLimit outer = CURRENT.get();
        CURRENT.set(new TimeLimit(clock, deadlineNanos, pause));
        try {
            return work.get();
        } finally {
            CURRENT.set(outer);
        }
    }

    /** For a thread that serves many clients, such as an event loop. */
    public static <T> T briefly(Supplier<T> work) {
        return until(System.nanoTime() + BRIEF_NANOS, work);
    }

    /** For the walks, and for other work that must keep to the same limit. */
    public static void spend(int steps) {
        if (CURRENT.get() instanceof TimeLimit limit) limit.count(steps);
    }

    private void count(int steps) {
        stepsSinceCheck += steps;
        if (stepsSinceCheck < STEPS_BETWEEN_CHECKS) return;
        stepsSincePause += stepsSinceCheck;
        stepsSinceCheck = 0;
        if (clock.getAsLong() - deadlineNanos > 0) throw new OutOfTimeException();
        if (stepsSincePause < STEPS_BETWEEN_PAUSES) return;
        stepsSincePause = 0;
        pause.run();
    }
}
