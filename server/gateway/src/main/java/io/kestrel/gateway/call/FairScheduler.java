package io.kestrel.gateway.call;

import io.kestrel.node.admission.LoadShedder;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Shares one event loop among the connections that have work waiting. They take short turns, and the loop goes back to its
 * sockets between shifts. So however much is asked of it, answers keep leaving, and the excess gathers here, where its age is
 * known, and not in the kernel.
 */
public final class FairScheduler {
    /** About how much of its input a task may work through in one turn. */
    public static final int BYTES_PER_TURN = 32 << 10;

    // A pass over hundreds of sockets costs much the same whatever they hold, so it may take only a fifth of the time.
    private static final int SHIFT_PER_BREAK = 4;
    private static final long SHORTEST_SHIFT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long LONGEST_SHIFT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final FastThreadLocal<FairScheduler> OF_THIS_LOOP = new FastThreadLocal<>();

    private final EventExecutor loop;
    private final Queue<Lane> lanes = new ArrayDeque<>();
    private final LoadShedder shedder;
    private final Runnable shift = this::shift;
    private boolean due;
    private long dueSinceNanos;

    private FairScheduler(EventExecutor loop, LoadShedder shedder) {
        this.loop = loop;
        this.shedder = shedder;
    }

    /** To be called on that loop. */
    public static FairScheduler of(EventExecutor loop, Supplier<LoadShedder> newShedder) {
        // A warm-up runs channels with loops of their own on this thread.
        if (!OF_THIS_LOOP.isSet() || !OF_THIS_LOOP.get().loop.equals(loop))
            OF_THIS_LOOP.set(new FairScheduler(loop, newShedder.get()));
        return OF_THIS_LOOP.get();
    }

    public Lane newLane() {
        return new Lane();
    }

    private void join(Lane lane) {
        lanes.add(lane);
        if (due) return;
        due = true;
        dueSinceNanos = System.nanoTime();
        loop.execute(shift);
    }

    private void shift() {
        long beganNanos = System.nanoTime();
        long breakNanos = beganNanos - dueSinceNanos;
        // On starved cores a break can take seconds. What has been read must not wait through one after another.
        long endNanos = beganNanos
                + Math.max(
                        breakNanos,
                        Math.clamp(SHIFT_PER_BREAK * breakNanos, SHORTEST_SHIFT_NANOS, LONGEST_SHIFT_NANOS));
        try {
            while (System.nanoTime() - endNanos < 0 && lanes.poll() instanceof Lane lane) lane.takeTurn();
        } finally {
            due = !lanes.isEmpty();
            dueSinceNanos = System.nanoTime();
            // Unlike a plain task, a scheduled one does not run until the loop has looked at its sockets.
            if (due) loop.schedule(shift, 0, TimeUnit.NANOSECONDS);
        }
    }

    /** One connection's tasks. They share its turns, so that opening more streams gets it no more. */
    public final class Lane {
        private final Queue<BooleanSupplier> tasks = new ArrayDeque<>(2);
        private boolean joined;

        /** @param task does a little work, and returns whether it wants another turn */
        public void add(BooleanSupplier task) {
            tasks.add(task);
            if (joined) return;
            joined = true;
            join(this);
        }

        /** The loop's, since it is the loop that falls behind. */
        public LoadShedder shedder() {
            return shedder;
        }

        public int tasksWaiting() {
            return tasks.size();
        }

        /** How many other connections wait for a turn. */
        public int othersWaiting() {
            return lanes.size();
        }

        private void takeTurn() {
            BooleanSupplier task = tasks.remove();
            try {
                if (task.getAsBoolean()) tasks.add(task);
            } finally {
                joined = !tasks.isEmpty();
                if (joined) lanes.add(this);
            }
        }
    }
}
