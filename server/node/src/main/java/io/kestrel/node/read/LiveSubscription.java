package io.kestrel.node.read;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.model.Delivery;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.node.api.Subscription;
import io.kestrel.node.work.Unavailable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

final class LiveSubscription implements Subscription {
    private static final long PROGRESS_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A wider query is probed by its own reader, so that it cannot slow the round for everyone else. */
    private static final int MOST_ITEMS_PROBED = 16;

    private static final long PROBE_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    private static final int MOST_BYTES_OFFERED = 8 << 10;

    private final Subscriptions hub;
    private final Query query;

    /** Every match through here has been delivered. The hub moves it over stretches in which nothing matches. */
    private final AtomicLong through;

    private volatile @Nullable Thread waiter;
    private volatile boolean closed;
    private volatile @Nullable Predicate<Delivery> shortcut;
    private volatile @Nullable RuntimeException shortcutFailure;
    private boolean caughtUp;

    LiveSubscription(Subscriptions hub, Query query, long after) {
        this.hub = hub;
        this.query = query;
        this.through = new AtomicLong(after);
    }

    @Override
    public void offerTo(Predicate<Delivery> newShortcut) {
        shortcut = newShortcut;
    }

    @Override
    public Delivery next(PageGate gate) {
        long progressDueNanos = System.nanoTime() + PROGRESS_NANOS;
        while (true) {
            if (caughtUp) awaitMatch(progressDueNanos);
            if (shortcutFailure instanceof RuntimeException failure) throw failure;
            if (closed) throw Unavailable.stopping();

            Position after = Position.of(through.get());
            LogSnapshot snapshot = hub.snapshot();
            Delivery next = snapshot.deliveryAfter(after, query, gate, progressDueNanos);
            caughtUp = !snapshot.head().isAfter(next.through());
            through.accumulateAndGet(next.through().value(), Math::max);
            if (!next.events().isEmpty() || System.nanoTime() - progressDueNanos >= 0) return next;
        }
    }

    private void awaitMatch(long dueNanos) {
        waiter = Thread.currentThread();
        hub.onWaiting();
        while (waiter != null && !closed && dueNanos - System.nanoTime() > 0)
            LockSupport.parkNanos(dueNanos - System.nanoTime());
        // The hub may be in the middle of a delivery.
        synchronized (this) {
            waiter = null;
        }
    }

    /**
     * Runs on the hub's thread, and keeps to what is in memory. Returns whether there was anything new to look at.
     *
     * @param hasTime whether the hub can spare the time to deliver it
     */
    synchronized boolean probe(IndexView view, boolean hasTime) {
        Thread waiting = waiter;
        long after = through.get();
        if (waiting == null || after >= view.head()) return false;
        if (!mayMatch(view, after) || (hasTime && tookShortcut(view, after))) {
            through.compareAndSet(after, view.head());
        } else {
            waiter = null;
            LockSupport.unpark(waiting);
        }
        return true;
    }

    /** Returns whether every match through the view's head has been sent. If not, none has. */
    private boolean tookShortcut(IndexView view, long after) {
        Predicate<Delivery> sink = shortcut;
        if (sink == null || query.items().size() > MOST_ITEMS_PROBED) return false;
        Matches page;
        try {
            page = TimeLimit.until(
                    System.nanoTime() + PROBE_NANOS, () -> hub.recentMatches(view, query, after, MOST_BYTES_OFFERED));
        } catch (RuntimeException _) {
            return false;
        }
        try {
            return page != null && sink.test(new Delivery(page.events(), Position.of(view.head())));
        } catch (RuntimeException failure) {
            shortcutFailure = failure;
            return false;
        }
    }

    private boolean mayMatch(IndexView view, long after) {
        if (after < view.memoryStart() || query.items().size() > MOST_ITEMS_PROBED) return true;
        try {
            return TimeLimit.until(
                    System.nanoTime() + PROBE_NANOS, () -> view.find(query, after, view.head(), false, 1).length > 0);
        } catch (RuntimeException _) {
            // The reader will meet the same trouble, and it has someone to tell.
            return true;
        }
    }

    @Override
    public void close() {
        closed = true;
        hub.onClosed(this);
        LockSupport.unpark(waiter);
    }
}
