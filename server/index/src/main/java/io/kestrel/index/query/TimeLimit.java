package io.kestrel.index.query;

import io.kestrel.index.api.OutOfTimeException;
import java.util.function.Supplier;

/** Ends long walks. Several tags together can cost a step for each event that carries one, and no query shows that. */
public final class TimeLimit {
    private static final long BRIEF_NANOS = 200_000;
    private static final ScopedValue<Long> DEADLINE_NANOS = ScopedValue.newInstance();

    private TimeLimit() {}

    /** @throws OutOfTimeException if a question that {@code work} asks of an index is still walking at the deadline */
    public static <T> T until(long deadlineNanos, Supplier<T> work) {
        return ScopedValue.where(DEADLINE_NANOS, deadlineNanos).call(work::get);
    }

    /** For a thread that serves many clients, such as an event loop. */
    public static <T> T briefly(Supplier<T> work) {
        return until(System.nanoTime() + BRIEF_NANOS, work);
    }

    static void check() {
        if (DEADLINE_NANOS.isBound() && System.nanoTime() - DEADLINE_NANOS.get() > 0) throw new OutOfTimeException();
    }
}
