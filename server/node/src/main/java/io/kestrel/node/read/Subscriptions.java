package io.kestrel.node.read;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.LogSlice;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.BlockRange;
import io.kestrel.model.Delivery;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.api.Subscription;
import io.kestrel.node.read.QueryTrie.Vertex;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.state.Readiness;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The hub of the subscriptions that have caught up. In each round it goes once through the new batches, finds who they
 * match, and hands each its slice of them. Whatever it cannot do at once it leaves to the subscription's own reader,
 * which carries on from the index at the same position. So there is no seam, and a slow subscriber slows only itself.
 */
public final class Subscriptions implements AutoCloseable {
    /** A slice is encoded on an event loop, and as one message. */
    private static final int MOST_SLICE_BYTES = Math.min(HeapLimits.PAGE_BYTES, 768 << 10);
    /** For a reader that the hub has passed while it was sending. One that is further back reads another page. */
    private static final int MOST_EVENTS_GONE_BACK = 4096;

    /** A larger batch is not kept unpacked, so each subscriber's slice of it would unpack it again. */
    private static final int LARGE_BATCH_BYTES = 1 << 20;

    /** A round is put off so often at most, so a thread that is stuck slows other subscribers only a little. */
    private static final int MOST_PAUSES_FOR_A_THREAD = 5;

    private final Readiness readiness;
    private final AppliedLog applied;
    private final IndexedLog indexed;
    private final FairPool pool;
    private final Failures failures;
    private final long paceNanos;
    private final Map<Subscription, Subscriber> open = new ConcurrentHashMap<>();
    private final Queue<Subscriber> closed = new ConcurrentLinkedQueue<>();
    private final Loop loop;

    // Guarded by this.
    private final QueryTrie<Subscriber> trie = new QueryTrie<>();
    private final Set<Subscriber> ofWholeLog = new LinkedHashSet<>();
    /** Those that have taken a delivery in the latest round. */
    private final List<Subscription.Shortcut> taken = new ArrayList<>();

    private int waiting;
    private int pauses;
    private long rounds;
    private long lastRoundThrough;
    private long nextRoundAfter;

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
        var subscriber = new Subscriber(query, after.value());
        var subscription = new LiveSubscription(this, subscriber);
        open.put(subscription, subscriber);
        return subscription;
    }

    public int count() {
        return open.size();
    }

    LogSnapshot snapshot() {
        return new LogSnapshot(readiness.require(), applied, pool, failures);
    }

    /** Makes the calling thread the subscriber's waiter, unless it is too far behind. */
    boolean enter(Subscriber subscriber) {
        // An item at a time, so that a huge query does not hold up a round.
        while (subscriber.itemsInTrie < subscriber.items().size()) {
            synchronized (this) {
                if (subscriber.closed) return false;
                subscriber.ends.addAll(trie.add(subscriber.items().get(subscriber.itemsInTrie++), subscriber));
            }
        }
        long after = subscriber.through;
        synchronized (this) {
            if (subscriber.closed) return false;
            if (subscriber.wantsEverything) ofWholeLog.add(subscriber);
            if (waiting == 0) nextRoundAfter = after;
            if (after < nextRoundAfter) {
                if (lastRoundThrough - after > MOST_EVENTS_GONE_BACK || applied.recentBatchAt(after + 1) == null)
                    return false;
                nextRoundAfter = after;
            }
            waiting++;
            subscriber.enteredAfterRound = rounds;
            subscriber.waiter = Thread.currentThread();
        }
        if (after < indexed.head()) loop.signal();
        return true;
    }

    /** Returns whether it was still waiting. Either way it is its reader's again. */
    synchronized boolean leave(Subscriber subscriber) {
        if (subscriber.waiter == null) return false;
        subscriber.through = deliveredThrough(subscriber);
        subscriber.waiter = null;
        waiting--;
        return true;
    }

    /** Does not wait for a round, since an event loop may call it. */
    void onClosed(Subscription subscription) {
        if (open.remove(subscription) instanceof Subscriber subscriber) closed.add(subscriber);
        loop.signal();
    }

    private synchronized long round() {
        while (closed.poll() instanceof Subscriber gone) {
            gone.ends.forEach(end -> trie.remove(end, gone));
            ofWholeLog.remove(gone);
        }
        // A delivery would only queue behind the last, and cost as much again.
        if (pauses < MOST_PAUSES_FOR_A_THREAD && taken.stream().anyMatch(Subscription.Shortcut::awaitsItsThread)) {
            pauses++;
            return Math.max(1, paceNanos);
        }
        pauses = 0;
        taken.clear();
        if (waiting == 0 || !(indexed.current() instanceof IndexView view) || view.head() <= nextRoundAfter)
            return Loop.UNTIL_SIGNALLED;

        long head = view.head();
        List<Batch> batches = readiness.isReady() ? recentBatches(nextRoundAfter, head) : null;
        if (batches == null) open.values().forEach(this::wake);
        else deliver(batches, head);
        rounds++;
        lastRoundThrough = head;
        nextRoundAfter = head;
        return Math.max(1, paceNanos);
    }

    /** Null if some are no longer in memory. */
    private @Nullable List<Batch> recentBatches(long after, long through) {
        List<Batch> batches = new ArrayList<>();
        for (long next = after + 1; next <= through; next = batches.getLast().lastPosition() + 1) {
            if (!(applied.recentBatchAt(next) instanceof Batch batch)) return null;
            batches.add(batch);
        }
        return batches;
    }

    private void deliver(List<Batch> batches, long head) {
        boolean large = batches.stream().anyMatch(batch -> batch.plainBytes() > LARGE_BATCH_BYTES);
        for (Subscriber subscriber : ofWholeLog) {
            if (subscriber.waiter != null && (large || !tookEverything(subscriber, batches, head))) wake(subscriber);
        }
        for (Subscriber subscriber : match(batches)) {
            if (large || !tookMatches(subscriber, batches, head)) wake(subscriber);
            subscriber.reached.clear();
        }
        taken.forEach(Subscription.Shortcut::flush);
    }

    private List<Subscriber> match(List<Batch> batches) {
        List<Vertex<Subscriber>> ends = trie.match(batches);
        if (trie.gaveUp())
            open.values().stream().filter(Subscriber::hasItemWithSeveralTags).forEach(this::wake);

        List<Subscriber> matched = new ArrayList<>();
        for (Vertex<Subscriber> end : ends) {
            for (Subscriber subscriber : end.owners()) {
                if (subscriber.waiter == null) continue;
                if (subscriber.reached.isEmpty()) matched.add(subscriber);
                subscriber.reached.add(end);
            }
        }
        return matched;
    }

    private boolean tookEverything(Subscriber subscriber, List<Batch> batches, long head) {
        long after = deliveredThrough(subscriber);
        if (after >= head) return true;
        if (subscriber.takesBlocks) {
            BlockRange blocks = BlockRange.gather(applied::recentBatchAt, after, head, MOST_SLICE_BYTES, 0);
            if (blocks.size() == head - after) return took(subscriber, blocks, head);
        }
        return took(
                subscriber,
                new LogSlice(batches, LongStream.rangeClosed(after + 1, head).toArray()),
                head);
    }

    private boolean tookMatches(Subscriber subscriber, List<Batch> batches, long head) {
        long matches = 0;
        for (Vertex<Subscriber> end : subscriber.reached) {
            if (end.lostMatches()) return false;
            matches += end.matchCount();
        }
        // Many items that match the same events are their sender's to merge.
        if (matches > 4 * (head - nextRoundAfter)) return false;

        long[] positions = union(subscriber.reached, deliveredThrough(subscriber));
        return positions.length == 0 || took(subscriber, new LogSlice(batches, positions), head);
    }

    /** Returns whether every match through the head has been sent. If not, none has. */
    private boolean took(Subscriber subscriber, PackedEvents matches, long head) {
        if (!(subscriber.shortcut instanceof Subscription.Shortcut shortcut) || matches.sizeBytes() > MOST_SLICE_BYTES)
            return false;
        try {
            return shortcut.offer(new Delivery(matches, Position.of(head))) && taken.add(shortcut);
        } catch (RuntimeException failure) {
            subscriber.shortcutFailure = failure;
            return false;
        }
    }

    private static long[] union(List<Vertex<Subscriber>> ends, long after) {
        if (ends.size() == 1) return ends.getFirst().matchesAfter(after);
        long[] all = ends.stream()
                .flatMapToLong(end -> Arrays.stream(end.matchesAfter(after)))
                .toArray();
        Arrays.sort(all);
        int size = 0;
        for (long position : all) {
            if (size == 0 || all[size - 1] != position) all[size++] = position;
        }
        return Arrays.copyOf(all, size);
    }

    /** Of one that is waiting. Each whole round that it has sat through gave it all of its matches. */
    private long deliveredThrough(Subscriber subscriber) {
        return rounds > subscriber.enteredAfterRound
                ? Math.max(subscriber.through, lastRoundThrough)
                : subscriber.through;
    }

    private void wake(Subscriber subscriber) {
        Thread waiter = subscriber.waiter;
        if (leave(subscriber)) LockSupport.unpark(waiter);
    }

    @Override
    public void close() {
        loop.close();
        open.keySet().forEach(Subscription::close);
    }
}
