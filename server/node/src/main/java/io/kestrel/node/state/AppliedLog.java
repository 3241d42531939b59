package io.kestrel.node.state;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EventBlock;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.read.BatchCursor;
import io.kestrel.log.read.Stretch;
import io.kestrel.log.segment.Waypoints;
import io.kestrel.model.StoredEvent;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The committed log, as far as this node has applied it. The newest batches are served from memory. That is for
 * correctness before speed: a node can apply an entry before its own disk has it, and the disk may even hold a deposed
 * leader's events at the same positions.
 */
public final class AppliedLog {
    private record Recent(long index, Batch batch) {}

    private static final int BATCH_OVERHEAD_BYTES = 192;

    private final SegmentLog log;
    private final LongSupplier durableIndex;
    private final long memoryBytes;
    private final AppliedTerms terms;
    private final ConcurrentSkipListMap<Long, Batch> byFirstPosition = new ConcurrentSkipListMap<>();
    /** Also those that hold no event, and so have no position of their own. */
    private final Map<ChainHash, Batch> byPreviousHash = new ConcurrentHashMap<>();

    private final ArrayDeque<Recent> notYetDurable = new ArrayDeque<>();
    private final ArrayDeque<Batch> durable = new ArrayDeque<>();

    /** The newest of those that are not yet durable. The others cannot be let go of either, so they stay packed. */
    private final ArrayDeque<Recent> mayUnpack = new ArrayDeque<>();

    private long mayUnpackBytes;
    private long bytesHeld;
    private ChainHead durableHead;
    private volatile long forgottenThrough;
    private volatile boolean waitingForDisk;
    private volatile ChainHead head;

    /** @param durableIndex the highest applied Raft index that {@code log} holds */
    public AppliedLog(SegmentLog log, ChainHead bootHead, LongSupplier durableIndex, long memoryBytes) {
        this.log = log;
        this.head = bootHead;
        this.durableHead = bootHead;
        this.durableIndex = durableIndex;
        this.memoryBytes = memoryBytes;
        this.terms = new AppliedTerms(log, durableIndex);
    }

    public AppliedTerms terms() {
        return terms;
    }

    /**
     * Returns false, and changes nothing, for a batch that does not chain. Its conditions were checked against events
     * that never committed, so every replica skips it.
     */
    public synchronized boolean apply(long index, Batch batch) {
        if (!head.accepts(batch)) return false;
        if (batch.eventCount() > 0) byFirstPosition.put(batch.firstPosition(), batch);
        byPreviousHash.put(batch.previousHash(), batch);
        var recent = new Recent(index, batch);
        notYetDurable.addLast(recent);
        mayUnpack.addLast(recent);
        mayUnpackBytes += batch.heapBytes();
        bytesHeld += BATCH_OVERHEAD_BYTES + batch.heapBytes();
        head = batch.head();
        releaseDurable();
        return true;
    }

    public ChainHead head() {
        return head;
    }

    /** The end of the log on this disk, which may be neither applied nor committed yet. */
    public ChainHead storedHead() {
        return log.head();
    }

    /** The last position that is both applied and on this disk. */
    public long durableThrough() {
        return durableHead().position();
    }

    public synchronized ChainHead durableHead() {
        releaseDurable();
        return durableHead;
    }

    /** Lets go of the batches that were kept only because the disk lacked them. */
    public synchronized void onDurable() {
        releaseDurable();
    }

    /** Whether the applied log ends in this head, or has passed through it. */
    public boolean holds(ChainHead earlier) {
        return earlier.equals(head)
                || (new AppliedBatches(this, earlier).next() instanceof Batch next && earlier.accepts(next));
    }

    @Nullable
    Batch recentBatchAfter(ChainHash hash) {
        return byPreviousHash.get(hash);
    }

    /** True while the disk is so far behind that more batches would only fill the heap. */
    public boolean isWaitingForDisk() {
        if (waitingForDisk) durableThrough();
        return waitingForDisk;
    }

    /** Null if the batch that holds this applied position is no longer in memory. The disk has it then. */
    public @Nullable Batch recentBatchAt(long position) {
        check(position <= head.position(), "position %d is beyond the applied head %d", position, head.position());
        if (position <= forgottenThrough) return null;
        Map.Entry<Long, Batch> floor = byFirstPosition.floorEntry(position);
        return floor == null || floor.getValue().lastPosition() < position ? null : floor.getValue();
    }

    public Batch batchAt(long position) {
        return recentBatchAt(position) instanceof Batch recent ? recent : log.batchAt(position);
    }

    /** Null if it would have to be read from the disk, and is larger than {@code mostBytes}. */
    public @Nullable Batch batchAt(long position, long mostBytes) {
        return recentBatchAt(position) instanceof Batch recent ? recent : log.batchAt(position, mostBytes);
    }

    public StoredEvent event(long position) {
        return recentBatchAt(position) instanceof Batch recent ? recent.event(position) : log.event(position);
    }

    /** Reads that event's block alone. The caller has found that its batch is no longer in memory. */
    public EventBlock storedBlockAt(long position) {
        return log.blockAt(position);
    }

    /** The same if the page cache has the block, and otherwise null. */
    public @Nullable EventBlock cachedBlockAt(long position) {
        return log.cachedBlockAt(position);
    }

    /** Null if the event at {@code positions[from]} needs no fetch. Otherwise it is sent for, with the next few before {@code to}. */
    public @Nullable CompletableFuture<Stretch> fetch(long[] positions, int from, int to) {
        if (!log.isDropped(positions[from]) || recentBatchAt(positions[from]) != null) return null;
        CompletableFuture<Stretch> fetch = log.prefix().entries().fetchEvents(positions, from, to);
        return fetch.state() == Future.State.SUCCESS ? null : fetch;
    }

    /**
     * @param earlierThrough every event through here is earlier than the time
     * @param likelyThrough the last such event is probably no later than here
     */
    public record TimeHint(long earlierThrough, long likelyThrough) {}

    /** What a small replica knows of a time with no fetch. A batch's time is never before that of an event in it, or before it. */
    public TimeHint hintAt(long timestampMillis) {
        Fingerprint start = log.start();
        if (start.index() == 0 || start.chain().timestampMillis() < timestampMillis)
            return new TimeHint(start.chain().position(), Long.MAX_VALUE);
        Waypoints.Interval dropped = log.prefix().entries().intervalReaching(timestampMillis);
        return new TimeHint(dropped.before().position(), dropped.last().position());
    }

    /** Only for batches through {@link #durableHead()}. */
    BatchCursor storedBatchesAfter(ChainHead after) {
        return log.batchesAfter(after);
    }

    private void releaseDurable() {
        long onDisk = durableIndex.getAsLong();
        while (notYetDurable.peekFirst() instanceof Recent oldest && oldest.index() <= onDisk) {
            durable.addLast(notYetDurable.removeFirst().batch());
            durableHead = oldest.batch().head();
        }
        while (bytesHeld > memoryBytes && durable.pollFirst() instanceof Batch oldest) {
            if (oldest.eventCount() > 0) byFirstPosition.remove(oldest.firstPosition());
            byPreviousHash.remove(oldest.previousHash());
            forgottenThrough = oldest.lastPosition();
            bytesHeld -= BATCH_OVERHEAD_BYTES + oldest.heapBytes();
        }
        waitingForDisk = bytesHeld > mostBytes();
        limitUnpacking(onDisk);
    }

    private long mostBytes() {
        return 4 * memoryBytes;
    }

    /** Followers and read replicas limit what waits for the disk by its stored size, which may be a thousandth of the plain one. */
    private void limitUnpacking(long onDisk) {
        while (mayUnpack.peekFirst() instanceof Recent oldest) {
            if (oldest.index() > onDisk) {
                if (mayUnpackBytes <= mostBytes() || mayUnpack.size() == 1) return;
                oldest.batch().stayPacked();
            }
            mayUnpackBytes -= mayUnpack.removeFirst().batch().heapBytes();
        }
    }
}
