package io.kestrel.log.read;

import io.kestrel.log.batch.EventRecord;
import io.kestrel.log.io.NonBlockingFile;
import io.kestrel.log.segment.OffsetIndexFile;
import io.kestrel.log.segment.Offsets;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentTable;
import org.jspecify.annotations.Nullable;

/**
 * Reads a small event from the page cache, with the checks of {@link LogReader#eventRecord}. It never waits, and leaves
 * whatever is amiss to that read, which tells a race from damage.
 */
final class CachedEventReader {
    private static final int MOST_BYTES = 16 << 10;

    private CachedEventReader() {}

    /** A verified {@link EventRecord} at the start of the array, or null. */
    static byte @Nullable [] read(SegmentCatalog catalog, long position) {
        SegmentCatalog.Span span = catalog.ofPosition(position);
        NonBlockingFile records = catalog.files.nonBlocking.records(span.segment());
        if (records == null || !(extentOf(catalog, span, position) instanceof Offsets.Extent extent)) return null;
        long gap = (long) extent.nextOffset() - extent.offset();
        if (extent.offset() < 0 || gap <= EventRecord.HEADER_BYTES || gap > MOST_BYTES) return null;
        return records.read(extent.offset(), (int) gap) instanceof byte[] bytes
                        && EventRecord.checksum(bytes, 0) == extent.checksum()
                        && EventRecord.isIntact(bytes, 0, position)
                ? bytes
                : null;
    }

    private static Offsets.@Nullable Extent extentOf(SegmentCatalog catalog, SegmentCatalog.Span span, long position) {
        Segment segment = span.segment();
        if (catalog.tableInMemory(segment) instanceof SegmentTable table && table.isProven())
            return table.event(position);
        return span.next() instanceof Segment next
                        && catalog.segmentDigests.at(next.firstIndex() - 1) instanceof Long digest
                        && catalog.files.nonBlocking.offsetIndex(segment) instanceof NonBlockingFile file
                ? OffsetIndexFile.cachedEvent(file, segment, digest, position)
                : null;
    }
}
