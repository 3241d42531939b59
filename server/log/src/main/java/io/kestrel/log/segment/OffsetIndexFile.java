package io.kestrel.log.segment;

import io.kestrel.log.batch.StoredBlock;
import io.kestrel.log.batch.StoredUnit;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.NonBlockingFile;
import io.kestrel.log.io.PendingReads;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A finished segment's offsets on disk: {@code offset:4 checksum:4} of each event's {@link StoredUnit}, then {@code offset:4 eventsThrough:4
 * digest:4} for each entry. Checksums and digests are masked with the segment's {@linkplain SegmentDigests digest}, so another log's
 * offset index vouches for nothing. It needs no checksum or version of its own, because one that misleads is rebuilt.
 */
public record OffsetIndexFile(FileChannel file, PendingReads pending, Segment segment, Segment next, long segmentDigest)
        implements Offsets {
    static final int EVENT_BYTES = 8;
    static final int ENTRY_BYTES = 12;

    @Override
    public int entry(long index) throws IOException {
        return intAt(entryAt(index));
    }

    @Override
    public boolean vouchesFor(RecordHeader header) throws IOException {
        return intAt(entryAt(header.index()) + 2 * Integer.BYTES) == mask(header.digest(), segmentDigest);
    }

    @Override
    public Extent event(long position) throws IOException {
        return extentIn(bytesAt(eventAt(segment, position), extentBytes(next, position)), segmentDigest);
    }

    /** As {@link #event}, but null if the page cache does not have it. */
    public static @Nullable Extent cachedEvent(
            NonBlockingFile file, Segment segment, Segment next, long segmentDigest, long position) {
        return file.read(eventAt(segment, position), extentBytes(next, position)) instanceof byte[] bytes
                ? extentIn(bytes, segmentDigest)
                : null;
    }

    private static long eventAt(Segment segment, long position) {
        return (position - segment.firstPosition()) * EVENT_BYTES;
    }

    /** An event's row, and enough further ones to reach the next block. */
    private static int extentBytes(Segment next, long position) {
        return Math.clamp(next.firstPosition() - position, 1, StoredBlock.MOST_EVENTS + 1) * EVENT_BYTES;
    }

    private static Extent extentIn(byte[] rows, long segmentDigest) {
        int offset = Bytes.getInt(rows, 0);
        int at = EVENT_BYTES;
        while (at < rows.length && Bytes.getInt(rows, at) == offset) at += EVENT_BYTES;
        int nextOffset = at < rows.length ? Bytes.getInt(rows, at) : UNKNOWN;
        return new Extent(offset, nextOffset, mask(Bytes.getInt(rows, Integer.BYTES), segmentDigest));
    }

    @Override
    public long indexReaching(long position) throws IOException {
        long low = segment.firstIndex();
        long high = next.firstIndex() - 1;
        while (low < high) {
            long middle = (low + high) >>> 1;
            int eventsThrough = intAt(entryAt(middle) + Integer.BYTES);
            if (eventsThrough > position - segment.firstPosition()) high = middle;
            else low = middle + 1;
        }
        return low;
    }

    /** Whether such a file's bytes have this very record at that offset, in a segment that ends with {@code lastIndex}. */
    static boolean lists(byte[] bytes, long lastIndex, long segmentDigest, RecordHeader header, long offset) {
        long row = bytes.length - (lastIndex - header.index() + 1) * ENTRY_BYTES;
        return header.index() <= lastIndex
                && row >= 0
                && Bytes.getInt(bytes, (int) row) == offset
                && Bytes.getInt(bytes, (int) row + 2 * Integer.BYTES) == mask(header.digest(), segmentDigest);
    }

    /** Its own inverse. */
    static int mask(int checksum, long segmentDigest) {
        return checksum ^ Long.hashCode(segmentDigest);
    }

    private long entryAt(long index) {
        long events = Math.max(0, next.firstPosition() - segment.firstPosition());
        return events * EVENT_BYTES + (index - segment.firstIndex()) * ENTRY_BYTES;
    }

    private int intAt(long offset) throws IOException {
        return Bytes.getInt(bytesAt(offset, Integer.BYTES), 0);
    }

    private byte[] bytesAt(long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) UNKNOWN);
        Disk.read(file, offset, bytes, 0, pending);
        return bytes;
    }
}
