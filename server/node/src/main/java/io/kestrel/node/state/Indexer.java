package io.kestrel.node.state;

import io.kestrel.index.EventIndex;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.SyncedLog;
import io.kestrel.index.rocks.CheckedMark;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.Member;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds the applied log to the index. Keeping up, replaying after a restart and rebuilding from nothing are all this
 * one loop, starting from wherever the index ends. Commits never wait for it, so a slow index costs only time.
 */
public final class Indexer implements IndexAudits, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Indexer.class);
    private static final long AWAIT_REPAIR_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long AWAIT_ROOM_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long AWAIT_REPLAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long AWAIT_FLUSH_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private record Replacement(Path copy, ChainHead head, CompletableFuture<Boolean> done) {}

    private final Path folder;
    private final IndexOptions options;
    private final ChainHead origin;
    private final AppliedLog applied;
    private final IndexedLog indexed;
    private final BooleanSupplier confirmed;
    private final DoubleSupplier flushPhase;
    private final Failures failures;

    private final Consumer<Throwable> onFatal;
    private final Loop loop;
    private final ExecutorService reader = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("kestrel-indexer-reader").daemon().factory());
    private final AtomicReference<@Nullable String> rebuildReason = new AtomicReference<>();
    private final AtomicReference<@Nullable Replacement> replacement = new AtomicReference<>();
    private final AtomicLong rebuilds = new AtomicLong();
    private volatile @Nullable EventIndex index;
    private volatile boolean held;
    private volatile boolean awaitsCopy;
    private volatile @Nullable FirstAudit audit;
    private volatile boolean awaitsRoom;
    private volatile boolean isDisputed;

    /** Set from a dispute until the disk has it. */
    private volatile @Nullable CompletableFuture<Boolean> newDispute;

    /** Null until the index has been found to end on a batch of this log. */
    private @Nullable BatchPrefetcher feed;
    /** Whether the index has taken only some slices of the feed's last batch. */
    private boolean withinBatch;

    public Indexer(
            Path folder,
            IndexOptions options,
            ChainHead origin,
            AppliedLog applied,
            IndexedLog indexed,
            BooleanSupplier confirmed,
            DoubleSupplier flushPhase,
            Failures failures,
            Consumer<Throwable> onFatal) {
        this.folder = folder;
        this.options = options;
        this.origin = origin;
        this.applied = applied;
        this.indexed = indexed;
        this.confirmed = confirmed;
        this.flushPhase = flushPhase;
        this.failures = failures;

        this.onFatal = onFatal;
        this.loop = Loop.urgent("indexer", this::turn, onFatal);
    }

    /** The voters take even turns to flush. Any other node goes by its name. */
    public static double flushPhase(String node, List<Member> voters) {
        int rank = voters.stream().map(Member::id).sorted().toList().indexOf(node);
        return rank >= 0 ? (double) rank / voters.size() : new SplittableRandom(node.hashCode()).nextDouble();
    }

    public void start() {
        loop.start();
    }

    public void onApplied() {
        loop.signal();
    }

    /** Throws the index away and makes it again from the log. The node is not ready meanwhile. */
    public void rebuild(String reason) {
        rebuildReason.compareAndSet(null, reason);
        loop.signal();
    }

    @Override
    public synchronized CompletableFuture<Boolean> dispute() {
        CompletableFuture<Boolean> noted = Objects.requireNonNullElseGet(newDispute, CompletableFuture::new);
        newDispute = noted;
        indexed.withdrawForAudit();
        loop.wake();
        return noted;
    }

    @Override
    public boolean isDisputed() {
        return newDispute != null || isDisputed;
    }

    /** For an operator. Null unless the index's last attempt to write has failed. */
    public @Nullable String writeFailure() {
        IOException cause = index instanceof EventIndex open ? open.flusher().lastFailure() : null;
        if (awaitsRoom || (cause != null && Disk.isFull(cause)))
            return "the disk of " + folder + " is full; free some space, and it carries on by itself.";
        return cause == null ? null : "it cannot write in " + folder + ": " + cause.getMessage();
    }

    /** Stops feeding the index, or goes on. Whatever is safe with a lagging index is safe with this. */
    public void hold(boolean hold) {
        held = hold;
        loop.signal();
    }

    /** While another node's index is on its way, adding to this one would only take cores from that. */
    public void awaitCopy(boolean await) {
        if (awaitsCopy == await) return;
        awaitsCopy = await;
        loop.signal();
    }

    /**
     * Moves a verified copy into the index's place, unless the index has come as far by itself and is not disputed. Completes with
     * whether it did.
     *
     * @param head where the copy ends, which the applied log on this disk must have reached
     */
    public CompletableFuture<Boolean> replaceWith(Path copy, ChainHead head) {
        var done = new CompletableFuture<Boolean>();
        replacement.set(new Replacement(copy, head, done));
        loop.signal();
        return done;
    }

    /** Null until it has been opened. */
    public @Nullable EventIndex index() {
        return index;
    }

    /** The last position in the index, even while that is too far back to answer from. */
    public long reached() {
        return index instanceof EventIndex open ? open.head().position() : 0;
    }

    @Override
    public boolean isAuditing() {
        return audit != null;
    }

    /** How far that audit has come, or 0 if there is none. */
    public long auditedBytes() {
        return audit instanceof FirstAudit begun ? begun.bytesRead() : 0;
    }

    /** For an operator, such as "40% of the log". Null if there is no such audit. */
    public @Nullable String auditProgress() {
        return audit instanceof FirstAudit begun ? begun.progress() : null;
    }

    public long rebuilds() {
        return rebuilds.get();
    }

    private long turn() {
        try {
            if (newDispute instanceof CompletableFuture<Boolean> noted) closeForAudit(noted);
            if (rebuildReason.get() instanceof String reason) discard(reason);
            if (replacement.getAndSet(null) instanceof Replacement next) replace(next);
            return held || awaitsCopy ? Loop.UNTIL_SIGNALLED : follow(open());
        } catch (DamagedIndexException damage) {
            rebuild(String.valueOf(damage.getMessage()));
            return AWAIT_REPAIR_NANOS;
        } catch (DamagedLogException damage) {
            failures.explain(damage);
            return AWAIT_REPAIR_NANOS;
        } catch (UncheckedIOException failure) {
            if (index != null || !Disk.isFull(Objects.requireNonNull(failure.getCause()))) throw failure;
            if (!awaitsRoom) LOG.warn("The disk is full. The index in {} is made once there is room.", folder);
            awaitsRoom = true;
            return AWAIT_ROOM_NANOS;
        }
    }

    private EventIndex open() {
        EventIndex open = index;
        if (open == null) {
            open = EventIndex.open(folder, options, SyncedLog.endingAt(applied::durableHead), origin);
            open.staggerBy(flushPhase);
            open.failure().thenAccept(onFatal);
            isDisputed = !open.isChecked() && CheckedMark.isDisputedIn(folder);
            index = open;
            awaitsRoom = false;
        }
        return open;
    }

    private long follow(EventIndex open) {
        if (feed == null) {
            if (audit instanceof FirstAudit begun) return goOnWith(begun, open);
            ChainHead end = open.furthestHead();
            // Once the node is confirmed it has applied all that its index could rightly hold.
            boolean caughtUp = confirmed.getAsBoolean();
            boolean ahead = applied.head().isBefore(end);
            if (ahead && !caughtUp) return AWAIT_REPLAY_NANOS;
            if (!end.equals(origin) && !LargeEntryLock.holding(() -> applied.holds(end))) {
                rebuild("it was built from another log, which differs at or before position " + end.position());
                return Loop.AGAIN;
            }
            if (!open.isChecked()) return beginAudit(open);
            beginFeeding(open);
        }
        if (open.damage() instanceof DamagedIndexException damage) throw damage;
        // Waiting here and not inside add keeps this loop able to stop or to rebuild.
        if (!open.hasRoom()) return AWAIT_FLUSH_NANOS;
        BatchPrefetcher batches = Objects.requireNonNull(feed);
        return LargeEntryLock.holding(() -> addNext(open, batches));
    }

    private void beginFeeding(EventIndex open) {
        var batches = new AppliedBatches(applied, open.head());
        // What is read ahead would be held out of turn.
        feed = new BatchPrefetcher(batches::next, () -> !LargeEntryLock.IS_NEEDED && batches.isFarBehind(), reader);
        isDisputed = false;
        publish(open);
    }

    private synchronized void publish(EventIndex open) {
        if (newDispute == null) indexed.publish(open.view());
    }

    private void closeForAudit(CompletableFuture<Boolean> noted) {
        if (!isDisputed) {
            try {
                CheckedMark.disputeIn(folder);
            } finally {
                closeIndex();
            }
            isDisputed = true;
        }
        synchronized (this) {
            newDispute = null;
        }
        noted.complete(true);
    }

    private long beginAudit(EventIndex open) {
        // The audit passes over a filter that is not in memory.
        if (open.damage() == null && open.keyFilter().isLoading()) return AWAIT_REPLAY_NANOS;
        LOG.info(
                "The index in {} {}. It is audited before it answers.",
                folder,
                isDisputed ? "has differed from another voter's" : "has not been checked, as after an upgrade");
        return unlessShort(
                () -> audit = new FirstAudit(open, applied, origin, isDisputed, FirstAudit.Pace.ofThisProcess()));
    }

    private long goOnWith(FirstAudit begun, EventIndex open) {
        return unlessShort(() -> {
            if (!begun.step()) return;
            endAudit();
            beginFeeding(open);
        });
    }

    /** After a shortage, of open files for one, the audit goes back to its saved place. */
    private long unlessShort(Runnable auditing) {
        try {
            auditing.run();
            return Loop.AGAIN;
        } catch (UncheckedIOException failure) {
            if (Disk.hasFailed(failure)) throw failure;
            LOG.warn("Cannot audit the index in {}, and will try again: {}", folder, failure.getMessage());
            endAudit();
            return AWAIT_ROOM_NANOS;
        }
    }

    private void endAudit() {
        if (audit instanceof FirstAudit begun) begun.close();
        audit = null;
    }

    /** A large batch is not kept while its slices are flushed, which may take long. It is read again. */
    private long addNext(EventIndex open, BatchPrefetcher batches) {
        Batch batch = withinBatch ? applied.batchAt(open.head().position() + 1) : batches.next();
        if (batch == null) return Loop.UNTIL_SIGNALLED;
        do withinBatch = !open.addSlice(batch);
        while (withinBatch && open.hasRoom());
        if (!withinBatch) publish(open);
        return Loop.AGAIN;
    }

    private void discard(String reason) {
        LOG.warn("Rebuilding the index from the log, because {}. This node serves nothing until that is done.", reason);
        indexed.withdraw();
        closeIndex();
        EventIndex.setAside(folder);
        rebuilds.incrementAndGet();
        rebuildReason.set(null);
    }

    private void replace(Replacement next) {
        boolean gains =
                isDisputed || !(index instanceof EventIndex open) || open.head().isBefore(next.head);
        try {
            if (!gains) return;
            indexed.withdraw();
            closeIndex();
            if (isDisputed) {
                LOG.warn("The disputed index is set aside, since a copy has passed its check first.");
                EventIndex.setAside(folder);
                rebuilds.incrementAndGet();
            }
            EventIndex.replace(folder, next.copy);
            isDisputed = false;
            LOG.info("The copied index is in use. It reaches position {}.", next.head.position());
            next.done.complete(true);
        } finally {
            next.done.complete(false);
        }
    }

    private void closeIndex() {
        endAudit();
        if (index instanceof EventIndex open) open.close();
        index = null;
        feed = null;
        withinBatch = false;
    }

    @Override
    public void close() {
        loop.close();
        endAudit();
        reader.shutdown();
        indexed.withdraw();
        if (index instanceof EventIndex open) open.close();
    }
}
