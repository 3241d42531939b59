package io.kestrel.log.segment;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.StoredBlock;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A segment's offsets, checksums and terms in memory. Reads take no lock: those of published entries are ordered by the log's
 * volatile tip, and one that races with a truncation or repair fails its verification and is tried again.
 */
public final class SegmentTable implements Offsets {
    private static final int INITIAL_CAPACITY = 64;

    private final Segment segment;
    private volatile int[] entryOffsets = new int[INITIAL_CAPACITY];
    private volatile int[] eventsThroughEntry = new int[INITIAL_CAPACITY];
    private volatile long[] terms = new long[INITIAL_CAPACITY];
    private volatile int[] eventOffsets = new int[INITIAL_CAPACITY];
    private volatile int[] entryDigests = new int[INITIAL_CAPACITY];
    private volatile int[] eventChecksums = new int[INITIAL_CAPACITY];
    private volatile boolean proven;
    private volatile int entryCount;
    private volatile int eventCount;
    private long plainBytes;

    public SegmentTable(Segment segment) {
        this.segment = segment;
    }

    public Segment segment() {
        return segment;
    }

    /** Whether it is known to describe this log's segment, and not just whatever file was there. */
    public boolean isProven() {
        return proven;
    }

    SegmentTable proven() {
        proven = true;
        return this;
    }

    /** Adds the next entry, or fills in a repaired one. Without {@code batch}, its events stay unknown. */
    public synchronized void put(RecordHeader header, long offset, @Nullable Batch batch) {
        int events = eventsThrough(header.chain().position());
        put(header.index(), Math.toIntExact(offset), header.fingerprint().term(), header.digest(), events);
        if (batch == null) return;
        plainBytes += batch.plainBytes();
        int[] target = eventOffsets;
        int[] checksums = eventChecksums;
        int first = events - batch.eventCount();
        batch.locate((position, count, offsetInBatch, checksum) -> {
            int from = first + (int) (position - batch.firstPosition());
            Arrays.fill(target, from, from + count, Math.toIntExact(offset + header.headerBytes() + offsetInBatch));
            Arrays.fill(checksums, from, from + count, checksum);
        });
    }

    /** Adds an entry whose header is gone. The chain had reached {@code position} at most. */
    synchronized void putUnknown(long index, long position) {
        put(index, UNKNOWN, 0, 0, eventsThrough(position));
    }

    /** Makes these entries unreadable. Their events are not, since the batches' chain vouches for those. */
    synchronized void forget(long firstIndex, long lastIndex) {
        for (long index = firstIndex; index <= lastIndex; index++) {
            int slot = Math.toIntExact(index - segment.firstIndex());
            put(index, UNKNOWN, 0, 0, eventsThroughEntry[slot]);
        }
    }

    /** Adds entries through that one, of which nothing can be read. */
    public synchronized void extendTo(Fingerprint last) {
        while (lastIndex() < last.index())
            putUnknown(lastIndex() + 1, last.chain().position());
    }

    /** Takes over what a later scan of the same entries has found, for a sector may become readable again. */
    public synchronized void fillInFrom(SegmentTable whole) {
        System.arraycopy(whole.entryOffsets, 0, entryOffsets, 0, whole.entryCount);
        System.arraycopy(whole.eventsThroughEntry, 0, eventsThroughEntry, 0, whole.entryCount);
        System.arraycopy(whole.terms, 0, terms, 0, whole.entryCount);
        System.arraycopy(whole.entryDigests, 0, entryDigests, 0, whole.entryCount);
        System.arraycopy(whole.eventOffsets, 0, eventOffsets, 0, whole.eventCount);
        System.arraycopy(whole.eventChecksums, 0, eventChecksums, 0, whole.eventCount);
    }

    public synchronized void truncateAfter(long index) {
        entryCount = Math.toIntExact(index - segment.firstIndex() + 1);
        eventCount = entryCount == 0 ? 0 : eventsThroughEntry[entryCount - 1];
        if (entryCount == 0) plainBytes = 0;
    }

    /** Of its batches before compression. After a truncation or a repair it may be too high. */
    public synchronized long plainBytes() {
        return plainBytes;
    }

    public long lastIndex() {
        return segment.firstIndex() + entryCount - 1;
    }

    /** 0 if unknown. */
    public long term(long index) {
        return holds(index) ? terms[(int) (index - segment.firstIndex())] : 0;
    }

    @Override
    public int entry(long index) {
        return holds(index) ? entryOffsets[(int) (index - segment.firstIndex())] : UNKNOWN;
    }

    @Override
    public boolean vouchesFor(RecordHeader header) {
        return holds(header.index()) && entryDigests[(int) (header.index() - segment.firstIndex())] == header.digest();
    }

    @Override
    public Extent event(long position) {
        int offset = eventOffset(position);
        int checksum = offset == UNKNOWN ? 0 : eventChecksums[(int) (position - segment.firstPosition())];
        int next = offset;
        for (int ahead = 1; next == offset && ahead <= StoredBlock.MOST_EVENTS; ahead++)
            next = eventOffset(position + ahead);
        return new Extent(offset, next, checksum);
    }

    @Override
    public long indexReaching(long position) {
        int low = 0;
        int high = entryCount - 1;
        int[] through = eventsThroughEntry;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (through[middle] > position - segment.firstPosition()) high = middle;
            else low = middle + 1;
        }
        return segment.firstIndex() + low;
    }

    /** The bytes of this segment's {@link OffsetIndexFile}. */
    synchronized byte[] toOffsetIndex(long segmentDigest) {
        var out = ByteBuffer.allocate(
                eventCount * OffsetIndexFile.EVENT_BYTES + entryCount * OffsetIndexFile.ENTRY_BYTES);
        var ints = out.asIntBuffer();
        int[] events = eventOffsets;
        for (int i = 0; i < eventCount; i++)
            ints.put(events[i]).put(OffsetIndexFile.mask(eventChecksums[i], segmentDigest));
        for (int i = 0; i < entryCount; i++)
            ints.put(entryOffsets[i])
                    .put(eventsThroughEntry[i])
                    .put(OffsetIndexFile.mask(entryDigests[i], segmentDigest));
        return out.array();
    }

    private void put(long index, int offset, long term, int digest, int events) {
        int slot = Math.toIntExact(index - segment.firstIndex());
        check(slot <= entryCount, "entry %d does not follow %d", index, lastIndex());
        if (slot == terms.length) {
            entryOffsets = Arrays.copyOf(entryOffsets, 2 * slot);
            eventsThroughEntry = Arrays.copyOf(eventsThroughEntry, 2 * slot);
            entryDigests = Arrays.copyOf(entryDigests, 2 * slot);
            terms = Arrays.copyOf(terms, 2 * slot);
        }
        if (events > eventOffsets.length) {
            eventOffsets = Arrays.copyOf(eventOffsets, events + events / 2);
            eventChecksums = Arrays.copyOf(eventChecksums, events + events / 2);
        }
        entryOffsets[slot] = offset;
        eventsThroughEntry[slot] = events;
        terms[slot] = term;
        entryDigests[slot] = digest;
        if (events > eventCount) {
            Arrays.fill(eventOffsets, eventCount, events, UNKNOWN);
            eventCount = events;
        }
        if (slot == entryCount) entryCount = slot + 1;
    }

    private int eventOffset(long position) {
        long slot = position - segment.firstPosition();
        return slot >= 0 && slot < eventCount ? eventOffsets[(int) slot] : UNKNOWN;
    }

    private boolean holds(long index) {
        return index >= segment.firstIndex() && index <= lastIndex();
    }

    private int eventsThrough(long position) {
        return Math.toIntExact(position - segment.firstPosition() + 1);
    }
}
