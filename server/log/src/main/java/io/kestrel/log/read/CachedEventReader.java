package io.kestrel.log.read;

import io.kestrel.log.batch.EventBlock;
import io.kestrel.log.batch.StoredUnit;
import io.kestrel.log.io.NonBlockingFile;
import io.kestrel.log.segment.OffsetIndexFile;
import io.kestrel.log.segment.Offsets;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentTable;
import org.jspecify.annotations.Nullable;

/**
 * Reads a small block from the page cache, with the checks of {@link LogReader#blockAt}. It never waits, and leaves
 * whatever is amiss to that read, which tells a race from damage.
 */
final class CachedEventReader {
    private static final int MOST_BYTES = 32 << 10;

    private CachedEventReader() {}

    static @Nullable EventBlock read(SegmentCatalog catalog, long position) {
        SegmentCatalog.Span span = catalog.ofPosition(position);
        if (position < span.segment().firstPosition()) return null;
        NonBlockingFile records = catalog.files.nonBlocking.records(span.segment());
        if (records == null || !(extentOf(catalog, span, position) instanceof Offsets.Extent extent)) return null;
        long gap = (long) extent.nextOffset() - extent.offset();
        if (extent.offset() < 0 || gap <= StoredUnit.START_BYTES || gap > MOST_BYTES) return null;
        return records.read(extent.offset(), (int) gap) instanceof byte[] bytes
                        && StoredUnit.checksum(bytes, 0) == extent.checksum()
                ? StoredUnit.read(bytes, position)
                : null;
    }

    private static Offsets.@Nullable Extent extentOf(SegmentCatalog catalog, SegmentCatalog.Span span, long position) {
        Segment segment = span.segment();
        if (catalog.tableInMemory(segment) instanceof SegmentTable table && table.isProven())
            return table.event(position);
        return span.next() instanceof Segment next
                        && catalog.segmentDigests.at(next.firstIndex() - 1) instanceof Long digest
                        && catalog.files.nonBlocking.offsetIndex(segment) instanceof NonBlockingFile file
                ? OffsetIndexFile.cachedEvent(file, segment, next, digest, position)
                : null;
    }
}
