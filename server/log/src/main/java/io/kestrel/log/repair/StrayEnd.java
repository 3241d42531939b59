package io.kestrel.log.repair;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Quarantine;
import io.kestrel.log.read.LogReader;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.log.segment.SegmentScan;
import io.kestrel.log.segment.SegmentTable;
import io.kestrel.log.write.DataLossMarker;
import io.kestrel.log.write.SyncMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Another log's files whose names sort after this log's last. Taken for its end, they would give the node terms and entries that it
 * never had, behind a hole that nobody can fill.
 *
 * <p>The log's own end is the segment that was never finished, and so has no offset index, and that holds the marked entry. If the
 * next file does not go on from there, it and all later ones are strays. Damage to a finished segment cannot look like that, since
 * the mark is synced before each new segment is begun.
 *
 * @param isCertain false if the mark is lost or may lag. The node must then count as having lost what the strays hold.
 */
record StrayEnd(List<Segment> strays, boolean isCertain) {
    private static final Logger LOG = LoggerFactory.getLogger(StrayEnd.class);
    private static final StrayEnd NONE = new StrayEnd(List.of(), true);

    /** Strays may begin before the mark too. A start must not look at every file. */
    private static final int MOST_CANDIDATES = 4;

    /**
     * Only looks, and reads no file unless one that is not the last lacks its offset index.
     *
     * @param marked null if the mark is lost
     */
    static StrayEnd among(List<Segment> segments, Path directory, SyncMark.@Nullable Reading marked)
            throws IOException {
        long mark = marked == null ? 0 : marked.index();
        int end = segments.size() - 1;
        while (mark > 0 && end > 0 && segments.get(end - 1).firstIndex() > mark + 1) end--;
        for (int i = Math.max(0, end - MOST_CANDIDATES); i < end; i++) {
            Segment segment = segments.get(i);
            Segment next = segments.get(i + 1);
            if (Files.exists(segment.offsetIndex(directory))) continue;
            SegmentScan scan = SegmentScan.ofTail(directory, segment, mark);
            long last = scan.table().lastIndex();
            if (last < mark || leadsTo(scan, next, directory) || goesOnFromWithin(segment, next, directory, mark))
                continue;
            List<Segment> later = List.copyOf(segments.subList(i + 1, segments.size()));
            // A stray reaches the mark's index as well as any. If the next file begins before it, either may be the
            // stray.
            if (marked != null && holds(marked.entry(), scan, directory) && (last == mark || next.firstIndex() > mark))
                return new StrayEnd(later, marked.exact());
            if (last >= segment.firstIndex() && followsAFinishedOne(segments, i, directory))
                return new StrayEnd(later, false);
        }
        return NONE;
    }

    /** The entry is at most the scan's last. */
    private static boolean holds(@Nullable Fingerprint entry, SegmentScan scan, Path directory) throws IOException {
        if (entry == null) return false;
        SegmentTable table = scan.table();
        if (entry.index() < table.segment().firstIndex()) return false;
        try (var file = SegmentFile.open(table.segment().file(directory))) {
            return LogReader.headerAt(file, table.entry(entry.index()), entry.index()) instanceof RecordHeader header
                    && header.fingerprint().equals(entry);
        }
    }

    private static boolean followsAFinishedOne(List<Segment> segments, int i, Path directory) throws IOException {
        if (i == 0) return true;
        Segment before = segments.get(i - 1);
        return Files.exists(before.offsetIndex(directory))
                && leadsTo(
                        SegmentScan.ofTail(directory, before, segments.get(i).firstIndex() - 1),
                        segments.get(i),
                        directory);
    }

    /** By its name and its hash chains. True also if damage hides that. */
    private static boolean leadsTo(SegmentScan scan, Segment next, Path directory) throws IOException {
        if (!(scan.end() instanceof Fingerprint end)) return true;
        long first = scan.table().lastIndex() + 1;
        return next.equals(new Segment(first, end.chain().position() + 1))
                && SegmentScan.ofCopy(directory, next, end, first, _ -> {}).brokenAtIndex() == 0;
    }

    /** A file whose end could not be read is left as it is, and so may hold more entries than its segment. */
    private static boolean goesOnFromWithin(Segment segment, Segment next, Path directory, long mark)
            throws IOException {
        SegmentScan before = SegmentScan.ofCopy(directory, segment, null, next.firstIndex() - 1, _ -> {});
        if (!(before.end() instanceof Fingerprint end)
                || !next.equals(
                        new Segment(before.table().lastIndex() + 1, end.chain().position() + 1))) return false;
        SegmentScan after = SegmentScan.ofCopy(directory, next, end, Long.MAX_VALUE, _ -> {});
        return after.brokenAtIndex() == 0 && after.table().lastIndex() >= mark;
    }

    /** From the back, so that a crash leaves what the next start judges alike. */
    void setAside(Path directory) throws IOException {
        if (!isCertain) new DataLossMarker(directory).write(strays.getLast().firstIndex());
        for (Segment stray : strays.reversed()) {
            Path file = stray.file(directory);
            Files.deleteIfExists(stray.offsetIndex(directory));
            LOG.warn("{} is no part of this log, and is now {}", file, new Quarantine(directory).move(file));
        }
    }
}
