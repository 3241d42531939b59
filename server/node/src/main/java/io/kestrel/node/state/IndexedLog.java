package io.kestrel.node.state;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.Unavailable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The newest view of the index, which is the head that this node reads as of, and those who wait for a newer one. */
public final class IndexedLog {
    private record Waiter(long position, long timestampMillis, CompletableFuture<IndexView> reached) {}

    /** One value, so that whoever has seen a view is never told an earlier head. */
    private record Shown(@Nullable IndexView view, ChainHead head) {}

    private final Deadlines deadlines;
    private final Executor waking;
    private final PriorityQueue<Waiter> waiters =
            new PriorityQueue<>(Comparator.comparingLong(Waiter::position).thenComparingLong(Waiter::timestampMillis));
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final AtomicInteger generation = new AtomicInteger();
    private final AtomicInteger replacements = new AtomicInteger();
    private int tidyAtSize;
    private volatile Shown shown = new Shown(null, new ChainHead(0, ChainHash.ZERO, Long.MIN_VALUE));

    /** @param waking runs what the waiters do next */
    public IndexedLog(Deadlines deadlines, Executor waking) {
        this.waking = waking;
        this.deadlines = deadlines;
    }

    /** {@code listener} runs on the indexer's thread, so it may only signal. */
    public void onAdvance(Runnable listener) {
        listeners.add(listener);
    }

    /** Never decreases, not even while the index is rebuilt. */
    public long head() {
        return shown.head.position();
    }

    public ChainHead end() {
        return shown.head;
    }

    /** Null while the index is being opened or rebuilt. */
    public @Nullable IndexView current() {
        return shown.view;
    }

    public IndexView view() {
        IndexView current = shown.view;
        if (current == null) throw Unavailable.notReady();
        return current;
    }

    /** It also gives up once the caller has gone, since the position may never come and the deadline may be an hour away. */
    public CompletableFuture<IndexView> reach(long position, Caller caller) {
        CompletableFuture<IndexView> reached = reach(position, caller.deadlineNanos());
        if (reached.isDone()) return reached;
        deadlines.watch(_ -> {
            if (caller.charge().isAbandoned()) reached.completeExceptionally(Unavailable.behind(position));
            return reached.isDone();
        });
        return reached;
    }

    public CompletableFuture<IndexView> reach(long position, long deadlineNanos) {
        return reach(position, Long.MIN_VALUE, deadlineNanos);
    }

    /** Waits also for the closed keys and rule changes that follow the position. See {@link ChainHead#isBefore}. */
    public CompletableFuture<IndexView> reach(long position, long timestampMillis, long deadlineNanos) {
        if (shown.view instanceof IndexView current && !current.end().chain().isBefore(position, timestampMillis))
            return CompletableFuture.completedFuture(current);

        CompletableFuture<IndexView> reached = new CompletableFuture<>();
        synchronized (waiters) {
            if (shown.view instanceof IndexView current
                    && !current.end().chain().isBefore(position, timestampMillis))
                return CompletableFuture.completedFuture(current);
            waiters.add(new Waiter(position, timestampMillis, reached));
            if (waiters.size() > tidyAtSize) {
                // Someone who asked for a position that never comes must not stay for ever.
                waiters.removeIf(waiter -> waiter.reached().isDone());
                tidyAtSize = 2 * waiters.size() + 1024;
            }
        }
        return deadlines.limit(reached, deadlineNanos, () -> Unavailable.behind(position));
    }

    /** Ignores a view behind one shown before, as they are during a rebuild. */
    public void publish(IndexView newest) {
        ChainHead chain = newest.end().chain();
        if (chain.isBefore(shown.head)) return;
        List<Waiter> reached = new ArrayList<>();
        synchronized (waiters) {
            shown = new Shown(newest, chain);
            while (waiters.peek() instanceof Waiter first && !chain.isBefore(first.position(), first.timestampMillis()))
                reached.add(waiters.remove());
        }
        listeners.forEach(Runnable::run);
        // Not on the indexer's thread: the further it lags the more readers wait, and serving them would keep it
        // behind.
        if (!reached.isEmpty())
            waking.execute(() -> reached.forEach(waiter -> waiter.reached().complete(newest)));
    }

    /** Changes whenever the index is closed. What was counted in the old one may be why. */
    public int generation() {
        return generation.get();
    }

    /** Like {@link #generation}, except that it stays the same when the index is closed for an audit. */
    public int replacements() {
        return replacements.get();
    }

    /** Those who wait would do better on another node. */
    public void refuseWaiters(UnavailableException why) {
        List<Waiter> refused;
        synchronized (waiters) {
            refused = List.copyOf(waiters);
            waiters.clear();
        }
        if (!refused.isEmpty())
            waking.execute(() -> refused.forEach(waiter -> waiter.reached().completeExceptionally(why)));
    }

    void withdraw() {
        withdrawForAudit();
        replacements.incrementAndGet();
    }

    public void withdrawForAudit() {
        synchronized (waiters) {
            shown = new Shown(null, shown.head);
        }
        generation.incrementAndGet();
    }
}
