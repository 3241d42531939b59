package io.kestrel.gateway.grpc;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Shares one event loop among the streams that have requests waiting. They take short turns, and the loop goes back to its
 * sockets between shifts. So however much is asked of it, answers keep leaving, and the excess gathers in each
 * stream's {@link Backlog}, where its age is known, and not in the kernel.
 */
final class FairScheduler {
    // A pass over hundreds of sockets costs much the same whatever they hold, so it may take only a fifth of the time.
    private static final int SHIFT_PER_BREAK = 4;
    private static final long SHORTEST_SHIFT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long LONGEST_SHIFT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final FastThreadLocal<FairScheduler> OF_THIS_LOOP = new FastThreadLocal<>();

    private final EventExecutor loop;
    private final Queue<BooleanSupplier> line = new ArrayDeque<>();
    private final Runnable shift = this::shift;
    private boolean due;
    private long dueSinceNanos;

    private FairScheduler(EventExecutor loop) {
        this.loop = loop;
    }

    /** To be called on that loop. */
    static FairScheduler of(EventExecutor loop) {
        if (!OF_THIS_LOOP.isSet()) OF_THIS_LOOP.set(new FairScheduler(loop));
        return OF_THIS_LOOP.get();
    }

    /** @param turn does a little work, and returns whether it wants another turn */
    void join(BooleanSupplier turn) {
        line.add(turn);
        if (due) return;
        due = true;
        dueSinceNanos = System.nanoTime();
        loop.execute(shift);
    }

    private void shift() {
        long beganNanos = System.nanoTime();
        long endNanos = beganNanos
                + Math.clamp(SHIFT_PER_BREAK * (beganNanos - dueSinceNanos), SHORTEST_SHIFT_NANOS, LONGEST_SHIFT_NANOS);
        try {
            while (System.nanoTime() - endNanos < 0 && line.poll() instanceof BooleanSupplier turn) {
                if (turn.getAsBoolean()) line.add(turn);
            }
        } finally {
            due = !line.isEmpty();
            dueSinceNanos = System.nanoTime();
            // Unlike a plain task, a scheduled one does not run until the loop has looked at its sockets.
            if (due) loop.schedule(shift, 0, TimeUnit.NANOSECONDS);
        }
    }
}
