package io.kestrel.log.segment;

import io.kestrel.log.io.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The terms of the entries just outside a segment, each from one header. They only serve to find {@link Suspects}. So what
 * cannot be read says nothing, and is left to those who need that file.
 *
 * @param segments all of the log's, in order
 */
record SegmentEdges(Path directory, List<Segment> segments) {
    /** Whether the segment before ends with a higher term than this one begins with. */
    boolean termFallsInto(SegmentTable table) {
        long first = table.segment().firstIndex();
        return table.entry(first) != Offsets.UNKNOWN
                && beside(table.segment(), -1) instanceof Segment before
                && headerAt(before, lastOffsetIn(before), first - 1) instanceof RecordHeader last
                && last.fingerprint().term() > table.term(first);
    }

    /** Whether the next segment begins with a lower term than this one ends with. */
    boolean termFallsAfter(SegmentTable table) {
        long last = table.lastIndex();
        return table.entry(last) != Offsets.UNKNOWN
                && beside(table.segment(), 1) instanceof Segment next
                && headerAt(next, 0, last + 1) instanceof RecordHeader first
                && first.fingerprint().term() < table.term(last);
    }

    private @Nullable Segment beside(Segment segment, int step) {
        int at = Collections.binarySearch(segments, segment, Comparator.comparingLong(Segment::firstIndex));
        return at >= 0 && at + step >= 0 && at + step < segments.size() ? segments.get(at + step) : null;
    }

    /** By the offset index's word alone. A header's checksum covers its offset, so a wrong one finds none. */
    private int lastOffsetIn(Segment finished) {
        try (var file = FileChannel.open(finished.offsetIndex(directory))) {
            byte[] offset = new byte[Integer.BYTES];
            long row = file.size() - OffsetIndexFile.ENTRY_BYTES;
            boolean found = row >= 0 && file.read(ByteBuffer.wrap(offset), row) == offset.length;
            return found ? Bytes.getInt(offset, 0) : Offsets.UNKNOWN;
        } catch (IOException _) {
            return Offsets.UNKNOWN;
        }
    }

    private @Nullable RecordHeader headerAt(Segment segment, int offset, long index) {
        if (offset < 0) return null;
        try (var file = SegmentFile.open(segment.file(directory))) {
            byte[] bytes = new byte[RecordHeader.BYTES];
            if (file.read(offset, bytes, 0) < bytes.length) return null;
            RecordHeader header = RecordHeader.decode(bytes, 0, offset);
            return header != null && header.index() == index ? header : null;
        } catch (IOException _) {
            return null;
        }
    }
}
