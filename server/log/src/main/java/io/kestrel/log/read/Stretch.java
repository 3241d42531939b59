package io.kestrel.log.read;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Waypoint;
import io.kestrel.log.segment.Waypoints;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The entries between two waypoints. One exists only if they lead from the one to the other, with every hash right. */
public final class Stretch {
    /** A header and the objects within it. */
    private static final int ENTRY_OVERHEAD_BYTES = 320;

    private final Waypoints.Interval interval;
    private final List<RecordHeader> headers = new ArrayList<>();
    private final List<byte[]> payloads = new ArrayList<>();

    private Stretch(Waypoints.Interval interval) {
        this.interval = interval;
    }

    /** Null unless these are the very entries of that interval. */
    public static @Nullable Stretch verified(Waypoints.Interval interval, List<LogEntry> entries) {
        var stretch = new Stretch(interval);
        Fingerprint reached = interval.before().entry();
        try {
            for (LogEntry entry : entries) {
                if (entry.index() != reached.index() + 1) return null;
                if (entry.kind() == LogEntry.Kind.BATCH) Batch.parse(entry.payload());
                RecordHeader header = LogRecord.following(reached, entry, 0).header();
                stretch.headers.add(header);
                stretch.payloads.add(entry.payload());
                reached = header.fingerprint();
            }
        } catch (MalformedBatchException _) {
            return null;
        }
        return reached.equals(interval.last().entry()) ? stretch : null;
    }

    Waypoints.Interval interval() {
        return interval;
    }

    /** Each caller gets a batch of its own, since one keeps the blocks that it has unpacked. */
    public LogRecord record(long index) {
        RecordHeader header = headers.get(slotOf(index));
        byte[] payload = payloads.get(slotOf(index));
        return new LogRecord(header, payload, header.chained() ? Batch.parseChecksummed(payload) : null);
    }

    public Fingerprint fingerprint(long index) {
        return headers.get(slotOf(index)).fingerprint();
    }

    public Waypoint waypoint(long index) {
        long bytes = headers.subList(0, slotOf(index) + 1).stream()
                .mapToLong(RecordHeader::recordBytes)
                .sum();
        return new Waypoint(fingerprint(index), interval.before().bytesThrough() + bytes);
    }

    Batch batchAt(long position) {
        return Objects.requireNonNull(
                record(firstIndexThat(entry -> entry.chain().position() >= position))
                        .batch());
    }

    /** @param reaches false up to some entry of this stretch, and true from there on */
    long firstIndexThat(Predicate<Fingerprint> reaches) {
        int low = 0;
        for (int high = headers.size() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (reaches.test(headers.get(middle).fingerprint())) high = middle;
            else low = middle + 1;
        }
        return headers.get(low).index();
    }

    long heapBytes() {
        return interval.bytes() + (long) ENTRY_OVERHEAD_BYTES * headers.size();
    }

    private int slotOf(long index) {
        return Math.toIntExact(index - interval.before().index() - 1);
    }
}
