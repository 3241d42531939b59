package io.kestrel.log.read;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.EventBlock;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.StoredUnit;
import io.kestrel.log.compress.DamagedBlockException;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.DyingDiskException;
import io.kestrel.log.io.LargeCopies;
import io.kestrel.log.io.Quarantine;
import io.kestrel.log.segment.DamageList;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.OffsetIndexFile;
import io.kestrel.log.segment.Offsets;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentDigests;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.log.segment.SegmentScan;
import io.kestrel.log.segment.SegmentTable;
import io.kestrel.log.segment.Waypoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verified reads from any thread. They take no lock unless what they read fails to verify. */
public final class LogReader {
    private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);
    private static final int TYPICAL_BLOCK_BYTES = 4096;
    private static final int MAX_UNCHECKED_BYTES = 64 << 10;

    /** A read within one segment. It gives null if the bytes are not the ones asked for. */
    private interface Attempt<T> {
        @Nullable
        T read(SegmentFile records, Offsets offsets) throws IOException;
    }

    private enum By {
        INDEX,
        POSITION
    }

    /** How sure a read must be that the file is this log's, and not another with good checksums. */
    public enum Proof {
        /** For all that a client may be given. */
        REQUIRED,
        /** Waived while the segment's digest is out of reach: it takes a running replica to bring it within reach. */
        IF_POSSIBLE,
        NONE
    }

    public final SegmentDigestResolver digestResolver;
    private final SegmentCatalog catalog;
    private final SequentialReadDetector sequentialReads;
    private final DamageList damage;
    private final ChainHead origin;

    public LogReader(
            SegmentCatalog catalog, SequentialReadDetector sequentialReads, DamageList damage, ChainHead origin) {
        this.catalog = catalog;
        this.sequentialReads = sequentialReads;
        this.damage = damage;
        this.origin = origin;
        this.digestResolver = new SegmentDigestResolver(catalog, this, damage);
    }

    public Fingerprint fingerprint(long index) {
        return fingerprint(index, Proof.IF_POSSIBLE);
    }

    public Fingerprint fingerprint(long index, Proof proof) {
        if (index == 0) return new Fingerprint(0, 0, origin);
        Fingerprint tip = catalog.tip();
        if (index == tip.index()) return tip;
        Fingerprint start = catalog.start();
        if (index == start.index()) return start;
        return header(index, proof).fingerprint();
    }

    public RecordHeader header(long index, Proof proof) {
        return read(By.INDEX, index, proof, (records, offsets) -> {
            RecordHeader header = headerAt(records, offsets.entry(index), index);
            return header != null && isAsWritten(header, offsets) ? header : null;
        });
    }

    public long term(long index) {
        if (index < 1 || index > catalog.tip().index()) return 0;
        SegmentTable table = catalog.tableInMemory(catalog.ofIndex(index).segment());
        long term = provenTerm(table, index);
        if (table == null && sequentialReads.header(index) instanceof RecordHeader next && isOwn(next))
            return next.fingerprint().term();
        try {
            return term != 0 ? term : fingerprint(index).term();
        } catch (NoSuchElementException truncatedMeanwhile) {
            return 0;
        }
    }

    /** Whether {@link #term} would read no file. */
    public boolean hasTermInMemory(long index) {
        if (index < 1 || index > catalog.tip().index()) return true;
        return provenTerm(catalog.tableInMemory(catalog.ofIndex(index).segment()), index) != 0;
    }

    private long provenTerm(@Nullable SegmentTable table, long index) {
        return table == null || !table.isProven() || catalog.unlinked.covers(index) ? 0 : table.term(index);
    }

    public LogRecord record(long index, Proof proof) {
        return read(
                By.INDEX, index, proof, (records, offsets) -> recordAt(records, offsets, offsets.entry(index), index));
    }

    /** For a reader who may well want the next record too. */
    public LogRecord recordInOrder(long index, Proof proof) {
        if (index <= catalog.tip().index()
                && sequentialReads.record(index, Long.MAX_VALUE) instanceof LogRecord next
                && isOwn(next.header())
                && hasItsPayload(next)) return next;
        List<Segment> catalogued = catalog.segments();
        return read(By.INDEX, index, proof, (records, offsets) -> beginScanState(catalogued, records, offsets, index));
    }

    /** The same, unless it holds a batch that is larger than {@code mostBytes}. */
    public Optional<LogRecord> recordInOrder(long index, Proof proof, long mostBytes) {
        if (index <= catalog.tip().index()
                && sequentialReads.record(index, mostBytes) instanceof LogRecord next
                && isOwn(next.header())
                && hasItsPayload(next)) return Optional.of(next);
        List<Segment> catalogued = catalog.segments();
        return read(By.INDEX, index, proof, (records, offsets) -> {
            if (headerAt(records, offsets.entry(index), index) instanceof RecordHeader header
                    && header.kind() == LogEntry.Kind.BATCH
                    && header.payloadBytes() > mostBytes) return Optional.<LogRecord>empty();
            return beginScanState(catalogued, records, offsets, index) instanceof LogRecord record
                    ? Optional.of(record)
                    : null;
        });
    }

    /** See {@link PieceReader} for how far it is verified. */
    public EntryPiece piece(long index, Proof proof, int offset, int mostBytes) {
        return read(By.INDEX, index, proof, (records, offsets) -> {
            int recordAt = offsets.entry(index);
            RecordHeader header = headerAt(records, recordAt, index);
            if (header == null || !isAsWritten(header, offsets)) return null;
            return PieceReader.read(records, recordAt, header, offset, mostBytes);
        });
    }

    /** The digest of the chains that an entry follows. Only the start of its batch is held, which may be a large one. */
    public long segmentDigestBefore(long index) {
        RecordHeader header = header(index, Proof.REQUIRED);
        byte[] start = piece(index, Proof.REQUIRED, 0, Batch.HEADER_BYTES).toArray();
        return header.chained()
                ? SegmentDigests.of(
                        Batch.firstPositionIn(start) - 1, Batch.previousHashIn(start), header.previousLink())
                : SegmentDigests.of(header.chain().position(), header.chain().hash(), header.previousLink());
    }

    /** The next waypoint, by {@code throughIndex} at the latest. Each segment ends with one, and a large entry lies between two. */
    public Waypoint waypointAfter(Waypoint from, long throughIndex) {
        long first = from.index() + 1;
        return read(By.INDEX, first, Proof.REQUIRED, (records, offsets) -> {
            int begin = offsets.entry(first);
            if (headerAt(records, begin, first) == null) return null;
            long last = first;
            for (long high = Math.min(throughIndex, catalog.lastIndexOf(catalog.ofIndex(first))); last < high; ) {
                long middle = (last + high + 1) >>> 1;
                if ((long) offsets.entry(middle) - begin < Waypoint.SPACING_BYTES) last = middle;
                else high = middle - 1;
            }
            RecordHeader header = headerAt(records, offsets.entry(last), last);
            if (header != null && last > first && header.recordBytes() > Waypoint.SPACING_BYTES) {
                last--;
                header = headerAt(records, offsets.entry(last), last);
            }
            if (header == null || !isAsWritten(header, offsets)) return null;
            return new Waypoint(
                    header.fingerprint(), from.bytesThrough() + offsets.entry(last) - begin + header.recordBytes());
        });
    }

    /** The record of the chained batch that holds {@code position}. */
    public LogRecord recordHolding(long position) {
        return recordHolding(position, Long.MAX_VALUE).orElseThrow();
    }

    /** The same, unless its payload is larger than {@code mostBytes}. */
    public Optional<LogRecord> recordHolding(long position, long mostBytes) {
        if (position <= catalog.tip().chain().position()
                && sequentialReads.recordHolding(position, mostBytes) instanceof LogRecord next
                && isOwn(next.header())
                && hasItsPayload(next)) return Optional.of(next);
        List<Segment> catalogued = catalog.segments();
        return read(By.POSITION, position, Proof.REQUIRED, (records, offsets) -> {
            long index = offsets.indexReaching(position);
            if (headerAt(records, offsets.entry(index), index) instanceof RecordHeader header
                    && header.payloadBytes() > mostBytes) return Optional.<LogRecord>empty();
            LogRecord record = beginScanState(catalogued, records, offsets, index);
            return record != null && record.holds(position) ? Optional.of(record) : null;
        });
    }

    /** The newest segments, whose offsets are in memory, are left to the page cache: everybody reads them. */
    private @Nullable LogRecord beginScanState(
            List<Segment> catalogued, SegmentFile records, Offsets offsets, long index) throws IOException {
        int offset = offsets.entry(index);
        LogRecord record = recordAt(records, offsets, offset, index);
        if (record != null && offsets instanceof OffsetIndexFile old)
            sequentialReads.begin(catalogued, old.segment(), record, offset);
        return record;
    }

    /** The verified block that holds an event. */
    public EventBlock blockAt(long position) {
        return read(By.POSITION, position, Proof.REQUIRED, (records, offsets) -> {
            EventBlock block = blockAt(records, offsets.event(position), position);
            // Opening may wait, so it is done here on behalf of the reads that must not. They take no compressed file.
            if (block != null && !records.isCompressed())
                catalog.files.nonBlocking.open(catalog.ofPosition(position), catalog.segments());
            return block;
        });
    }

    /** The same, or null if that might mean waiting. */
    public @Nullable EventBlock cachedBlockAt(long position) {
        return position <= catalog.tip().chain().position() ? CachedEventReader.read(catalog, position) : null;
    }

    public static @Nullable RecordHeader headerAt(SegmentFile records, int offset, long index) throws IOException {
        RecordHeader header = offset < 0 ? null : records.headerAt(offset);
        return header != null && header.index() == index ? header : null;
    }

    private @Nullable LogRecord recordAt(SegmentFile records, Offsets offsets, int offset, long index)
            throws IOException {
        RecordHeader header = headerAt(records, offset, index);
        if (header == null || !isAsWritten(header, offsets)) return null;
        if (header.payloadBytes() > MAX_UNCHECKED_BYTES && header.recordBytes() > records.size() - offset) return null;
        byte[] payload = LargeCopies.allocate(header.payloadBytes());
        int read = records.read((long) offset + header.headerBytes(), payload, 0);
        LogRecord record = read < payload.length ? null : LogRecord.verified(header, payload);
        return record != null && hasItsPayload(record) ? record : null;
    }

    private boolean isAsWritten(RecordHeader header, Offsets offsets) throws IOException {
        return offsets.vouchesFor(header) && !catalog.unlinked.forOneRead().contradicts(header);
    }

    private boolean hasItsPayload(LogRecord record) {
        return !catalog.unlinked.forOneRead().contradictsThePayloadOf(record);
    }

    private static @Nullable EventBlock blockAt(SegmentFile records, Offsets.Extent extent, long position)
            throws IOException {
        if (extent.offset() < 0) return null;
        long gap = (long) extent.nextOffset() - extent.offset();
        boolean gapIsUseful = gap > StoredUnit.START_BYTES && gap <= MAX_UNCHECKED_BYTES;
        byte[] bytes = new byte[gapIsUseful ? (int) gap : TYPICAL_BLOCK_BYTES];
        int read;
        try {
            read = records.read(extent.offset(), bytes, 0);
        } catch (IOException e) {
            if (!Disk.isUnreadable(e)) throw e;
            // The bad sector may lie beyond the block.
            bytes = new byte[StoredUnit.START_BYTES];
            read = records.read(extent.offset(), bytes, 0);
        }
        if (StoredUnit.checksum(bytes, 0) != extent.checksum()) return null;
        int length = StoredUnit.length(bytes, 0);
        if (length > read) {
            if (length > records.size() - extent.offset()) return null;
            bytes = Arrays.copyOf(bytes, length);
            records.read((long) extent.offset() + read, bytes, read);
        }
        return StoredUnit.read(bytes, position);
    }

    private boolean isOwn(RecordHeader header) {
        try {
            Attempt<RecordHeader> check = (_, offsets) -> isAsWritten(header, offsets) ? header : null;
            SegmentCatalog.Span span = catalog.ofIndex(header.index());
            return header.index() >= span.segment().firstIndex() && tryOnce(span, true, check) != null;
        } catch (IOException leftToTheOrdinaryRead) {
            return false;
        }
    }

    private <T> T read(By by, long wanted, Proof proof, Attempt<T> attempt) {
        try {
            T found = tryOnce(locate(by, wanted), proof != Proof.NONE, attempt);
            return found != null ? found : readCarefully(by, wanted, proof, attempt);
        } catch (DyingDiskException e) {
            // The attempt to repair it stops the node.
            damage.add(locate(by, wanted).segment());
            throw unreadable(locate(by, wanted), by, wanted, "read");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the log in " + catalog.directory, e);
        }
    }

    /** Rules out a race with a truncation or repair, a missing digest and a bad offset index before it calls the segment damaged. */
    private <T> T readCarefully(By by, long wanted, Proof proof, Attempt<T> attempt) throws IOException {
        catalog.rewriting.lock();
        try {
            SegmentCatalog.Span span = locate(by, wanted);
            boolean proven = proof != Proof.NONE && digestResolver.reach(span);
            if (!proven && proof == Proof.REQUIRED)
                throw unreadable(span, by, wanted, "checked against what follows it");
            T found = tryOnce(span, proven, attempt);
            if (found == null && needsScan(span, proven)) {
                span = locate(by, wanted);
                rebuildOffsets(span);
                found = tryOnce(span, proven, attempt);
            }
            if (found != null) return found;
            damage.add(span.segment());
            throw unreadable(span, by, wanted, "read");
        } finally {
            catalog.rewriting.unlock();
        }
    }

    /** A table that was made before the digest was known gets a second chance, unless the segment awaits repair. */
    private boolean needsScan(SegmentCatalog.Span span, boolean proven) {
        SegmentTable table = catalog.tableInMemory(span.segment());
        return table == null || (proven && !table.isProven() && !damage.has(span.segment()));
    }

    private DamagedLogException unreadable(SegmentCatalog.Span span, By by, long wanted, String how) {
        String what = (by == By.INDEX ? "entry " : "the event at position ") + wanted + " cannot be " + how;
        return new DamagedLogException(span.segment().file(catalog.directory), what);
    }

    private void rebuildOffsets(SegmentCatalog.Span span) throws IOException {
        var scan = SegmentScan.of(catalog, span.segment(), catalog.lastIndexOf(span), null, _ -> {});

        damage.note(scan);
        catalog.remember(scan.table());
        repairOffsetIndex(scan);
    }

    public void repairOffsetIndex(SegmentScan scan) throws IOException {
        catalog.awaitOffsetIndex();
        Segment segment = scan.table().segment();
        if (scan.holes().isEmpty() && scan.table().isProven() && !scan.matchesOffsetIndex(catalog.directory)) {

            // A new file also leaves any bad sector behind.
            Path old = segment.offsetIndex(catalog.directory);
            if (Files.exists(old)) Disk.unlessFull(() -> new Quarantine(catalog.directory).move(old));
            Files.deleteIfExists(old);
            if (catalog.writeOffsetIndex(scan.table(), Objects.requireNonNull(scan.end()))) {
                damage.offsetIndexRebuilt();
                LOG.warn("{} was missing or damaged, and has been rebuilt", segment.offsetIndex(catalog.directory));
            }
        }
        // What is open may be a file that has been replaced since.
        catalog.files.forget(segment);
    }

    private @Nullable Offsets offsetsOf(SegmentCatalog.Span span, boolean proven) throws IOException {
        Segment segment = span.segment();
        SegmentTable table = catalog.tableInMemory(segment);
        if (table != null && table.isProven()) return table;
        if (table != null && !proven) return new Offsets.Unverified(table);
        if (!(span.next() instanceof Segment next)) return null;
        if (!proven) return new Offsets.Unverified(offsetIndexFile(segment, next, 0));
        return catalog.segmentDigests.at(next.firstIndex() - 1) instanceof Long segmentDigest
                ? offsetIndexFile(segment, next, segmentDigest)
                : null;
    }

    private OffsetIndexFile offsetIndexFile(Segment segment, Segment next, long segmentDigest) throws IOException {
        return new OffsetIndexFile(
                catalog.files.offsetIndex(segment), catalog.files.pendingReads, segment, next, segmentDigest);
    }

    private <T> @Nullable T tryOnce(SegmentCatalog.Span span, boolean proven, Attempt<T> attempt) throws IOException {
        while (true) {
            try {
                Offsets offsets = offsetsOf(span, proven);
                return offsets == null ? null : attempt.read(catalog.files.records(span.segment()), offsets);
            } catch (NoSuchFileException | DamagedBlockException e) {
                return null;
            } catch (ClosedByInterruptException e) {
                throw e;
            } catch (ClosedChannelException e) {
                // Closed to make room for another file: open it again.
            } catch (IOException e) {
                if (Disk.isUnreadable(e)) return null;
                throw e;
            }
        }
    }

    private SegmentCatalog.Span locate(By by, long wanted) {
        Fingerprint tip = catalog.tip();
        long first = by == By.INDEX ? 1 : origin.position() + 1;
        long last = by == By.INDEX ? tip.index() : tip.chain().position();
        if (wanted < first || wanted > last) {
            throw new NoSuchElementException("%s %d is not within the log's %d..%d".formatted(by, wanted, first, last));
        }
        SegmentCatalog.Span span = by == By.INDEX ? catalog.ofIndex(wanted) : catalog.ofPosition(wanted);
        if (wanted
                < (by == By.INDEX ? span.segment().firstIndex() : span.segment().firstPosition()))
            throw new DroppedLogException("this read takes only what is on its disk");
        return span;
    }
}
