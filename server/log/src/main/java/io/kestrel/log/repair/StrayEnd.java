package io.kestrel.log.repair;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Quarantine;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentScan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Another log's files whose names sort after this log's last. Taken for its end, they would give the node terms and entries that it
 * never had, behind a hole that nobody can fill.
 *
 * <p>The log's own end is the segment that was never finished, and so has no offset index, and in which the sync mark lies. If the
 * next file does not go on from there, it and all later ones are strays. Damage to a finished segment cannot look like that, since
 * the mark is synced before each new segment is begun.
 */
final class StrayEnd {
    private static final Logger LOG = LoggerFactory.getLogger(StrayEnd.class);

    /** Strays may begin before the mark too. A start must not look at every file. */
    private static final int MOST_CANDIDATES = 4;

    private StrayEnd() {}

    /** Only looks, and reads no file unless one that is not the last lacks its offset index. */
    static List<Segment> among(List<Segment> segments, Path directory, long mark) throws IOException {
        if (mark == 0) return List.of();
        int end = segments.size() - 1;
        while (end > 0 && segments.get(end - 1).firstIndex() > mark + 1) end--;
        for (int i = Math.max(0, end - MOST_CANDIDATES); i < end; i++) {
            if (endsTheLog(segments.get(i), segments.get(i + 1), directory, mark))
                return List.copyOf(segments.subList(i + 1, segments.size()));
        }
        return List.of();
    }

    private static boolean endsTheLog(Segment segment, Segment next, Path directory, long mark) throws IOException {
        if (Files.exists(segment.offsetIndex(directory))) return false;
        SegmentScan scan = SegmentScan.ofTail(directory, segment, mark);
        long last = scan.table().lastIndex();
        // After a power cut the mark may lag. If the next file then begins before it, either may be the stray.
        boolean holdsTheMark = last == mark || (last > mark && next.firstIndex() > mark);
        if (!holdsTheMark || !(scan.chainAtEnd() instanceof ChainHead chain)) return false;
        return !next.equals(new Segment(last + 1, chain.position() + 1))
                || SegmentScan.through(last + 1, directory, next, chain, _ -> {})
                                .brokenAtIndex()
                        != 0;
    }

    /** From the back, so that a crash leaves what the next start judges alike. */
    static void setAside(List<Segment> strays, Path directory) throws IOException {
        for (Segment stray : strays.reversed()) {
            Path file = stray.file(directory);
            Files.deleteIfExists(stray.offsetIndex(directory));
            LOG.warn("{} is no part of this log, and is now {}", file, new Quarantine(directory).move(file));
        }
    }
}
