package io.kestrel.index.memtable;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.IndexClosedException;
import io.kestrel.index.api.IndexHead;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.RuleSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The memtables in memory, through their life: written, frozen, flushed, kept a while for speed, dropped. The writer and the
 * flusher take the lock. Readers take none: they read {@link #head()}, and then {@link #layers()}.
 */
public final class MemtableList {
    private static final int MAX_UNFLUSHED_MEMTABLES = 4;
    /** Bounds the probes of a question when memtables are small, as they are when age freezes them. */
    private static final int MAX_MEMTABLES = 12;

    private final IndexOptions options;
    private final TypeCodes typeCodes;
    private final Runnable requireSound;
    private final BatchDigest batchDigest;
    private final RecentRuleChanges ruleChanges = new RecentRuleChanges();
    private final NameGroup scratch = new NameGroup();

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final Deque<ImmutableMemtable> unflushed = new ArrayDeque<>();
    /** For each flushed memtable still in memory, oldest first: the horizon that applies once it is dropped. */
    private final Deque<RecentKeyFilter> horizons = new ArrayDeque<>();

    private Memtable active;
    private ChainHead activeAfter;
    private long activeSinceNanos;
    private int latestTypeCode;

    private boolean activeChangesRules;

    private volatile IndexHead end;
    private volatile ChainHead flushedHead;
    private volatile int toFlush;
    private volatile Layers layers;
    private volatile double activeFull;
    private volatile boolean closed;

    public MemtableList(
            IndexOptions options,
            IndexHead flushed,
            TypeCodes typeCodes,
            RecentKeyFilter horizon,
            Runnable requireSound) {
        this.options = options;
        this.typeCodes = typeCodes;
        this.batchDigest = new BatchDigest(typeCodes);
        this.requireSound = requireSound;
        this.end = flushed;
        this.activeAfter = flushed.chain();
        this.flushedHead = flushed.chain();
        this.active = new Memtable(flushed.chain().position());
        this.layers = new Layers(List.of(active), flushed.chain().position(), horizon);
    }

    public ChainHead head() {
        return end.chain();
    }

    public IndexHead end() {
        return end;
    }

    /** Where the files end. */
    public ChainHead flushedHead() {
        return flushedHead;
    }

    public Layers layers() {
        return layers;
    }

    public void requireUsable() {
        if (closed) throw new IndexClosedException();
        requireSound.run();
    }

    public void add(PreparedBatch prepared) {
        Batch batch = prepared.batch;
        lock.lock();
        try {
            awaitRoom();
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
            if (batch.lastPosition() - active.after > MemtableRun.MAX_DISTANCE) freeze();
            if (isActiveEmpty()) activeSinceNanos = System.nanoTime();
            if (prepared.names.isEmpty()) addNames(BatchNames.spell(batch, scratch, this::addNames));
            else prepared.names.forEach(this::addNames);
            end = addControlRecords(batch);
            activeFull = (double) active.usedBytes() / options.memtableBytes();
            if (activeFull >= 1) freeze();
        } finally {
            lock.unlock();
        }
    }

    /** What the batch that ends there added to the digest by changing rules. Empty if that is no longer known. */
    public OptionalLong digestOfRuleChange(ChainHead batchEnd) {
        return ruleChanges.of(batchEnd);
    }

    private IndexHead addControlRecords(Batch batch) {
        long closedKeys = end.closedKeys();
        RuleSet rules = end.rules();
        boolean changesRules = false;
        for (ControlRecord record : batch.controlRecords()) {
            if (record instanceof ControlRecord.KeyClosed closedKey) {
                active.addClosedKey(Name.key(closedKey.key()), closedKey.answer());
                closedKeys++;
            } else {
                rules = record.applyTo(rules);
                changesRules = true;
                activeChangesRules = true;
            }
        }
        long added = batchDigest.finish(batch);
        if (changesRules) {
            long change = ContentDigest.ofRules(rules) - ContentDigest.ofRules(end.rules());
            ruleChanges.add(batch.head(), change);
            added += change;
        }
        OptionalLong before = end.digest();
        return new IndexHead(
                batch.head(),
                closedKeys,
                rules,
                before.isEmpty() ? before : OptionalLong.of(before.getAsLong() + added));
    }

    /** Returns the group, emptied. */
    private NameGroup addNames(NameGroup names) {
        latestTypeCode = names.addTo(active, typeCodes, latestTypeCode);
        batchDigest.add(names);
        names.clear();
        return names;
    }

    private void awaitRoom() {
        for (requireUsable(); unflushed.size() >= MAX_UNFLUSHED_MEMTABLES; requireUsable())
            await(Duration.ofMillis(100));
    }

    /** Whether {@link #add} would return without waiting. */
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

    private boolean isActiveEmpty() {
        return head().equals(activeAfter);
    }

    private void freeze() {
        if (isActiveEmpty()) return;
        var checkpoint = new IndexCheckpoint(head(), typeCodes.assigned(), end.closedKeys());
        unflushed.add(new ImmutableMemtable(active, checkpoint, activeChangesRules ? end.rules() : null, end.digest()));
        toFlush = unflushed.size();
        activeAfter = head();
        activeChangesRules = false;
        active = closed ? new Memtable(head().position()) : active.successor(head().position());
        activeFull = 0;
        layers = layers.withNewMemtable(active);
        dropFlushedMemtables();
        changed.signalAll();
    }

    /** The oldest memtable that is not in the files, waiting a while for one. The active memtable counts once it is old. */
    public @Nullable ImmutableMemtable nextToFlush(Duration patience) {
        lock.lock();
        try {
            if (unflushed.isEmpty() && !closed) await(patience);
            if (unflushed.isEmpty()
                    && System.nanoTime() - activeSinceNanos
                            >= options.flushAge().toNanos()) freeze();
            return unflushed.peek();
        } finally {
            lock.unlock();
        }
    }

    /** The memtable that {@link #nextToFlush} gave is now in the files, and readers of the files can see it. */
    public void flushed(RecentKeyFilter horizon) {
        lock.lock();
        try {
            flushedHead = unflushed.remove().head();
            layers = layers.withFlushedThrough(flushedHead.position());
            toFlush = unflushed.size();
            horizons.add(horizon);
            dropFlushedMemtables();
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private void dropFlushedMemtables() {
        while (!horizons.isEmpty()
                && (layers.memtables().size() > MAX_MEMTABLES
                        || heapBytes()
                                > options.memoryBytes() - options.termBloomFilterBytes() - options.tailCacheBytes())) {
            layers = layers.withoutOldestMemtable(horizons.remove());
        }
    }

    private long heapBytes() {
        return layers.memtables().stream().mapToLong(Memtable::heapBytes).sum();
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
