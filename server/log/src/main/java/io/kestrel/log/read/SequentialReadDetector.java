package io.kestrel.log.read;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognises readers that go through old segments in order: a new read view, a voter that catches up, an index that is
 * being rebuilt. Their next record comes from a {@link SegmentReader} that goes round the page cache, so terabytes can pass
 * without pushing out what purchases need, and with one system call for dozens of entries.
 *
 * <p>This is only a short cut. Whenever it gives null, the caller reads in the ordinary way, which also deals with damage.
 */
public final class SequentialReadDetector implements Closeable {

    /** The last record that one reader was given, and what was read beyond it. */
    private record Place(
            List<Segment> catalogued, Segment segment, RecordHeader header, long offset, long firstPosition) {}

    private static final class ScanState {
        final ReentrantLock lock = new ReentrantLock();
        volatile @Nullable Place place;
        volatile long usedTick;

        @Nullable
        SegmentReader in;
    }

    private interface Use<T> {
        @Nullable
        T at(SegmentReader in, Place place) throws IOException;
    }

    private final SegmentCatalog catalog;
    private final List<ScanState> sequentialReads;
    private final AtomicLong ticks = new AtomicLong();
    private volatile boolean closed;

    /** Each of the readers that can be followed at once keeps a file open. */
    public SequentialReadDetector(SegmentCatalog catalog, int readers) {
        sequentialReads = Stream.generate(ScanState::new).limit(readers).toList();
        this.catalog = catalog;
    }

    /**
     * Notes a record that was read in the ordinary way, in case its reader goes on from there.
     *
     * @param catalogued the catalog's segments from before that read. A sealed segment is cut and written again only
     *     after that list has been replaced, so what was read ahead is good for as long as the list is current.
     */
    void begin(List<Segment> catalogued, Segment segment, LogRecord record, long offset) {
        RecordHeader header = record.header();
        long firstPosition = record.batch() instanceof Batch batch
                ? batch.firstPosition()
                : header.chain().position() + 1;
        ScanState idlest = sequentialReads.getFirst();
        for (ScanState scanState : sequentialReads) {
            if (scanState.usedTick < idlest.usedTick) idlest = scanState;
        }
        if (!idlest.lock.tryLock()) return;
        try {
            end(idlest);
            idlest.place = new Place(catalogued, segment, header, offset, firstPosition);
            idlest.usedTick = ticks.incrementAndGet();
        } finally {
            idlest.lock.unlock();
        }
    }

    @Nullable
    RecordHeader header(long index) {
        return follow(index, (_, place) -> place.header);
    }

    @Nullable
    LogRecord record(long index, long mostBytes) {
        return follow(index, (in, at) -> at.header.payloadBytes() > mostBytes ? null : recordAt(in, at));
    }

    /** Pages of events end anywhere, so a reader may want the same batch again, or else the one that follows it. */
    @Nullable
    LogRecord recordHolding(long position, long mostBytes) {
        for (ScanState scanState : sequentialReads) {
            if (!(scanState.place instanceof Place place)) continue;
            long through = place.header.chain().position();
            if (position < place.firstPosition || position > through + 1) continue;
            LogRecord record = record(place.header.index() + (position > through ? 1 : 0), mostBytes);
            if (record != null && record.holds(position)) return record;
        }
        return null;
    }

    @Override
    public void close() {
        closed = true;
        for (ScanState scanState : sequentialReads) {
            scanState.lock.lock();
            try {
                end(scanState);
            } finally {
                scanState.lock.unlock();
            }
        }
    }

    private <T> @Nullable T follow(long index, Use<T> use) {
        for (ScanState scanState : sequentialReads) {
            if (!leadsTo(scanState.place, index) || !scanState.lock.tryLock()) continue;
            try {
                Place place = scanState.place;
                if (closed || place == null || !leadsTo(place, index)) continue;
                // Asking for one record twice is no sign that more will follow.
                if (scanState.in == null && index == place.header.index()) continue;
                T found = step(scanState, place, index, use);
                if (found != null) return found;
                end(scanState);
            } catch (IOException e) {
                end(scanState);
            } finally {
                scanState.lock.unlock();
            }
        }
        return null;
    }

    @SuppressWarnings("ReferenceEquality") // An equal list may have come back after a truncation.
    private boolean leadsTo(@Nullable Place place, long index) {
        return place != null
                && (index == place.header.index() || index == place.header.index() + 1)
                && place.catalogued == catalog.segments();
    }

    private <T> @Nullable T step(ScanState scanState, Place last, long index, Use<T> use) throws IOException {
        SegmentReader in = scanState.in;
        if (in == null) {
            in = SegmentReader.pastTheCache(last.segment.file(catalog.directory), _ -> {});
            scanState.in = in;
        }
        Place place = last;
        if (index > last.header.index()) {
            long offset = last.offset + last.header.recordBytes();
            RecordHeader header = in.headerAt(offset);
            if (header == null || header.index() != index) return null;
            place = new Place(
                    last.catalogued,
                    last.segment,
                    header,
                    offset,
                    last.header.chain().position() + 1);
            scanState.place = place;
        }
        scanState.usedTick = ticks.incrementAndGet();
        return use.at(in, place);
    }

    private static @Nullable LogRecord recordAt(SegmentReader in, Place place) throws IOException {
        return LogRecord.verified(
                place.header, in.bytesAt(place.offset + place.header.headerBytes(), place.header.payloadBytes()));
    }

    private static void end(ScanState scanState) {
        scanState.place = null;
        scanState.usedTick = 0;
        try (var _ = scanState.in) {
            scanState.in = null;
        } catch (IOException e) {
            // Nothing was written through it.
        }
    }
}
