package io.kestrel.index.memtable;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexClosedException;
import io.kestrel.index.api.IndexHead;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.IndexCheckpoint.BegunBatch;
import io.kestrel.index.encoding.Parity;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.DoubleSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The memtables in memory, through their life: written, frozen, flushed, kept a while for speed, dropped. The writer and the
 * flusher take the lock. Readers take none: they read {@link #head()}, and then {@link #layers()}.
 */
public final class MemtableList {
    private static final int MAX_UNFLUSHED_MEMTABLES = 4;
    /** Bounds the probes of a question when memtables are small, as they are when age freezes them. */
    private static final int MAX_MEMTABLES = 12;

    /** Every answer rests on a few positions, so they are checked as the postings are. */
    private record Summed<T>(T value, long checksum) {
        static Summed<IndexHead> of(IndexHead end) {
            return new Summed<>(end, end.checksum());
        }

        static Summed<Layers> of(Layers layers) {
            return new Summed<>(layers, layers.checksum());
        }

        T checked(ToLongFunction<T> sum) {
            if (sum.applyAsLong(value) != checksum) throw Parity.flipped();
            return value;
        }
    }

    private final IndexOptions options;
    private final TypeCodes typeCodes;
    private final Runnable requireSound;
    private final BatchNames names;
    private final MemtableSwap swap;
    private final RecentRuleChanges ruleChanges = new RecentRuleChanges();

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final Deque<ImmutableMemtable> unflushed = new ArrayDeque<>();

    private Memtable active;
    private ChainHead activeAfter;
    private boolean activeChangesRules;

    private volatile Summed<IndexHead> end;
    private volatile @Nullable BegunBatch begun;
    private volatile IndexCheckpoint flushedCheckpoint;
    private volatile int toFlush;
    private volatile Summed<Layers> layers;
    private volatile double activeFull;
    private volatile DoubleSupplier phase = () -> MemtableSwap.NO_PHASE;
    private volatile boolean closed;

    public MemtableList(
            IndexOptions options,
            IndexCheckpoint checkpoint,
            IndexHead flushed,
            TypeCodes typeCodes,
            Runnable requireSound) {
        this.options = options;
        this.typeCodes = typeCodes;
        this.names = new BatchNames(typeCodes, true);
        this.swap = new MemtableSwap(options);
        this.requireSound = requireSound;
        this.end = Summed.of(flushed);
        this.activeAfter = flushed.chain();
        this.begun = checkpoint.begun();
        this.flushedCheckpoint = checkpoint;
        this.active = new Memtable(checkpoint.through());
        this.layers = Summed.of(new Layers(List.of(active), checkpoint.through()));
    }

    /** Has the next flush write the rules, changed or not. Call it before the first batch. */
    public void storeRulesAgain() {
        activeChangesRules = true;
    }

    /** See {@link Stagger}. Only the flusher asks it, and outside the lock. */
    public void staggerBy(DoubleSupplier ownPhase) {
        phase = ownPhase;
    }

    public ChainHead head() {
        return end.value.chain();
    }

    public IndexHead end() {
        return end.checked(IndexHead::checksum);
    }

    /** Where the files end. */
    public IndexCheckpoint flushedCheckpoint() {
        return flushedCheckpoint;
    }

    public Layers layers() {
        return layers.checked(Layers::checksum);
    }

    public void requireUsable() {
        if (closed) throw new IndexClosedException();
        requireSound.run();
    }

    /** The end of the last batch of which anything has been added. */
    public ChainHead furthestHead() {
        return begun instanceof BegunBatch batch ? batch.end() : head();
    }

    /**
     * Adds the batch, or its next slice if it is too large for one memtable. Returns whether that was all of it. Only then
     * does the head move, so no view sees a part.
     */
    public boolean addSlice(Batch batch) {
        lock.lock();
        try {
            awaitRoom();
            requireNext(batch);
            if (batch.lastPosition() - active.after > MemtableRun.MAX_DISTANCE) freeze();
            if (isActiveEmpty()) swap.onFirstBatch();
            long through = addEvents(batch);
            if (through < batch.lastPosition()) {
                begun = new BegunBatch(batch.head(), through);
                startNextMemtable();
                return false;
            }
            boolean wasSliced = begun != null;
            end = Summed.of(finish(batch, wasSliced));
            begun = null;
            activeFull = swap.onBatch(active, through);
            // Files that end within a batch cannot be copied, so they do not stay that way for long.
            if (activeFull >= 1 || wasSliced) freeze();
            return true;
        } finally {
            lock.unlock();
        }
    }

    private void requireNext(Batch batch) {
        check(
                head().accepts(batch),
                "the batch at %d does not follow the index's head at %d",
                batch.firstPosition(),
                head().position());
        check(
                batch.eventCount() <= MemtableRun.MAX_DISTANCE,
                "a batch of %d events is over the limit of %d",
                batch.eventCount(),
                MemtableRun.MAX_DISTANCE);
        if (begun instanceof BegunBatch other && !other.end().equals(batch.head()))
            throw new DamagedIndexException("it holds a part of another batch than the log's " + batch);
    }

    /** Returns the position that it has reached. */
    private long addEvents(Batch batch) {
        // The batch that happens to fill a memtable is not sliced for that, unless it is large too.
        long mostBytes = Math.max(options.memtableBytes(), active.usedBytes() + options.sliceBytes());
        long after = begun instanceof BegunBatch part ? part.through() : head().position();
        return names.addTo(active, batch, after, mostBytes);
    }

    /** What the batch that ends there added to the digest by changing rules. Empty if that is no longer known. */
    public OptionalLong digestOfRuleChange(ChainHead batchEnd) {
        return ruleChanges.of(batchEnd);
    }

    /** Adds the control records, and returns the new head. */
    private IndexHead finish(Batch batch, boolean wasSliced) {
        var changes = new ControlChanges(end(), active);
        batch.forEachControlRecord(changes);
        if (changes.changesRules) {
            activeChangesRules = true;
            ruleChanges.add(batch.head(), changes.digestOfRules);
        }
        long added = names.finish(batch);
        // An earlier process may have added the first slices.
        if (wasSliced) added = names.digestOf(batch);
        OptionalLong before = end().digest();
        return new IndexHead(
                batch.head(),
                changes.closedKeys,
                changes.rules,
                before.isEmpty() ? before : OptionalLong.of(before.getAsLong() + added + changes.digestOfRules));
    }

    private void awaitRoom() {
        for (requireUsable(); unflushed.size() >= MAX_UNFLUSHED_MEMTABLES; requireUsable())
            await(Duration.ofMillis(100));
    }

    /** Whether {@link #addSlice} would return without waiting. */
    public boolean hasRoom() {
        return memtablesToFlush() < MAX_UNFLUSHED_MEMTABLES;
    }

    /** How full the memtable that is being written is, from 0 to 1. It may be a little out of date. */
    public double activeFull() {
        return activeFull;
    }

    /** How many immutable memtables are not in the files. */
    public int memtablesToFlush() {
        return toFlush;
    }

    /** A slice that does not end its batch is frozen at once. */
    private boolean isActiveEmpty() {
        return head().equals(activeAfter);
    }

    private void freeze() {
        if (!isActiveEmpty()) startNextMemtable();
    }

    private void startNextMemtable() {
        var checkpoint = new IndexCheckpoint(head(), typeCodes.assigned(), end().closedKeys(), begun);
        unflushed.add(
                new ImmutableMemtable(active, checkpoint, activeChangesRules ? end().rules() : null, end().digest()));
        toFlush = unflushed.size();
        activeAfter = head();
        activeChangesRules = false;
        active = swap.successor(active, checkpoint.through(), !closed);
        activeFull = 0;
        layers = Summed.of(layers().withNewMemtable(active));
        dropFlushedMemtables();
        changed.signalAll();
    }

    /** The oldest memtable that is not in the files, waiting a while for one. The active memtable counts once it is old. */
    public @Nullable ImmutableMemtable nextToFlush(Duration patience) {
        double ownPhase = phase.getAsDouble();
        lock.lock();
        try {
            swap.setPhase(ownPhase);
            if (unflushed.isEmpty() && !closed) await(patience);
            if (unflushed.isEmpty() && !isActiveEmpty() && swap.isOld(active)) freeze();
            return unflushed.peek();
        } finally {
            lock.unlock();
        }
    }

    /** The memtable that waits behind {@link #nextToFlush}, if one does. */
    public @Nullable Memtable secondToFlush() {
        lock.lock();
        try {
            return unflushed.stream()
                    .skip(1)
                    .map(ImmutableMemtable::memtable)
                    .findFirst()
                    .orElse(null);
        } finally {
            lock.unlock();
        }
    }

    /** The memtable that {@link #nextToFlush} gave is now in the files, and readers of the files can see it. */
    public void flushed() {
        lock.lock();
        try {
            flushedCheckpoint = unflushed.remove().checkpoint();
            layers = Summed.of(layers().withFlushedThrough(flushedCheckpoint.through()));
            toFlush = unflushed.size();
            dropFlushedMemtables();
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private void dropFlushedMemtables() {
        while (layers().memtables().size() > unflushed.size() + 1
                && (layers().memtables().size() > MAX_MEMTABLES || heapBytes() > options.allMemtablesBytes())) {
            layers = Summed.of(layers().withoutOldestMemtable());
        }
    }

    private long heapBytes() {
        return layers().memtables().stream().mapToLong(Memtable::heapBytes).sum();
    }

    /** Turns the writer and the readers away, and offers the flusher all that is left. */
    public void close() {
        lock.lock();
        try {
            closed = true;
            freeze();
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    @SuppressWarnings("WaitNotInLoop") // The callers loop.
    private void await(Duration patience) {
        try {
            changed.await(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the index", e);
        }
    }
}
