package io.kestrel.log.segment;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EventRecord;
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
    private static final int MOST_EVENT_BYTES = 16 << 20;

    interface Test {
        boolean passes(RecordHeader header, long offset) throws IOException;
    }

    /** @param endsTheRecord whether nothing is left of it, so that a header there is no client's data */
    record PastEvents(long offset, boolean endsTheRecord) {}

    private HeaderSearch() {}

    /** What the header at {@code offset} was, if a single bit of it has flipped. Its record's end then needs no search. */
    static @Nullable RecordHeader beforeAFlip(long offset, SegmentReader in) throws IOException {
        if (!(in.bytesAt(offset, RecordHeader.BYTES) instanceof byte[] bytes)) return null;
        for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
            byte mask = (byte) (1 << bit % Byte.SIZE);
            bytes[bit / Byte.SIZE] ^= mask;
            if (RecordHeader.decode(bytes, 0, offset) instanceof RecordHeader header) return header;
            bytes[bit / Byte.SIZE] ^= mask;
        }
        return null;
    }

    /**
     * Where the intact events end of the record that begins at {@code offset}, or its header if there are none. Events have
     * checksums of their own, so this steps over all that clients wrote when only the header is damaged.
     */
    static PastEvents pastEvents(long offset, SegmentReader in) throws IOException {
        long end = offset + RecordHeader.BYTES;
        if (!(in.bytesAt(end, Batch.HEADER_BYTES) instanceof byte[] batch)) return new PastEvents(end, false);
        long first = Batch.firstPositionIn(batch);
        long events = 0;
        for (long at = end + Batch.HEADER_BYTES; in.bytesAt(at, Integer.BYTES) instanceof byte[] start; at = end) {
            int length = EventRecord.length(start, 0);
            byte[] event = length < 0 || length > MOST_EVENT_BYTES ? null : in.bytesAt(at, length);
            if (event == null || !EventRecord.isIntact(event, 0, first + events)) break;
            end = at + length;
            events++;
        }
        return new PastEvents(end, events > 0 && Batch.endsAfter(events, batch));
    }

    /** The offsets of the plausible headers that no later one contradicts. None can contradict one that is known. */
    static NavigableSet<Long> from(long offset, SegmentReader in, Test isPlausible, Test isKnown) throws IOException {
        NavigableMap<Long, Long> offsetByIndex = new TreeMap<>();
        long lastKnown = 0;
        for (long at = offset; at + RecordHeader.BYTES <= in.size(); ) {
            RecordHeader header = headerAt(in, at);
            if (header == null || header.index() <= lastKnown || !isPlausible.passes(header, at)) {
                at++;
                continue;
            }
            offsetByIndex.tailMap(header.index(), true).clear();
            offsetByIndex.put(header.index(), at);
            if (isKnown.passes(header, at)) lastKnown = header.index();
            // A forged length could lead past the real records, but no client knows their checksum beforehand.
            boolean intact = in.bytesAt(at + RecordHeader.BYTES, header.payloadBytes()) instanceof byte[] payload
                    && header.vouchesFor(payload);
            at += intact ? header.recordBytes() : 1;
        }
        return new TreeSet<>(offsetByIndex.values());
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
