package io.kestrel.log.segment;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.StoredUnit;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds where records begin beyond a damaged header. That means looking through events, whose data a client may have shaped as
 * a header for that very offset. Such a header claims a later entry than the one that it lies in, and so is contradicted by the
 * real record that follows.
 */
final class HeaderSearch {
    /** More than any append may hold. A damaged length must not exhaust the heap. */
    private static final int MOST_UNIT_BYTES = 16 << 20;

    interface Test {
        boolean passes(RecordHeader header, long offset) throws IOException;
    }

    /** @param endsTheRecord whether nothing is left of it, so that a header there is no client's data */
    record PastEvents(long offset, boolean endsTheRecord) {}

    /** @param follows the hash of the batches before it; null if its payload is damaged */
    private record Found(
            RecordHeader header, long offset, @Nullable ChainHash follows, boolean isKnown) {
        /** No client can write a hash of its own data into that data. */
        boolean leadsTo(Found next) {
            return offset + header.recordBytes() == next.offset
                    && header.index() + 1 == next.header.index()
                    && header.fingerprint().link().equals(next.header.previousLink())
                    && (header.link() != null || header.chain().hash().equals(next.follows));
        }
    }

    private HeaderSearch() {}

    /**
     * Where the record at {@code offset} ends, if its header has the right checksum, or would have but for one flipped bit. That
     * end then needs no search. Negative otherwise.
     */
    static long endByItsChecksum(long offset, SegmentReader in) throws IOException {
        if (!(in.bytesAt(offset, RecordHeader.BYTES) instanceof byte[] bytes)) return -1;
        long length = RecordHeader.recordBytesOf(bytes, offset);
        for (int bit = 0; length < 0 && bit < bytes.length * Byte.SIZE; bit++) {
            byte mask = (byte) (1 << bit % Byte.SIZE);
            bytes[bit / Byte.SIZE] ^= mask;
            length = RecordHeader.recordBytesOf(bytes, offset);
            bytes[bit / Byte.SIZE] ^= mask;
        }
        return length < 0 ? -1 : offset + length;
    }

    /**
     * Where the intact events end of the record that begins at {@code offset}, or its header if there are none. Blocks and event records have
     * checksums of their own, so this steps over all that clients wrote when only the header is damaged.
     */
    static PastEvents pastEvents(long offset, SegmentReader in) throws IOException {
        PastEvents found = pastBatchAt(offset + RecordHeader.BYTES, in);
        if (found == null) found = pastBatchAt(offset + RecordHeader.LINKED_BATCH_BYTES, in);
        return found == null ? new PastEvents(offset + RecordHeader.BYTES, false) : found;
    }

    /** Null unless an intact block or event follows a batch's header there. */
    private static @Nullable PastEvents pastBatchAt(long offset, SegmentReader in) throws IOException {
        long end = offset;
        if (!(in.bytesAt(end, Batch.HEADER_BYTES) instanceof byte[] batch)) return null;
        long first = Batch.firstPositionIn(batch);
        long events = 0;
        for (long at = end + Batch.HEADER_BYTES; in.bytesAt(at, Integer.BYTES) instanceof byte[] start; at = end) {
            int length = StoredUnit.length(start, 0);
            byte[] unit = length > MOST_UNIT_BYTES ? null : in.bytesAt(at, length);
            int count = unit == null ? -1 : StoredUnit.countIfIntact(unit, first + events);
            if (count < 0) break;
            end = at + length;
            // Only the private section has no events, and nothing follows it.
            if (count == 0) return new PastEvents(end, true);
            events += count;
        }
        return events == 0 ? null : new PastEvents(end, Batch.endsAfter(events, batch));
    }

    /**
     * The offsets of the plausible headers that no later one contradicts, and whose records lead, one after the other, to the last
     * of them or to one that is known. Any other lies between two damaged places, where nothing would contradict a client's data.
     *
     * @param mayBeLast for the last, unless it is known
     */
    static NavigableSet<Long> from(long offset, SegmentReader in, Test isPlausible, Test isKnown, Test mayBeLast)
            throws IOException {
        NavigableMap<Long, Found> byIndex = new TreeMap<>();
        long lastKnown = 0;
        for (long at = offset; at + RecordHeader.BYTES <= in.size(); ) {
            RecordHeader header = headerAt(in, at);
            if (header == null || header.index() <= lastKnown || !isPlausible.passes(header, at)) {
                at++;
                continue;
            }
            byte[] payload = in.bytesAt(at + header.headerBytes(), header.payloadBytes());
            if (payload != null && !header.vouchesFor(payload)) payload = null;
            ChainHash follows =
                    !header.chained() ? header.chain().hash() : payload == null ? null : Batch.previousHashIn(payload);
            var found = new Found(header, at, follows, isKnown.passes(header, at));
            byIndex.tailMap(header.index(), true).clear();
            byIndex.put(header.index(), found);
            if (found.isKnown) lastKnown = header.index();
            // A forged length could lead past the real records, but no client knows their checksum beforehand.
            at += payload != null ? header.recordBytes() : 1;
        }
        NavigableSet<Long> believed = new TreeSet<>();
        Found next = null;
        for (Found found : byIndex.descendingMap().values()) {
            boolean leadsOn = next == null
                    ? mayBeLast.passes(found.header, found.offset)
                    : believed.contains(next.offset) && found.leadsTo(next);
            if (found.isKnown || leadsOn) believed.add(found.offset);
            next = found;
        }
        return believed;
    }

    /** Only a header whose place is certain can prove that a later release wrote the log. */
    static @Nullable RecordHeader headerAt(SegmentReader in, long offset) throws IOException {
        try {
            return in.headerAt(offset);
        } catch (StartupException unknownFormat) {
            return null;
        }
    }
}
