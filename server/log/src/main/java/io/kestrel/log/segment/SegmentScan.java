package io.kestrel.log.segment;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.StoredUnit;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.LargeEntryLock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads a whole segment and checks all of it: checksums, hashes and both chains. It steps over damage. */
public final class SegmentScan {
    private interface Opening {
        SegmentReader open() throws IOException;
    }

    /**
     * The listener of a scan that is repeated for ever. It hears of bytes as they were before compression, so a pass over the same
     * events takes as long in every format. Such a scan decompresses and hashes only a sample of the compressed batches, if all
     * still have the checksums that were noted outside the segment when they were written or last hashed.
     */
    public record Routine(LongConsumer onBytesRead) implements LongConsumer {
        @Override
        public void accept(long bytes) {
            onBytesRead.accept(bytes);
        }
    }

    private static final int BATCHES_PER_SAMPLE = 16;
    private static final int MOST_PACED_RATIO = 4;

    private final Segment segment;
    private final SegmentTable table;
    private final List<Hole> holes = new ArrayList<>();

    /** The entry before the next record. Null when damage hides it. */
    private @Nullable Fingerprint previous;

    /** What was written to this file, if that is still remembered. Any other header counts as damage. */
    private @Nullable SegmentTable written;

    /** A record that they contradict counts as damage. */
    private UnlinkedEntries.Check unlinked = UnlinkedEntries.Check.NONE;

    /** Whether something outside the file says that this header was written there. */
    private HeaderSearch.Test isKnown = (_, _) -> false;

    /** An entry that the last segment is known to have reached. */
    private @Nullable Fingerprint marked;

    /** The first entry with a link that was found here, or 0. */
    private long firstLinkedIndex;

    private long firstLinkedOffset;

    private Consumer<LogRecord> onRecord = _ -> {};
    private NavigableSet<Long> badSectors = new TreeSet<>();
    /** Null until the end of a damaged record has had to be searched for. From then on, records begin only at these offsets. */
    private @Nullable NavigableSet<Long> believed;

    private LongConsumer onBytesRead = _ -> {};
    private long writtenThrough = Long.MAX_VALUE;
    private long unreportedBytes;
    private boolean holdsLargeRecord;
    private boolean compressed;
    private boolean samples;
    private boolean goesPastBreaks;
    private boolean hasLeftOneUnhashed;
    private boolean fileHeaderIsDamaged;
    private boolean chainIsInterrupted;
    private long position;
    private long offset;
    private long syncedThrough;
    private long claimedThrough;
    private long brokenAtIndex;

    /** An entry whose link does not fit the one before, which is not for this scan to condemn. */
    private long unlinkedAtIndex;

    private SegmentScan(Segment segment, @Nullable Fingerprint before) {
        this.segment = segment;
        this.table = new SegmentTable(segment);
        this.previous = before;
        this.position = segment.firstPosition() - 1;
    }

    /**
     * Scans the last segment, whose end only the file itself knows.
     *
     * @param writtenThrough the last entry that is known to have been written, or the highest number if nothing is known
     */
    public static SegmentScan ofTail(Path directory, Segment segment, long writtenThrough) throws IOException {
        return ofTail(directory, segment, writtenThrough, null);
    }

    /** @param marked a header before that entry, if it has to be searched for, is believed only if its records lead there */
    public static SegmentScan ofTail(Path directory, Segment segment, long writtenThrough, @Nullable Fingerprint marked)
            throws IOException {
        var scan = new SegmentScan(segment, null);
        scan.marked = marked;
        scan.isKnown = (header, _) -> header.fingerprint().equals(marked);
        scan.writtenThrough = writtenThrough;
        scan.read(() -> SegmentReader.of(segment.file(directory), _ -> {}), Long.MAX_VALUE);
        return scan;
    }

    /** @param onRecord hears of the intact records */
    public static SegmentScan through(
            long lastIndex,
            Path directory,
            Segment segment,
            @Nullable Fingerprint before,
            UnlinkedEntries.Check unlinked,
            LongConsumer onBytesRead,
            Consumer<LogRecord> onRecord)
            throws IOException {
        var scan = new SegmentScan(segment, before);
        scan.onRecord = onRecord;
        scan.unlinked = unlinked;
        return scan.readThrough(lastIndex, segment.file(directory), onBytesRead);
    }

    /** {@code onRecord} hears of every record that is intact in itself, whether or not it follows from the one before. */
    public static SegmentScan pastBreaks(long lastIndex, Path directory, Segment segment, Consumer<LogRecord> onRecord)
            throws IOException {
        var scan = new SegmentScan(segment, null);
        scan.onRecord = onRecord;
        scan.goesPastBreaks = true;
        return scan.readThrough(lastIndex, segment.file(directory), _ -> {});
    }

    /** Scans a file that has just been written, and so through the page cache. {@code onRecord} hears of the intact records. */
    public static SegmentScan ofCopy(
            Path directory, Segment segment, @Nullable Fingerprint before, long lastIndex, Consumer<LogRecord> onRecord)
            throws IOException {
        return new SegmentScan(segment, before).readCopy(directory, lastIndex, onRecord);
    }

    /** The same for a copy whose hashes have been verified. It checks all checksums, but only a sample of hashes. */
    public static SegmentScan ofVerifiedCopy(
            Path directory, Segment segment, Fingerprint before, long lastIndex, Consumer<LogRecord> onRecord)
            throws IOException {
        var scan = new SegmentScan(segment, before);
        scan.samples = true;
        return scan.readCopy(directory, lastIndex, onRecord);
    }

    private SegmentScan readCopy(Path directory, long lastIndex, Consumer<LogRecord> listener) throws IOException {
        onRecord = listener;
        read(() -> SegmentReader.of(segment.file(directory), _ -> {}), lastIndex);
        return this;
    }

    /** Scans, from the disk itself, a file that is meant to replace a finished segment's. */
    public static SegmentScan ofDraft(
            Path draft, Segment segment, Fingerprint before, long lastIndex, LongConsumer onBytesRead)
            throws IOException {
        return new SegmentScan(segment, before).readThrough(lastIndex, draft, onBytesRead);
    }

    /** Also holds the file against what the running log knows of it. Another log's is one long hole. */
    public static SegmentScan of(
            SegmentCatalog catalog,
            Segment segment,
            long lastIndex,
            @Nullable Fingerprint before,
            LongConsumer onBytesRead)
            throws IOException {
        if (onBytesRead instanceof Routine) {
            SegmentScan quick = of(catalog, segment, lastIndex, before, onBytesRead, true);
            if (!quick.hasLeftOneUnhashed || quick.hasTheNotedChecksums(catalog.directory)) return quick;
        }
        return of(catalog, segment, lastIndex, before, onBytesRead, false);
    }

    /** Those of the last segment have been compared one by one. */
    private boolean hasTheNotedChecksums(Path directory) throws IOException {
        return holes.isEmpty() && (written != null || matchesOffsetIndex(directory));
    }

    private static SegmentScan of(
            SegmentCatalog catalog,
            Segment segment,
            long lastIndex,
            @Nullable Fingerprint before,
            LongConsumer onBytesRead,
            boolean samples)
            throws IOException {
        var scan = new SegmentScan(segment, before);
        scan.samples = samples;
        scan.unlinked = catalog.unlinked.forOneScan();
        SegmentTable tail = catalog.tail();
        if (tail.segment().equals(segment)) {
            scan.written = tail;
            scan.isKnown = (header, at) -> tail.entry(header.index()) == at && tail.vouchesFor(header);
        } else if (catalog.segmentDigests.at(lastIndex) instanceof Long segmentDigest) {
            scan.isKnown = scan.byTheOffsetIndex(catalog.directory, lastIndex, segmentDigest);
        }
        scan.readThrough(lastIndex, segment.file(catalog.directory), onBytesRead);
        if (scan.written != null) return scan;
        boolean foreign = scan.brokenAtIndex() != 0 && catalog.segmentDigests.at(lastIndex) != null;
        if (scan.previous instanceof Fingerprint end
                && catalog.segmentDigests.at(scan.table.lastIndex()) instanceof Long segmentDigest) {
            foreign |= SegmentDigests.of(end) != segmentDigest;
            if (!scan.chainIsInterrupted && scan.brokenAtIndex() == 0) scan.table.proven();
        }
        if (!foreign) return scan;
        var nothing = new SegmentScan(segment, null);
        nothing.holes.add(Hole.allOf(segment, lastIndex));
        return nothing;
    }

    /** It is read only if a header has to be searched for. */
    private HeaderSearch.Test byTheOffsetIndex(Path directory, long lastIndex, long segmentDigest) {
        var stored = new AtomicReference<byte[]>();
        return (header, at) -> {
            if (stored.get() == null) stored.set(storedOffsetIndex(directory));
            return OffsetIndexFile.lists(Objects.requireNonNull(stored.get()), lastIndex, segmentDigest, header, at);
        };
    }

    private SegmentScan readThrough(long lastIndex, Path file, LongConsumer onBytesRead) throws IOException {
        // A copy in the page cache would hide damage to the disk.
        this.onBytesRead = onBytesRead;
        read(() -> SegmentReader.pastTheCache(file, this::count), lastIndex);
        if (unreportedBytes > 0) count(0);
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

    /** Its last entry. Null if damage hides that. */
    public @Nullable Fingerprint end() {
        return holes.isEmpty() || holes.getLast().endOffset() != Hole.OPEN ? previous : null;
    }

    /** For a finished segment without holes. */
    public byte[] toOffsetIndex() {
        return table.toOffsetIndex(SegmentDigests.of(Objects.requireNonNull(previous)));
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
        return table.entry(unlinkedAtIndex) == Offsets.UNKNOWN ? brokenAtIndex : unlinkedAtIndex;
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
        LogRecord record = verified(header, in.bytesAt(offset + header.headerBytes(), header.payloadBytes()));
        if (previous instanceof Fingerprint before && brokenAtIndex == 0) {
            if (record != null && !record.continues(before.chain())) brokenAtIndex = header.index();
            else if (!header.previousLink().equals(before.link())) onBrokenLink(header.index());
        }
        if (record == null) holes.add(new Hole(header.index(), header.index(), offset, offset + header.recordBytes()));
        else if (brokenAtIndex == 0 || goesPastBreaks) onRecord.accept(record);
        table.put(header, offset, record == null ? null : record.batch());
        if (firstLinkedIndex == 0 && header.link() != null) {
            firstLinkedIndex = header.index();
            firstLinkedOffset = offset;
        }
        previous = header.fingerprint();
        position = header.chain().position();
        offset += header.recordBytes();
        syncedThrough = Math.max(syncedThrough, header.syncedThrough());
    }

    private @Nullable LogRecord verified(RecordHeader header, byte @Nullable [] payload) {
        LogRecord record = samples ? unsampled(header, payload) : null;
        if (record == null) record = LogRecord.verifiedWithItsHash(header, payload);
        if (record == null || unlinked.contradictsThePayloadOf(record)) return null;
        return record.batch() instanceof Batch batch && batch.firstPosition() <= position ? null : record;
    }

    /** Null unless this is a compressed batch that has its checksum, and is not to be hashed this time. */
    private @Nullable LogRecord unsampled(RecordHeader header, byte @Nullable [] payload) {
        LogRecord record = LogRecord.verified(header, payload);
        if (record == null
                || !(record.batch() instanceof Batch batch)
                || batch.storedBlocks().isEmpty()) return null;
        // A batch of zeros must not put the next one off for minutes.
        unreportedBytes += Math.clamp(
                batch.plainBytes() - (long) header.payloadBytes(), 0, (MOST_PACED_RATIO - 1L) * header.payloadBytes());
        boolean isNoted = written == null || written.vouchesFor(header);
        if (!isNoted
                || !batch.head().equals(header.chain())
                || ThreadLocalRandom.current().nextInt(BATCHES_PER_SAMPLE) == 0) return null;
        hasLeftOneUnhashed = true;
        return record;
    }

    /**
     * Trust flows back from the log's end, so the entry before this one has changed, and was given a link to match. Any number before
     * it may have too. They all become a hole. If the fault lies on this side after all, a later link shows that.
     */
    private void onBrokenLink(long index) {
        if (firstLinkedIndex == 0) {
            unlinkedAtIndex = index;
            return;
        }
        // A hole that adjoins them may hide the entries that they follow.
        Hole start = holes.stream()
                .filter(hole -> hole.lastIndex() == firstLinkedIndex - 1)
                .findFirst()
                .orElse(new Hole(firstLinkedIndex, firstLinkedIndex, firstLinkedOffset, offset));
        holes.removeIf(hole -> hole.firstIndex() >= start.firstIndex());
        holes.add(new Hole(start.firstIndex(), index - 1, start.offset(), offset));
        table.forget(start.firstIndex(), index - 1);
    }

    private boolean skipToNextHeader(SegmentReader in, long lastIndex) throws IOException {
        if (believed == null) {
            long following = Math.min(table.lastIndex() + 2, lastIndex);
            long claimedEnd = HeaderSearch.endByItsChecksum(offset, in);
            if (claimedEnd > 0 && resumeAt(claimedEnd, in, following, this::isPlausible)) return true;
            HeaderSearch.PastEvents end = HeaderSearch.pastEvents(offset, in);
            if (resumeAt(
                    end.offset(), in, following, end.endsTheRecord() ? this::mayLieBeyondTheDamage : this::isNoForgery))
                return true;
            long leastLast = lastIndex != Long.MAX_VALUE ? lastIndex : marked == null ? 0 : marked.index();
            believed = HeaderSearch.from(
                    end.offset(),
                    in,
                    (header, at) -> mayLieBeyondTheDamage(header, at) && !contradictsTheMark(header),
                    isKnown,
                    (header, _) -> header.index() >= leastLast);
        }
        for (long at : believed.tailSet(offset + RecordHeader.BYTES, true)) {
            if (resumeAt(at, in, lastIndex, this::isNoForgery)) return true;
        }
        return false;
    }

    private boolean contradictsTheMark(RecordHeader header) {
        return marked instanceof Fingerprint entry
                && header.index() == entry.index()
                && !header.fingerprint().equals(entry);
    }

    private boolean mayLieBeyondTheDamage(RecordHeader header, long at) throws IOException {
        return header.index() > table.lastIndex() + 1 && isPlausible(header, at);
    }

    /**
     * For a header that had to be searched for, and so may be a client's data. In the log's last record no real one follows to
     * contradict it. So something outside the segment must say that there is such an entry.
     */
    private boolean isNoForgery(RecordHeader header, long at) throws IOException {
        if (!mayLieBeyondTheDamage(header, at)) return false;
        if (header.index() <= writtenThrough) return true;
        claimedThrough = Math.max(claimedThrough, header.syncedThrough());
        return false;
    }

    /** Ends a hole there, if a header begins there whose index is beyond the next and at most {@code highest}. */
    private boolean resumeAt(long at, SegmentReader in, long highest, HeaderSearch.Test test) throws IOException {
        long missing = table.lastIndex() + 1;
        RecordHeader next = HeaderSearch.headerAt(in, at);
        if (next == null || next.index() <= missing || next.index() > highest || !test.passes(next, at)) return false;
        holes.add(new Hole(missing, next.index() - 1, offset, at));
        for (long index = missing; index < next.index(); index++)
            table.putUnknown(index, next.chain().position());
        previous = null;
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
                && StoredUnit.leastBytesOf(events) <= end
                && !unlinked.contradicts(header);
    }
}
