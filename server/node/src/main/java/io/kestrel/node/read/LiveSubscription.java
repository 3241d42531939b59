package io.kestrel.node.read;

import io.kestrel.model.Delivery;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import io.kestrel.model.TimeRange;
import io.kestrel.node.api.Subscription;
import io.kestrel.node.work.Unavailable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The reader's side of a subscription: it reads pages from the index until it has caught up, and then waits in the hub. */
final class LiveSubscription implements Subscription {
    private static final long PROGRESS_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private final Subscriptions hub;
    private final Subscriber subscriber;
    private boolean caughtUp;

    /** Until the log has an append of its time. The hub knows no times, so it gets no shortcut until then. */
    private TimeRange awaited = TimeRange.ALWAYS;

    private @Nullable Shortcut shortcut;

    LiveSubscription(Subscriptions hub, Subscriber subscriber) {
        this.hub = hub;
        this.subscriber = subscriber;
    }

    @Override
    public void beginAt(long sinceMillis) {
        awaited = new TimeRange(sinceMillis, Long.MAX_VALUE);
    }

    @Override
    public void offerTo(Shortcut offered) {
        shortcut = offered;
        if (awaited.isAlways()) subscriber.shortcut = offered;
    }

    @Override
    public Delivery next(PageGate gate) {
        subscriber.takesBlocks = gate.takesBlocks();
        // Rounded to 17 ms, so that many idle subscriptions report together and share the waking of threads.
        long progressDueNanos = (System.nanoTime() + PROGRESS_NANOS) & -(1L << 24);
        while (true) {
            boolean nothingToRead = caughtUp && waitInHub(progressDueNanos);
            if (subscriber.shortcutFailure instanceof RuntimeException failure) throw failure;
            if (subscriber.closed) throw Unavailable.stopping();
            LogSnapshot snapshot = hub.snapshot();
            if (!nothingToRead && awaited.hasStart()) skipEarlierAppends(snapshot, gate);
            Position after = Position.of(subscriber.through);
            if (nothingToRead) return new Delivery(List.of(), after);

            Delivery next = snapshot.deliveryAfter(after, subscriber.query, gate, progressDueNanos);
            caughtUp = !snapshot.head().isAfter(next.through());
            subscriber.through = Math.max(subscriber.through, next.through().value());
            if (!next.events().isEmpty() || System.nanoTime() - progressDueNanos >= 0) return next;
        }
    }

    private void skipEarlierAppends(LogSnapshot snapshot, PageGate gate) {
        Selection rest = Selection.events(subscriber.query).after(Position.of(subscriber.through));
        Position start = snapshot.locate(rest.during(awaited), gate).after();
        subscriber.through = start.value();
        if (!snapshot.head().isAfter(start)) return;
        awaited = TimeRange.ALWAYS;
        subscriber.shortcut = shortcut;
    }

    /** Returns false if the hub has left something to this reader. */
    private boolean waitInHub(long dueNanos) {
        if (!hub.enter(subscriber)) return false;
        while (subscriber.waiter != null && !subscriber.closed && dueNanos - System.nanoTime() > 0)
            LockSupport.parkNanos(dueNanos - System.nanoTime());
        return hub.leave(subscriber);
    }

    @Override
    public void close() {
        subscriber.closed = true;
        hub.onClosed(this);
        LockSupport.unpark(subscriber.waiter);
    }
}
