package io.kestrel.gateway.grpc;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.TagSummary;
import io.kestrel.node.api.IndexAccess;
import io.kestrel.protocol.direct.TagRead;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TagReads} that wait on one event loop. However many they are, the loop is signalled once for each new view of the index
 * and once for each ReadIndex round, and then goes through them all. Only that loop touches it.
 */
final class ReadQueue {
    /** Keeps a pass short. */
    private static final int MOST_WAITERS = 1024;
    /** How late it may notice a timeout. */
    private static final long SWEEP_MILLIS = 10;

    private static final FastThreadLocal<ReadQueue> OF_THIS_LOOP = new FastThreadLocal<>();

    // For the one read that the loop is working on.
    final TagRead read = new TagRead();
    final TagSummary summary = new TagSummary();

    private final EventExecutor loop;
    private final Queue<TagReads.Waiter> waiters = new ArrayDeque<>();
    private final Runnable pass = this::pass;
    private final Runnable onNewView = this::onNewView;
    private final Runnable signalNewView = this::signalNewView;

    /** The index that will signal its next view. */
    private @Nullable IndexAccess watchedIndex;
    /** The newest of the rounds that will signal their end. */
    private @Nullable CompletableFuture<?> watchedGoal;

    private boolean sweepScheduled;

    private ReadQueue(EventExecutor loop) {
        this.loop = loop;
    }

    /** To be called on the loop. */
    static ReadQueue of(EventExecutor loop) {
        if (!OF_THIS_LOOP.isSet()) OF_THIS_LOOP.set(new ReadQueue(loop));
        return OF_THIS_LOOP.get();
    }

    boolean isFull() {
        return waiters.size() >= MOST_WAITERS;
    }

    @SuppressWarnings("ReferenceEquality")
    void add(TagReads.Waiter waiter) {
        waiters.add(waiter);
        if (waiter.goal instanceof CompletableFuture<?> goal && goal != watchedGoal) {
            watchedGoal = goal;
            goal.whenComplete((_, _) -> signal(pass));
        }
        watch(waiter);
        scheduleSweep();
    }

    @SuppressWarnings("ReferenceEquality")
    private void pass() {
        long nowNanos = System.nanoTime();
        IndexAccess index = null;
        IndexView view = null;
        for (int left = waiters.size(); left > 0; left--) {
            TagReads.Waiter waiter = waiters.remove();
            if (waiter.index != index) {
                index = waiter.index;
                view = index.view();
            }
            if (waiter.mustWait(view, nowNanos)) {
                waiters.add(waiter);
                if (watch(waiter)) view = index.view();
            } else {
                waiter.finish(view);
            }
        }
    }

    /** Returns true if its index was not being watched. A view that was taken before then may have been replaced with no signal. */
    @SuppressWarnings("ReferenceEquality")
    private boolean watch(TagReads.Waiter waiter) {
        if (waiter.index == watchedIndex || (waiter.goal != null && !waiter.goal.isDone())) return false;
        watchedIndex = waiter.index;
        waiter.index.onNextView(signalNewView);
        if (!waiter.mustWait(waiter.index.view(), System.nanoTime())) signal(pass);
        return true;
    }

    private void signalNewView() {
        signal(onNewView);
    }

    private void onNewView() {
        watchedIndex = null;
        pass();
    }

    private void scheduleSweep() {
        if (sweepScheduled || waiters.isEmpty()) return;
        sweepScheduled = true;
        loop.schedule(this::sweep, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void sweep() {
        sweepScheduled = false;
        pass();
        scheduleSweep();
    }

    /** From any thread. */
    private void signal(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException stopped) {
            // The gateway has closed, and its connections with it.
        }
    }
}
