package io.kestrel.index;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.Batch;
import io.kestrel.log.ChainHead;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The parts in memory, through their life: written, frozen, flushed, kept a while for speed, dropped. The writer and the
 * flusher take the lock. Readers take none: they read {@link #head()}, and then {@link #layers()}.
 */
final class Memory {
    private static final int MAX_UNFLUSHED_PARTS = 4;
    /** Bounds the probes of a question when parts are small, as they are when age freezes them. */
    private static final int MAX_PARTS = 12;

    private final IndexOptions options;
    private final TypeCodes typeCodes;
    private final Runnable requireSound;
    private final NameGroup scratch = new NameGroup();

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final Deque<FrozenPart> unflushed = new ArrayDeque<>();
    /** For each flushed part still in memory, oldest first: the horizon that applies once it is dropped. */
    private final Deque<KeyHorizon> horizons = new ArrayDeque<>();

    private MemoryPart active;
    private long activeSinceNanos;
    private int latestTypeCode;

    private volatile ChainHead head;
    private volatile Layers layers;
    private volatile double activeFull;
    private volatile boolean closed;

    Memory(IndexOptions options, ChainHead flushed, TypeCodes typeCodes, KeyHorizon horizon, Runnable requireSound) {
        this.options = options;
        this.typeCodes = typeCodes;
        this.requireSound = requireSound;
        this.head = flushed;
        this.active = new MemoryPart(flushed.position());
        this.layers = new Layers(List.of(active), flushed.position(), horizon);
    }

    ChainHead head() {
        return head;
    }

    Layers layers() {
        return layers;
    }

    void requireUsable() {
        if (closed) throw new IndexClosedException();
        requireSound.run();
    }

    void add(PreparedBatch prepared) {
        Batch batch = prepared.batch;
        lock.lock();
        try {
            awaitRoom();
            check(
                    head.accepts(batch),
                    "the batch at %d does not follow the index's head at %d",
                    batch.firstPosition(),
                    head.position());
            check(
                    batch.eventCount() <= MemoryRun.MAX_DISTANCE,
                    "a batch of %d events is over the limit of %d",
                    batch.eventCount(),
                    MemoryRun.MAX_DISTANCE);
            if (batch.lastPosition() - active.after > MemoryRun.MAX_DISTANCE) freeze();
            if (isActiveEmpty()) activeSinceNanos = System.nanoTime();
            if (prepared.names.isEmpty()) addNames(BatchNames.spell(batch, scratch, this::addNames));
            else prepared.names.forEach(this::addNames);
            head = batch.head();
            activeFull = (double) active.usedBytes() / options.partBytes();
            if (activeFull >= 1) freeze();
        } finally {
            lock.unlock();
        }
    }

    /** Returns the group, emptied. */
    private NameGroup addNames(NameGroup names) {
        latestTypeCode = names.addTo(active, typeCodes, latestTypeCode);
        names.clear();
        return names;
    }

    private void awaitRoom() {
        for (requireUsable(); unflushed.size() >= MAX_UNFLUSHED_PARTS; requireUsable()) await(Duration.ofMillis(100));
    }

    /** Whether {@link #add} would return without waiting. */
    boolean hasRoom() {
        return partsToFlush() < MAX_UNFLUSHED_PARTS;
    }

    /** How full the part that is being written is, from 0 to 1. It may be a little out of date. */
    double activeFull() {
        return activeFull;
    }

    /** How many frozen parts are not in the files. */
    int partsToFlush() {
        Layers now = layers;
        return now.parts().size() - 1 - now.partAt(now.flushedThrough() + 1);
    }

    private boolean isActiveEmpty() {
        return head.position() == active.after;
    }

    private void freeze() {
        if (isActiveEmpty()) return;
        unflushed.add(new FrozenPart(active, head, typeCodes.assigned()));
        active = closed ? new MemoryPart(head.position()) : active.successor(head.position());
        activeFull = 0;
        layers = layers.withNewPart(active);
        dropFlushedParts();
        changed.signalAll();
    }

    /** The oldest part that is not in the files, waiting a while for one. The active part counts once it is old. */
    @Nullable
    FrozenPart nextToFlush(Duration patience) {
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

    /** The part that {@link #nextToFlush} gave is now in the files, and readers of the files can see it. */
    void flushed(KeyHorizon horizon) {
        lock.lock();
        try {
            layers = layers.withFlushedThrough(unflushed.remove().head().position());
            horizons.add(horizon);
            dropFlushedParts();
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private void dropFlushedParts() {
        while (!horizons.isEmpty()
                && (layers.parts().size() > MAX_PARTS
                        || heapBytes() > options.memoryBytes() - options.seenTermsBytes() - options.stubBytes())) {
            layers = layers.withoutOldestPart(horizons.remove());
        }
    }

    private long heapBytes() {
        return layers.parts().stream().mapToLong(MemoryPart::heapBytes).sum();
    }

    /** Turns the writer and the readers away, and offers the flusher all that is left. */
    void close() {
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
