package io.kestrel.log.segment;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EventRecord;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.segment.EntryDigests.Finding;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a whole segment and checks all of it: checksums, hashes and the chain. It steps over damage. */
public final class SegmentScan {
    private interface Opening {
        SegmentReader open() throws IOException;
    }

    private final Segment segment;
    private final SegmentTable table;
    private final List<Hole> holes = new ArrayList<>();

    /** Null when damage hides it. */
    private @Nullable ChainHead chain;

    /** What was written to this file, if that is still remembered. Any other header counts as damage. */
    private @Nullable SegmentTable written;

    /** Null for a file that is not yet part of a log. A header that they contradict counts as damage. */
    private @Nullable EntryDigests digests;

    private final ByteArrayOutputStream digestRows = new ByteArrayOutputStream();
    /** By their places in the segment. */
    private final BitSet withoutDigests = new BitSet();

    /** Their digests are in dispute, if they have any. */
    private Suspects suspectedBefore = new Suspects();

    private List<Long> unlikeTheOffsetIndex = List.of();
    private final List<Long> outOfOrderAtTheEdges = new ArrayList<>();

    private Consumer<LogRecord> onRecord = _ -> {};
    private NavigableSet<Long> badSectors = new TreeSet<>();
    /** Null until the end of a damaged record has had to be searched for. From then on, records begin only at these offsets. */
    private @Nullable NavigableSet<Long> believed;

    private LongConsumer onBytesRead = _ -> {};
    private long writtenThrough = Long.MAX_VALUE;
    private long unreportedBytes;
    private boolean holdsLargeRecord;
    private boolean compressed;
    private boolean fileHeaderIsDamaged;
    private boolean chainIsInterrupted;
    private long position;
    private long offset;
    private long syncedThrough;
    private long claimedThrough;
    private long brokenAtIndex;

    private SegmentScan(Segment segment, @Nullable ChainHead before) {
        this.segment = segment;
        this.table = new SegmentTable(segment);
        this.chain = before;
        this.position = segment.firstPosition() - 1;
    }

    /**
     * Scans the last segment, whose end only the file itself knows.
     *
     * @param writtenThrough the last entry that is known to have been written, or the highest number if nothing is known
     * @param digests null if they are stale
     */
    public static SegmentScan ofTail(
            Path directory, Segment segment, long writtenThrough, @Nullable EntryDigests digests) throws IOException {
        var scan = new SegmentScan(segment, null);
        scan.writtenThrough = writtenThrough;
        scan.digests = digests;
        scan.read(() -> SegmentReader.of(segment.file(directory), _ -> {}), Long.MAX_VALUE);
        return scan;
    }

    public static SegmentScan through(
            long lastIndex, Path directory, Segment segment, @Nullable ChainHead before, LongConsumer onBytesRead)
            throws IOException {
        return through(lastIndex, directory, segment, before, EntryDigests.in(directory), onBytesRead, _ -> {});
    }

    /** @param onRecord hears of the intact records */
    public static SegmentScan through(
            long lastIndex,
            Path directory,
            Segment segment,
            @Nullable ChainHead before,
            @Nullable EntryDigests digests,
            LongConsumer onBytesRead,
            Consumer<LogRecord> onRecord)
            throws IOException {
        var scan = new SegmentScan(segment, before);
        scan.onRecord = onRecord;
        scan.digests = digests;
        return scan.readThrough(lastIndex, segment.file(directory), onBytesRead);
    }

    /** Scans a file that has just been written, and so through the page cache. {@code onRecord} hears of the intact records. */
    public static SegmentScan ofCopy(
            Path directory, Segment segment, @Nullable ChainHead before, long lastIndex, Consumer<LogRecord> onRecord)
            throws IOException {
        var scan = new SegmentScan(segment, before);
        scan.onRecord = onRecord;
        scan.read(() -> SegmentReader.of(segment.file(directory), _ -> {}), lastIndex);
        return scan;
    }

    /** Scans, from the disk itself, a file that is meant to replace a finished segment's. */
    public static SegmentScan ofDraft(
            Path draft, Segment segment, ChainHead before, long lastIndex, LongConsumer onBytesRead)
            throws IOException {
        return new SegmentScan(segment, before).readThrough(lastIndex, draft, onBytesRead);
    }

    /** Also holds the file against what the running log knows of it. Another log's is one long hole. */
    public static SegmentScan of(
            SegmentCatalog catalog,
            Suspects suspects,
            Segment segment,
            long lastIndex,
            @Nullable ChainHead before,
            LongConsumer onBytesRead,
            Consumer<LogRecord> onRecord)
            throws IOException {
        var scan = new SegmentScan(segment, before);
        scan.onRecord = onRecord;
        scan.digests = EntryDigests.in(catalog.directory);
        scan.suspectedBefore = suspects;
        SegmentTable tail = catalog.tail();
        if (tail.segment().equals(segment)) scan.written = tail;
        scan.readThrough(lastIndex, segment.file(catalog.directory), onBytesRead);
        scan.compareWithNeighbours(catalog.directory, catalog.segments());
        if (scan.written != null) return scan;

        boolean foreign = scan.brokenAtIndex != 0 && catalog.segmentDigests.at(lastIndex) != null;
        if (scan.chain instanceof ChainHead end
                && catalog.segmentDigests.at(scan.table.lastIndex()) instanceof Long segmentDigest) {
            foreign |= SegmentDigests.of(end) != segmentDigest;
            if (!scan.chainIsInterrupted && scan.brokenAtIndex == 0) scan.table.proven();
            if (!foreign && scan.holes.isEmpty() && !scan.withoutDigests.isEmpty())
                scan.unlikeTheOffsetIndex =
                        scan.table.entriesThatDifferFrom(scan.storedOffsetIndex(catalog.directory), segmentDigest);
        }
        if (!foreign) return scan;
        var nothing = new SegmentScan(segment, null);
        nothing.holes.add(Hole.allOf(segment, lastIndex));
        return nothing;
    }

    private SegmentScan readThrough(long lastIndex, Path file, LongConsumer onBytesRead) throws IOException {
        // A copy in the page cache would hide damage to the disk.
        this.onBytesRead = onBytesRead;
        read(() -> SegmentReader.pastTheCache(file, this::count), lastIndex);
        long next = table.lastIndex() + 1;
        if (next <= lastIndex) holes.add(new Hole(next, lastIndex, offset, Hole.OPEN));
        return this;
    }

    /** The listener may sleep to pace the scan, which it must not do while a large record fills the heap. */
    private void count(long bytesRead) {
        unreportedBytes += bytesRead;
        if (holdsLargeRecord) return;
        long bytes = unreportedBytes;
        unreportedBytes = 0;
        onBytesRead.accept(bytes);
    }

    public SegmentTable table() {
        return table;
    }

    public List<Hole> holes() {
        return holes;
    }

    public NavigableSet<Long> badSectors() {
        return badSectors;
    }

    /** Where the last record that was found ends. */
    public long endOffset() {
        return offset;
    }

    /** That of a compressed file. It makes no hole, and takes no peer to repair. */
    public boolean fileHeaderIsDamaged() {
        return fileHeaderIsDamaged;
    }

    public boolean isDamaged() {
        return fileHeaderIsDamaged || !holes.isEmpty();
    }

    /** If so, the offsets of {@link #badSectors} cannot be compared with those of records. */
    public boolean isCompressed() {
        return compressed;
    }

    /** Null if damage hides it. */
    public @Nullable ChainHead chainAtEnd() {
        return holes.isEmpty() || holes.getLast().endOffset() != Hole.OPEN ? chain : null;
    }

    /** For a finished segment without holes. */
    public byte[] toOffsetIndex() {
        return table.toOffsetIndex(SegmentDigests.of(Objects.requireNonNull(chain)));
    }

    /** For a finished segment without holes. */
    public boolean matchesOffsetIndex(Path directory) throws IOException {
        return Arrays.equals(toOffsetIndex(), storedOffsetIndex(directory));
    }

    /** Empty if it cannot be read. */
    private byte[] storedOffsetIndex(Path directory) throws IOException {
        try {
            return Files.readAllBytes(segment.offsetIndex(directory));
        } catch (IOException e) {
            if (e instanceof NoSuchFileException || Disk.isUnreadable(e)) return new byte[0];
            throw e;
        }
    }

    /** Lets {@link #suspects} know of terms that fall from one segment to the next. */
    public void compareWithNeighbours(Path directory, List<Segment> segments) {
        if (withoutDigests.isEmpty()) return;
        var edges = new SegmentEdges(directory, segments);
        if (edges.termFallsInto(table)) outOfOrderAtTheEdges.add(segment.firstIndex());
        if (edges.termFallsAfter(table)) outOfOrderAtTheEdges.add(table.lastIndex());
    }

    /** The {@link Suspects} among the table's entries. A break in the chain is for the other replicas to judge. */
    public List<Long> suspects() {
        if (withoutDigests.isEmpty() || brokenAtIndex != 0) return List.of();
        return Stream.of(table.entriesWhereTermsFall(), outOfOrderAtTheEdges, unlikeTheOffsetIndex)
                .flatMap(List::stream)
                .filter(index -> withoutDigests.get(placeOf(index)))
                .toList();
    }

    /** The table's entries that no digest vouches for, by their places in the segment. */
    public BitSet withoutDigests() {
        return withoutDigests.get(0, Math.max(0, placeOf(table.lastIndex() + 1)));
    }

    /** The holes that these entries would leave, but for those that were not found. They must be in order. */
    public List<Hole> asHoles(List<Long> indexes) {
        List<Hole> runs = new ArrayList<>();
        for (long index : indexes) {
            if (table.entry(index) == Offsets.UNKNOWN) continue;
            var hole = new Hole(index, index, table.entry(index), endOf(index));
            Hole first = !runs.isEmpty() && runs.getLast().lastIndex() == index - 1 ? runs.removeLast() : hole;
            runs.add(new Hole(first.firstIndex(), index, first.offset(), hole.endOffset()));
        }
        return runs;
    }

    private long endOf(long index) {
        if (table.entry(index + 1) != Offsets.UNKNOWN) return table.entry(index + 1);
        return holes.stream()
                .filter(hole -> hole.firstIndex() == index + 1)
                .mapToLong(Hole::offset)
                .findFirst()
                .orElse(offset);
    }

    private int placeOf(long index) {
        return Math.toIntExact(index - segment.firstIndex());
    }

    /** Whether the log's {@link EntryDigests} should be written from this scan, which shows nothing against the segment. */
    public boolean fillsGapsInDigests() {
        return !withoutDigests.isEmpty()
                && holes.isEmpty()
                && brokenAtIndex == 0
                && (written != null || table.isProven());
    }

    byte[] digestRows() {
        return digestRows.toByteArray();
    }

    /** The highest entry that some record says had been synced. */
    public long syncedThrough() {
        return syncedThrough;
    }

    /** The same, by the word of headers that were not believed because they may be a client's data. */
    public long claimedThrough() {
        return claimedThrough;
    }

    /** The first intact entry that does not follow from the intact one before it, or 0. */
    public long brokenAtIndex() {
        return brokenAtIndex;
    }

    private void read(Opening file, long lastIndex) throws IOException {
        try (SegmentReader in = file.open()) {
            badSectors = in.badSectors();
            compressed = in instanceof DecompressingReader;
            fileHeaderIsDamaged = in instanceof DecompressingReader blocks && blocks.headerIsDamaged();
            while (table.lastIndex() < lastIndex) {
                RecordHeader header = believed == null || believed.contains(offset) ? in.headerAt(offset) : null;
                if (header != null && header.index() == table.lastIndex() + 1 && isPlausible(header, offset)) {
                    if (header.payloadBytes() > LargeEntryLock.SMALL_ENTRY_BYTES) readLargeRecord(in, header);
                    else readRecord(in, header);
                } else if (!skipToNextHeader(in, lastIndex)) {
                    return;
                }
            }
        } catch (NoSuchFileException e) {
            // A deleted segment is one long hole, like an empty one.
        }
    }

    private void readLargeRecord(SegmentReader in, RecordHeader header) throws IOException {
        holdsLargeRecord = true;
        try (var _ = LargeEntryLock.forEntryOf(header.payloadBytes())) {
            readRecord(in, header);
        }
        holdsLargeRecord = false;
        count(0);
    }

    private void readRecord(SegmentReader in, RecordHeader header) throws IOException {
        LogRecord record = verified(header, in.bytesAt(offset + RecordHeader.BYTES, header.payloadBytes()));
        if (record == null) {
            holes.add(new Hole(header.index(), header.index(), offset, offset + header.recordBytes()));
        } else if (brokenAtIndex == 0 && !follows(record)) {
            brokenAtIndex = header.index();
        }
        if (record != null && brokenAtIndex == 0) onRecord.accept(record);
        table.put(header, offset, record == null ? null : record.batch());
        digestRows.write(EntryDigests.rowOf(header));
        if (!isKnown(header)) withoutDigests.set(placeOf(header.index()));
        chain = header.chain();
        position = chain.position();
        offset += header.recordBytes();
        syncedThrough = Math.max(syncedThrough, header.syncedThrough());
    }

    private @Nullable LogRecord verified(RecordHeader header, byte @Nullable [] payload) {
        if (payload == null || !header.vouchesFor(payload)) return null;
        if (!header.chained()) return new LogRecord(header, payload, null);
        try {
            Batch batch = Batch.parse(payload);
            boolean belongs = batch.head().equals(header.chain()) && batch.firstPosition() > position;
            return belongs ? new LogRecord(header, payload, batch) : null;
        } catch (MalformedBatchException e) {
            return null;
        }
    }

    private boolean follows(LogRecord record) {
        if (chain == null) return true;
        Batch batch = record.batch();
        return batch == null ? chain.equals(record.header().chain()) : chain.accepts(batch);
    }

    private boolean skipToNextHeader(SegmentReader in, long lastIndex) throws IOException {
        if (believed == null) {
            long following = Math.min(table.lastIndex() + 2, lastIndex);
            if (HeaderSearch.beforeAFlip(offset, in) instanceof RecordHeader flipped
                    && resumeAt(offset + flipped.recordBytes(), in, following, this::isPlausible)) return true;
            HeaderSearch.PastEvents end = HeaderSearch.pastEvents(offset, in);
            if (resumeAt(
                    end.offset(), in, following, end.endsTheRecord() ? this::mayLieBeyondTheDamage : this::isNoForgery))
                return true;
            believed = HeaderSearch.from(end.offset(), in, this::mayLieBeyondTheDamage, (header, _) -> isKnown(header));
        }
        for (long at : believed.tailSet(offset + RecordHeader.BYTES, true)) {
            if (resumeAt(at, in, lastIndex, this::isNoForgery)) return true;
        }
        return false;
    }

    private boolean mayLieBeyondTheDamage(RecordHeader header, long at) throws IOException {
        return header.index() > table.lastIndex() + 1
                && isPlausible(header, at)
                && findingOn(header) != Finding.OF_ANOTHER_CHAIN;
    }

    /**
     * For a header that had to be searched for, and so may be a client's data. In the log's last record no real one follows to
     * contradict it. So something outside the segment must say that there is such an entry.
     */
    private boolean isNoForgery(RecordHeader header, long at) throws IOException {
        if (!mayLieBeyondTheDamage(header, at)) return false;
        if (header.index() <= writtenThrough || isKnown(header)) return true;
        claimedThrough = Math.max(claimedThrough, header.syncedThrough());
        return false;
    }

    private boolean isKnown(RecordHeader header) throws IOException {
        return findingOn(header) == Finding.SAME;
    }

    /** Ends a hole there, if a header begins there whose index is beyond the next and at most {@code highest}. */
    private boolean resumeAt(long at, SegmentReader in, long highest, HeaderSearch.Test test) throws IOException {
        long missing = table.lastIndex() + 1;
        RecordHeader next = HeaderSearch.headerAt(in, at);
        if (next == null || next.index() <= missing || next.index() > highest || !test.passes(next, at)) return false;
        holes.add(new Hole(missing, next.index() - 1, offset, at));
        for (long index = missing; index < next.index(); index++)
            table.putUnknown(index, next.chain().position());
        chain = null;
        chainIsInterrupted = true;
        offset = at;
        return true;
    }

    /** A file has room for only so many entries and events, whatever a header with a good checksum claims. */
    private boolean isPlausible(RecordHeader header, long at) throws IOException {
        long end = at + header.recordBytes();
        long events = header.chain().position() - segment.firstPosition() + 1;
        return end <= Integer.MAX_VALUE
                && (written == null || written.entry(header.index()) == Offsets.UNKNOWN || written.vouchesFor(header))
                && header.index() - segment.firstIndex() <= at / RecordHeader.BYTES
                && header.syncedThrough() < header.index()
                && header.chain().position() >= position
                && events <= end / EventRecord.HEADER_BYTES
                && findingOn(header) != Finding.CHANGED;
    }

    private Finding findingOn(RecordHeader header) throws IOException {
        Finding finding = digests == null ? Finding.UNKNOWN : digests.on(header);
        return finding == Finding.CHANGED && suspectedBefore.includes(header.index()) ? Finding.UNKNOWN : finding;
    }
}
