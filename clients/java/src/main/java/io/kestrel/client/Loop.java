package io.kestrel.client;

import io.kestrel.client.flow.Backstop;
import io.kestrel.client.flow.Deadlines;
import io.kestrel.client.flow.Task;
import io.kestrel.protocol.direct.RequestsMessage;
import io.netty.channel.Channel;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread, which owns all the state of the clients on it, their one timer and their one inbox. In each turn it reads its
 * sockets, runs its tasks, and then writes what those have asked for, in one message for each client.
 *
 * <p>Patience is counted in ticks and not by the clock. The thread looks at its sockets between any two ticks, so a pause
 * of this process is never mistaken for silence from a node.
 */
final class Loop implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(Loop.class);
    private static final int TICK_MILLIS = 10;
    private static final FastThreadLocal<Boolean> IS_LOOP = new FastThreadLocal<>();

    final SingleThreadEventLoop eventLoop;
    final Class<? extends Channel> socketType;

    /** In which each of its clients puts its next message together. */
    final RequestsMessage scratch = new RequestsMessage();

    final Deadlines deadlines = new Deadlines();

    private final Backstop backstop = new Backstop();

    /** What other threads have submitted. */
    private final Queue<Task> inbox = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean inboxIsDue = new AtomicBoolean();
    private final Runnable admitInbox = this::admitInbox;
    private final List<Exchange> unflushed = new ArrayList<>();
    private final Runnable flush = this::flush;
    private final Queue<Runnable> longTasks = new ArrayDeque<>();
    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private @Nullable Future<?> ticker;
    private long ticks;

    Loop(SingleThreadEventLoop eventLoop, Class<? extends Channel> socketType) {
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

    /** For a long task, on this thread. The sockets are read and written before each. */
    void inATurnOfItsOwn(Runnable task) {
        if (longTasks.isEmpty()) scheduleLongTask();
        longTasks.add(task);
    }

    /** Unlike a plain task, a scheduled one waits for the next turn. */
    private void scheduleLongTask() {
        eventLoop.schedule(this::runLongTask, 0, TimeUnit.NANOSECONDS);
    }

    private void runLongTask() {
        Runnable task = longTasks.remove();
        if (!longTasks.isEmpty()) scheduleLongTask();
        task.run();
    }

    /** Gives a new call or decision to its client, from any thread, and returns {@code answer}. */
    <T> CompletableFuture<T> submit(Task task, CompletableFuture<T> answer) {
        // A call from the loop must not pass those that other threads have made before it.
        if (eventLoop.inEventLoop() && inbox.isEmpty()) {
            task.owner.admit(task);
            return answer;
        }
        backstop.watch(task, answer);
        inbox.add(task);
        if (inboxIsDue.getAndSet(true) || later(admitInbox)) return answer;
        inboxIsDue.set(false);
        for (Task left = inbox.poll(); left != null; left = inbox.poll()) left.giveUp(Route.CLOSING);
        return answer;
    }

    /** All in one go. As tasks of the loop they would queue where no limit sees them, and ahead of its timer. */
    private void admitInbox() {
        inboxIsDue.set(false);
        for (int due = inbox.size(); due > 0; due--) {
            Task task = inbox.poll();
            if (task != null && !task.isDone()) task.owner.admit(task);
        }
    }

    void flushAfterThisTurn(Exchange exchange) {
        if (unflushed.isEmpty() && !eventLoop.isShutdown()) eventLoop.executeAfterEventLoopIteration(flush);
        unflushed.add(exchange);
    }

    private void flush() {
        for (int i = 0; i < unflushed.size(); i++) {
            try {
                unflushed.get(i).flush();
            } catch (RuntimeException | OutOfMemoryError failure) {
                // Letting it out would leave every client on this thread unflushed for ever.
                LOG.error("A client could not send its calls", failure);
            }
        }
        unflushed.clear();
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
            if (route.wantsTick()) guarded(() -> route.tick(nowNanos));
        }
        guarded(() -> deadlines.expire(nowNanos));
    }

    private static void guarded(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException bug) {
            // Letting it out would cancel the timer, and with it every deadline on this thread.
            LOG.error("A client's timer failed", bug);
        }
    }
}
