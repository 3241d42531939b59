package io.kestrel.log.repair;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.segment.EntryDigests;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentScan;
import io.kestrel.log.segment.Suspects;
import io.kestrel.log.write.SyncMark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the {@link EntryDigests} may be of other entries than the log's. They would condemn sound ones wherever the two
 * hash chains are the same, as all are before the first event, and no peer could help if it had the same fault.
 *
 * @param certainly if so, they are dropped
 * @param disputed entries that differ from their digests while neither has seen an event. Nothing on this disk says which is
 *     this log's, so they are only {@link Suspects}.
 */
record StaleDigests(boolean certainly, List<Long> disputed) {
    private static final StaleDigests NO = new StaleDigests(false, List.of());
    private static final StaleDigests YES = new StaleDigests(true, List.of());

    static StaleDigests in(Path directory, ChainHead origin, List<Segment> segments, SyncMark.@Nullable Reading marked)
            throws IOException {
        long rows = EntryDigests.lastIndexIn(directory);
        if (marked == null || rows == 0) return NO;
        // An earlier release wrote last. It replaces entries, and leaves their digests.
        if (!(marked.entry() instanceof Fingerprint entry)) return YES;
        long index = Math.min(rows, entry.index());
        if (index == 0) return NO;
        ChainHead own = index == entry.index() ? entry.chain() : chainAt(index, directory, segments);
        if (own == null) return NO;
        if (EntryDigests.areOfAnotherChain(directory, index, own)) return YES;
        if (!own.equals(origin)) return NO;
        List<Long> differing = differingThrough(index, directory, segments);
        // A log's own digests go on to its events.
        return differing.isEmpty() || entry.chain().equals(origin) ? new StaleDigests(false, differing) : YES;
    }

    boolean possibly() {
        return certainly || !disputed.isEmpty();
    }

    private static List<Long> differingThrough(long index, Path directory, List<Segment> segments) throws IOException {
        List<Long> differing = new ArrayList<>();
        for (Segment segment : segments) {
            if (segment.firstIndex() > index) break;
            List<RecordHeader> headers = new ArrayList<>();
            SegmentScan.ofCopy(directory, segment, null, index, record -> headers.add(record.header()));
            for (RecordHeader header : headers) {
                if (EntryDigests.contradict(directory, header)) differing.add(header.index());
            }
        }
        return differing;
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
