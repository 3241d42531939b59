package io.kestrel.node.read;

import io.kestrel.index.api.IndexView;
import io.kestrel.model.Matches;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.node.api.Subscription;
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
import org.jspecify.annotations.Nullable;

/**
 * Wakes the subscriptions that have something to read, or delivers it if it is little. A subscription is only a position in the index, so history and
 * live events are the same read and there is no seam between them. Those that wait cost one probe of the index each
 * round, not a scan.
 */
public final class Subscriptions implements AutoCloseable {
    private static final int MOST_EVENTS_OFFERED = 24;

    /** After this much of a round the readers are woken instead, so that the work spreads over more cores. */
    private static final long DELIVERING_NANOS = 2_000_000;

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

    LogSnapshot snapshot() {
        return new LogSnapshot(readiness.require(), applied, pool, failures);
    }

    /** All matches after {@code after}, or null unless they are few and in memory. */
    @Nullable
    Matches recentMatches(IndexView view, Query query, long after, int mostBytes) {
        if (!readiness.isReady() || after < view.memoryStart() || applied.recentBatchAt(after + 1) == null) return null;
        long[] positions = view.find(query, after, view.head(), false, MOST_EVENTS_OFFERED + 1);
        if (positions.length > MOST_EVENTS_OFFERED) return null;
        Matches page = new PageReader(view, applied, mostBytes).page(positions, false);
        return page.truncated() || ((PackedEvents) page.events()).sizeBytes() > mostBytes ? null : page;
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
        long busyAtNanos = System.nanoTime() + DELIVERING_NANOS;
        for (LiveSubscription subscription : open)
            probed |= subscription.probe(view, System.nanoTime() - busyAtNanos < 0);
        return probed ? Math.max(1, paceNanos) : Loop.UNTIL_SIGNALLED;
    }

    @Override
    public void close() {
        loop.close();
        open.forEach(LiveSubscription::close);
    }
}
