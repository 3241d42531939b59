package io.kestrel.node.read;

import io.kestrel.index.IndexView;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.node.Snapshot;
import io.kestrel.node.Subscription;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.state.Readiness;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Loop;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Wakes the subscriptions that have something to read. A subscription is only a position in the index, so history and
 * live events are the same read and there is no seam between them. Those that wait cost one probe of the index each
 * round, not a scan.
 */
public final class Subscriptions implements AutoCloseable {
    private final Readiness readiness;
    private final AppliedLog applied;
    private final IndexedLog indexed;
    private final FairPool pool;
    private final Failures failures;
    private final long paceNanos;
    private final Set<LiveSubscription> open = ConcurrentHashMap.newKeySet();
    private final Loop loop;

    /** @param pace the least time between rounds. Under load it gathers events, so each delivery is worth its cost. */
    public Subscriptions(
            Readiness readiness,
            AppliedLog applied,
            IndexedLog indexed,
            FairPool pool,
            Failures failures,
            Duration pace,
            Consumer<Throwable> onFatal) {
        this.readiness = readiness;
        this.applied = applied;
        this.indexed = indexed;
        this.pool = pool;
        this.failures = failures;
        this.paceNanos = pace.toNanos();
        this.loop = new Loop("subscriptions", this::round, onFatal);
        indexed.onAdvance(() -> {
            // Waking a thread for each batch took a sixth of the time of an indexer that was catching up.
            if (!open.isEmpty()) loop.signal();
        });
        loop.start();
    }

    public Subscription open(Query query, Position after) {
        LiveSubscription subscription = new LiveSubscription(this, query, after.value());
        open.add(subscription);
        return subscription;
    }

    public int count() {
        return open.size();
    }

    Snapshot snapshot() {
        return new LogSnapshot(readiness.require(), applied, pool, failures);
    }

    void onWaiting() {
        loop.signal();
    }

    void onClosed(LiveSubscription subscription) {
        open.remove(subscription);
    }

    private long round() {
        IndexView view = indexed.current();
        if (view == null) return Loop.UNTIL_SIGNALLED;
        boolean probed = false;
        for (LiveSubscription subscription : open) probed |= subscription.probe(view);
        return probed ? Math.max(1, paceNanos) : Loop.UNTIL_SIGNALLED;
    }

    @Override
    public void close() {
        loop.close();
        open.forEach(LiveSubscription::close);
    }
}
