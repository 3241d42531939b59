package io.kestrel.log;

import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verified reads from any thread. They take no lock unless what they read fails to verify. */
final class LogReader {
    private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);
    private static final int TYPICAL_EVENT_BYTES = 1024;
    private static final int MAX_UNCHECKED_BYTES = 64 << 10;

    /** A read within one segment. It gives null if the bytes are not the ones asked for. */
    private interface Attempt<T> {
        @Nullable
        T read(FileChannel records, Offsets offsets) throws IOException;
    }

    private enum By {
        INDEX,
        POSITION
    }

    private final Catalog catalog;
    private final Trails trails;
    private final DamageList damage;
    private final ChainHead origin;

    LogReader(Catalog catalog, Trails trails, DamageList damage, ChainHead origin) {
        this.catalog = catalog;
        this.trails = trails;
        this.damage = damage;
        this.origin = origin;
    }

    Fingerprint fingerprint(long index) {
        if (index == 0) return new Fingerprint(0, 0, origin);
        Fingerprint tip = catalog.tip();
        if (index == tip.index()) return tip;
        return header(index).fingerprint();
    }

    RecordHeader header(long index) {
        return read(By.INDEX, index, (records, offsets) -> headerAt(records, offsets.entry(index), index));
    }

    long term(long index) {
        if (index < 1 || index > catalog.tip().index()) return 0;
        SegmentTable table = catalog.tableInMemory(catalog.ofIndex(index).segment());
        long term = table == null ? 0 : table.term(index);
        if (table == null && trails.header(index) instanceof RecordHeader next)
            return next.fingerprint().term();
        try {
            return term != 0 ? term : fingerprint(index).term();
        } catch (NoSuchElementException truncatedMeanwhile) {
            return 0;
        }
    }

    LogRecord record(long index) {
        return read(By.INDEX, index, (records, offsets) -> recordAt(records, offsets.entry(index), index));
    }

    /** For a reader who may well want the next record too. */
    LogRecord recordInOrder(long index) {
        if (index <= catalog.tip().index() && trails.record(index) instanceof LogRecord next) return next;
        List<Segment> catalogued = catalog.segments();
        return read(By.INDEX, index, (records, offsets) -> beginTrail(catalogued, records, offsets, index));
    }

    /** The record of the chained batch that holds {@code position}. */
    LogRecord recordHolding(long position) {
        if (position <= catalog.tip().chain().position() && trails.recordHolding(position) instanceof LogRecord next)
            return next;
        List<Segment> catalogued = catalog.segments();
        return read(By.POSITION, position, (records, offsets) -> {
            LogRecord record = beginTrail(catalogued, records, offsets, offsets.indexReaching(position));
            return record != null && record.holds(position) ? record : null;
        });
    }

    /** The newest segments, whose offsets are in memory, are left to the page cache: everybody reads them. */
    private @Nullable LogRecord beginTrail(List<Segment> catalogued, FileChannel records, Offsets offsets, long index)
            throws IOException {
        int offset = offsets.entry(index);
        LogRecord record = recordAt(records, offset, index);
        if (record != null && offsets instanceof Sidecar old) trails.begin(catalogued, old.segment(), record, offset);
        return record;
    }

    StoredEvent event(long position) {
        return read(By.POSITION, position, (records, offsets) -> eventAt(records, offsets.event(position), position));
    }

    static @Nullable RecordHeader headerAt(FileChannel records, int offset, long index) throws IOException {
        byte[] bytes = new byte[RecordHeader.BYTES];
        if (offset < 0 || Disk.read(records, offset, bytes, 0) < bytes.length) return null;
        RecordHeader header = RecordHeader.decode(bytes, 0, offset);
        return header != null && header.index() == index ? header : null;
    }

    private static @Nullable LogRecord recordAt(FileChannel records, int offset, long index) throws IOException {
        RecordHeader header = headerAt(records, offset, index);
        if (header == null) return null;
        if (header.payloadBytes() > MAX_UNCHECKED_BYTES && header.recordBytes() > records.size() - offset) return null;
        byte[] payload = new byte[header.payloadBytes()];
        int read = Disk.read(records, (long) offset + RecordHeader.BYTES, payload, 0);
        return read < payload.length ? null : LogRecord.verified(header, payload);
    }

    private static @Nullable StoredEvent eventAt(FileChannel records, Offsets.Extent extent, long position)
            throws IOException {
        if (extent.offset() < 0) return null;
        long gap = (long) extent.nextOffset() - extent.offset();
        boolean gapIsUseful = gap > EventRecord.HEADER_BYTES && gap <= MAX_UNCHECKED_BYTES;
        byte[] bytes = new byte[gapIsUseful ? (int) gap : TYPICAL_EVENT_BYTES];
        int read = Disk.read(records, extent.offset(), bytes, 0);
        int length = EventRecord.length(bytes, 0);
        if (length > read) {
            if (length > records.size() - extent.offset()) return null;
            bytes = Arrays.copyOf(bytes, length);
            Disk.read(records, (long) extent.offset() + read, bytes, read);
        }
        return EventRecord.isIntact(bytes, 0, position) ? EventRecord.decode(bytes, 0, position) : null;
    }

    private <T> T read(By by, long wanted, Attempt<T> attempt) {
        try {
            T found = tryOnce(locate(by, wanted), attempt);
            return found != null ? found : readCarefully(by, wanted, attempt);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the log in " + catalog.directory, e);
        }
    }

    /** Rules out a race with a truncation or repair, and then a bad sidecar, before it calls the segment damaged. */
    private <T> T readCarefully(By by, long wanted, Attempt<T> attempt) throws IOException {
        catalog.rewriting.lock();
        try {
            Catalog.Span span = locate(by, wanted);
            T found = tryOnce(span, attempt);
            if (found == null && catalog.tableInMemory(span.segment()) == null) {
                span = locate(by, wanted);
                rebuildOffsets(span);
                found = tryOnce(span, attempt);
            }
            if (found != null) return found;
            damage.add(span.segment());
            String what = (by == By.INDEX ? "entry " : "the event at position ") + wanted + " cannot be read";
            throw new DamagedLogException(
                    span.segment().file(catalog.directory), span.segment().firstIndex(), what);
        } finally {
            catalog.rewriting.unlock();
        }
    }

    private void rebuildOffsets(Catalog.Span span) throws IOException {
        Segment segment = span.segment();
        var scan = SegmentScan.through(catalog.lastIndexOf(span), catalog.directory, segment, null, bytes -> {});
        catalog.remember(scan.table());
        damage.note(scan);
        if (scan.holes().isEmpty() && catalog.writeSidecar(scan.table())) {
            damage.sidecarRebuilt();
            LOG.warn("{} was missing or damaged, and has been rebuilt", segment.sidecar(catalog.directory));
        }
        catalog.files.forget(segment);
    }

    private <T> @Nullable T tryOnce(Catalog.Span span, Attempt<T> attempt) throws IOException {
        Segment segment = span.segment();
        Segment next = span.next();
        while (true) {
            try {
                Offsets offsets = catalog.tableInMemory(segment);
                if (offsets == null && next != null)
                    offsets = new Sidecar(catalog.files.sidecar(segment), segment, next);
                return offsets == null ? null : attempt.read(catalog.files.records(segment), offsets);
            } catch (NoSuchFileException e) {
                return null;
            } catch (ClosedByInterruptException e) {
                throw e;
            } catch (ClosedChannelException e) {
                // Closed to make room for another file: open it again.
            }
        }
    }

    private Catalog.Span locate(By by, long wanted) {
        Fingerprint tip = catalog.tip();
        long first = by == By.INDEX ? 1 : origin.position() + 1;
        long last = by == By.INDEX ? tip.index() : tip.chain().position();
        if (wanted < first || wanted > last) {
            throw new NoSuchElementException("%s %d is not within the log's %d..%d".formatted(by, wanted, first, last));
        }
        return by == By.INDEX ? catalog.ofIndex(wanted) : catalog.ofPosition(wanted);
    }
}
