package io.kestrel.client;

import io.kestrel.protocol.direct.RequestsMessage;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread, which owns all the state of the clients on it, and their one timer.
 *
 * <p>Patience is counted in ticks and not by the clock. The thread looks at its sockets between any two ticks, so a pause
 * of this process is never mistaken for silence from a node.
 */
final class Loop implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(Loop.class);
    private static final int TICK_MILLIS = 10;
    private static final FastThreadLocal<Boolean> IS_LOOP = new FastThreadLocal<>();

    final EventLoop eventLoop;
    final Class<? extends Channel> socketType;

    /** In which each of its clients puts its next message together. */
    final RequestsMessage scratch = new RequestsMessage();

    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private @Nullable Future<?> ticker;
    private long ticks;

    Loop(EventLoop eventLoop, Class<? extends Channel> socketType) {
        this.eventLoop = eventLoop;
        this.socketType = socketType;
    }

    static int ticksIn(int millis) {
        return millis / TICK_MILLIS;
    }

    /** A blocking call asks this before it does anything, so that one which throws here has had no effect. */
    static void requireMayBlock() {
        if (IS_LOOP.isSet())
            throw new IllegalStateException(
                    "a blocking call would stall the client's own thread; use async() in callbacks");
    }

    /** Makes a call on behalf of a blocking one, waits for its answer, and throws what it failed with. */
    static <T> T await(Supplier<CompletableFuture<T>> call) {
        requireMayBlock();
        try {
            return call.get().join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof RuntimeException cause) throw cause;
            if (e.getCause() instanceof Error cause) throw cause;
            throw e;
        }
    }

    long ticks() {
        return ticks;
    }

    @Override
    public void execute(Runnable task) {
        eventLoop.execute(task);
    }

    /** Runs the task after whatever the thread is doing now. Returns false if the runtime is closed. */
    boolean later(Runnable task) {
        try {
            eventLoop.execute(task);
            return true;
        } catch (RejectedExecutionException closed) {
            return false;
        }
    }

    void add(Route route) {
        IS_LOOP.set(true);
        routes.add(route);
        if (ticker == null)
            ticker = eventLoop.scheduleWithFixedDelay(this::tick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    void remove(Route route) {
        routes.remove(route);
        if (routes.isEmpty() && ticker != null) {
            ticker.cancel(false);
            ticker = null;
        }
    }

    void closeRoutes() {
        later(() -> routes.forEach(Route::close));
    }

    private void tick() {
        ticks++;
        long nowNanos = System.nanoTime();
        for (Route route : routes) {
            try {
                route.tick(nowNanos);
            } catch (RuntimeException bug) {
                // Letting it out would cancel the timer, and with it every deadline on this thread.
                LOG.error("A client's timer failed", bug);
            }
        }
    }
}
