package io.kestrel.log.segment;

import io.kestrel.model.StartupException;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds where records begin beyond a damaged header. That means looking through events, whose data a client may have shaped as
 * a header for that very offset. Such a header claims a later entry than the one that it lies in, and so is contradicted by the
 * real record that follows.
 */
final class HeaderSearch {
    private HeaderSearch() {}

    /** The offsets of the plausible headers that no later one contradicts. */
    static NavigableSet<Long> from(long offset, SegmentReader in, BiPredicate<RecordHeader, Long> isPlausible)
            throws IOException {
        NavigableMap<Long, Long> offsetByIndex = new TreeMap<>();
        for (long at = offset; at + RecordHeader.BYTES <= in.size(); ) {
            RecordHeader header = headerAt(in, at);
            if (header == null || !isPlausible.test(header, at)) {
                at++;
                continue;
            }
            offsetByIndex.tailMap(header.index(), true).clear();
            offsetByIndex.put(header.index(), at);
            // A forged length could lead past the real records, but no client knows their checksum beforehand.
            boolean intact = in.bytesAt(at + RecordHeader.BYTES, header.payloadBytes()) instanceof byte[] payload
                    && header.vouchesFor(payload);
            at += intact ? header.recordBytes() : 1;
        }
        return new TreeSet<>(offsetByIndex.values());
    }

    /** Only a header whose place is certain can prove that a later release wrote the log. */
    private static @Nullable RecordHeader headerAt(SegmentReader in, long offset) throws IOException {
        try {
            return in.headerAt(offset);
        } catch (StartupException unknownFormat) {
            return null;
        }
    }
}
