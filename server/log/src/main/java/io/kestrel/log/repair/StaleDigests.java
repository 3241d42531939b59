package io.kestrel.log.repair;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.segment.EntryDigests;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentScan;
import io.kestrel.log.write.SyncMark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the {@link EntryDigests} may be of other entries than the log's. They would condemn sound ones wherever the two
 * hash chains are the same, as all are before the first event, and no peer could help if it had the same fault.
 */
final class StaleDigests {
    private StaleDigests() {}

    static boolean areIn(Path directory, List<Segment> segments, SyncMark.@Nullable Reading marked) throws IOException {
        long rows = EntryDigests.lastIndexIn(directory);
        if (marked == null || rows == 0) return false;
        // An earlier release wrote last. It replaces entries, and leaves their digests.
        if (!(marked.entry() instanceof Fingerprint entry)) return true;
        long index = Math.min(rows, entry.index());
        if (index == 0) return false;
        ChainHead own = index == entry.index() ? entry.chain() : chainAt(index, directory, segments);
        return own != null && EntryDigests.areOfAnotherChain(directory, index, own);
    }

    private static @Nullable ChainHead chainAt(long index, Path directory, List<Segment> segments) throws IOException {
        for (Segment segment : segments.reversed()) {
            if (segment.firstIndex() > index) continue;
            SegmentScan scan = SegmentScan.ofCopy(directory, segment, null, index, _ -> {});
            return scan.table().lastIndex() == index ? scan.chainAtEnd() : null;
        }
        return null;
    }
}
