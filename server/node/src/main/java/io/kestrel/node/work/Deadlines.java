package io.kestrel.node.work;

import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jctools.queues.MpscUnboundedArrayQueue;

/** Sweeps the calls in progress for overdue ones. Nearly all finish between two sweeps, so none needs a timer of its own. */
public final class Deadlines implements AutoCloseable {
    private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int REST_PER_SWEEP = 50;
    /** A sweep in which the process was paused looks like a very long one. */
    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    public interface Watched {
        /** Gives up on the call if it is overdue. Returns whether it is over, for that or any other reason. */
        boolean isOver(long nowNanos);
    }

    private final Queue<Watched> arrivals = new MpscUnboundedArrayQueue<>(1024);
    private final List<Watched> watched = new ArrayList<>();
    private final LongSupplier clock;
    private final NodeEnvironment env;
    private final Runner loop;
    private volatile boolean closed;

    public Deadlines(NodeEnvironment env, Consumer<Throwable> onFatal) {
        this(env, env::nanoTime, onFatal);
    }

    Deadlines(NodeEnvironment env, LongSupplier clock, Consumer<Throwable> onFatal) {
        this.env = env;
        this.clock = clock;
        loop = env.newLoop("deadlines", this::sweep, onFatal);
        loop.start();
    }

    /** The one whose clock the deadlines are on. */
    public NodeEnvironment env() {
        return env;
    }

    public void watch(Watched call) {
        arrivals.add(call);
        if (closed) expireAll();
        else loop.signal();
    }

    /** Fails {@code future} with {@code failure} unless it has completed by the deadline. */
    public <T> CompletableFuture<T> limit(
            CompletableFuture<T> future, long deadlineNanos, Supplier<UnavailableException> failure) {
        if (future.isDone()) return future;
        watch(nowNanos -> {
            if (!future.isDone() && nowNanos - deadlineNanos >= 0) future.completeExceptionally(failure.get());
            return future.isDone();
        });
        return future;
    }

    public void after(Duration delay, Runnable action) {
        long dueNanos = clock.getAsLong() + delay.toNanos();
        watch(nowNanos -> {
            if (nowNanos - dueNanos < 0) return false;
            if (!closed) action.run();
            return true;
        });
    }

    private synchronized long sweep() {
        if (watched.isEmpty() && arrivals.isEmpty()) return Loop.UNTIL_SIGNALLED;
        for (Watched call = arrivals.poll(); call != null; call = arrivals.poll()) watched.add(call);
        long nowNanos = clock.getAsLong();
        watched.removeIf(call -> call.isOver(nowNanos));
        // A long queue is swept less often, so that sweeping it does not add to the overload.
        return Math.clamp(REST_PER_SWEEP * (clock.getAsLong() - nowNanos), SWEEP_NANOS, LONGEST_REST_NANOS);
    }

    /** Nothing is left to answer the calls that remain, so their deadlines come now. */
    private synchronized void expireAll() {
        long endOfTimeNanos = clock.getAsLong() + Long.MAX_VALUE / 2;
        List<Watched> remaining = new ArrayList<>(watched);
        watched.clear();
        for (Watched call = arrivals.poll(); call != null; call = arrivals.poll()) remaining.add(call);
        remaining.forEach(call -> call.isOver(endOfTimeNanos));
    }

    @Override
    public void close() {
        loop.close();
        closed = true;
        expireAll();
    }
}
