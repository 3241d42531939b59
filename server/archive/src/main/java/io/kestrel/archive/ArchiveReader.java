package io.kestrel.archive;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.compress.DamagedBlockException;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Walks the batches of an archived log, and checks every hash. It ends about where the archive did when it was last listed,
 * even if a cluster is still adding to that. Damage stops it only at an entry that is needed, and that no segment has intact.
 */
public final class ArchiveReader {
    public static final Fingerprint START = new Fingerprint(0, 0, ChainHead.EMPTY);

    /** A writer may replace partial segments while they are listed or read, but not so often in a row. */
    private static final int MOST_LISTINGS_WITHOUT_PROGRESS = 5;

    /** Not to delete it, since a voter's repair may need its other entries. */
    private static final String USUAL_ADVICE =
            "If the cluster still runs, and 'kestrel verify' finds it sound, move that segment elsewhere; it is then stored again. "
                    + "Otherwise use another copy, or give up all later events with 'kestrel restore --through %d'.";

    private final ArchivedLog log;
    private final String advice;
    private final Deque<ArchivedSegment> ahead = new ArrayDeque<>();
    /** Those that cannot give the next entry. */
    private final Set<ArchivedSegment> spoilt = new HashSet<>();

    private boolean stopsAtAnyDamage;
    private long firstNeededIndex;
    private Fingerprint reached;
    private boolean hasListedAll;
    private int listingsWithoutProgress;
    /** The highest entry that the mark of the end, or any listing, has shown to be within reach. */
    private long promisedIndex;

    /** Of the first segment ahead. */
    private @Nullable InputStream records;

    /** Of the next record in that segment. */
    private long offset;

    /** Of the entry before that record, or 0 at the segment's start. */
    private long passedIndex;

    public ArchiveReader(ArchivedLog log, Fingerprint after) {
        this(log, after, USUAL_ADVICE);
    }

    /** @param advice what to do about damage, as a format that may take the last sound position */
    public ArchiveReader(ArchivedLog log, Fingerprint after, String advice) {
        this.advice = advice;
        this.log = log;
        reached = after;
    }

    /** One that reports even the damage that it could get round. */
    public static ArchiveReader checking(ArchivedLog log, Fingerprint after) {
        var reader = new ArchiveReader(log, after);
        reader.stopsAtAnyDamage = true;
        return reader;
    }

    /**
     * One that begins with the segment that holds that entry, and may pass over damaged entries before it. The caller must then
     * prove whose log this is. Null if no segment holds it.
     */
    public static @Nullable ArchiveReader toRepair(ArchivedLog log, long index) throws IOException {
        List<ArchivedSegment> segments = log.after(index - 1).chain();
        if (segments.isEmpty()) return null;
        var reader = new ArchiveReader(
                log, segments.getFirst().before(), "Delete nothing there: it may hold the only copy of other entries.");
        reader.firstNeededIndex = index;
        return reader;
    }

    /** The last entry of an archived log, by the names of its segments alone. It stops at a gap. */
    public static Fingerprint endOf(ArchivedLog log) throws IOException {
        return lastSegmentEndBefore(Long.MAX_VALUE, log);
    }

    /** The same among the segments that end before a position. */
    public static Fingerprint lastSegmentEndBefore(long position, ArchivedLog log) throws IOException {
        if (position == 0) return START;
        for (Fingerprint end = START; ; ) {
            ArchivedLog.Listing listing = log.after(end.index());
            for (ArchivedSegment segment : listing.chain()) {
                if (segment.last().chain().position() >= position) return end;
                end = segment.last();
            }
            if (!listing.hasMore()) return end;
        }
    }

    /** The last entry that it gave, or the one after which it begins. */
    public Fingerprint reached() {
        return reached;
    }

    /**
     * Null at the end.
     *
     * @throws ArchiveException if the archive is damaged, or has a gap
     * @throws IOException if the store fails, which says nothing against the archive
     */
    public @Nullable Batch next() throws IOException {
        while (nextRecord() instanceof LogRecord record) {
            if (record.batch() instanceof Batch batch) return batch;
        }
        return null;
    }

    /** Like {@link #next}, but it also gives the entries that do not extend the chain. */
    public @Nullable LogRecord nextRecord() throws IOException {
        while (nextSegment() instanceof ArchivedSegment segment) {
            try {
                if (readRecord(segment) instanceof LogRecord record) return record;
            } catch (NoSuchFileException supersededMeanwhile) {
                ahead.clear();
                seek(0, 0);
                hasListedAll = false;
            } catch (DamagedBlockException | EOFException | MalformedBatchException e) {
                if (stopsAtAnyDamage || !(skipDamageIn(segment) || turnToAnotherThan(segment)))
                    throw damaged("the segment " + segment.name() + " is wrong: " + e.getMessage());
            }
        }
        return null;
    }

    private long neededIndex() {
        return Math.max(reached.index() + 1, firstNeededIndex);
    }

    /** Returns whether the needed entry begins beyond the record that could not be read. */
    private boolean skipDamageIn(ArchivedSegment segment) throws IOException {
        if (Math.max(passedIndex, segment.before().index()) + 1 >= neededIndex()) return false;
        try {
            OptionalLong found = new RecordSearch(segment, log.open(segment)).offsetOf(neededIndex(), offset + 1);
            found.ifPresent(at -> seek(at, neededIndex() - 1));
            return found.isPresent();
        } catch (DamagedBlockException | NoSuchFileException _) {
            return false;
        }
    }

    /** Segments overlap while a writer replaces them, and where voters cut them at different sizes. */
    private boolean turnToAnotherThan(ArchivedSegment segment) throws IOException {
        spoilt.add(segment);
        for (ArchivedSegment other : log.after(neededIndex() - 1).all().reversed()) {
            if (!other.holds(neededIndex()) || spoilt.contains(other)) continue;
            ahead.addFirst(other);
            seek(0, 0);
            return true;
        }
        return false;
    }

    private void seek(long recordOffset, long afterIndex) {
        passedIndex = afterIndex;
        records = null;
        offset = recordOffset;
    }

    private @Nullable ArchivedSegment nextSegment() throws IOException {
        while (ahead.peekFirst() instanceof ArchivedSegment first
                && first.last().index() <= reached.index()) {
            ahead.removeFirst();
            seek(0, 0);
        }
        while (ahead.isEmpty() && !hasListedAll) {
            if (++listingsWithoutProgress > MOST_LISTINGS_WITHOUT_PROGRESS) throw damaged("a segment is missing");
            // The mark is read first, because a writer sets it last.
            if (promisedIndex == 0) promisedIndex = log.markedEnd();
            ArchivedLog.Listing listing = log.after(reached.index());
            ahead.addAll(listing.chain());
            long end = (ahead.isEmpty() ? reached : ahead.getLast().last()).index();
            promisedIndex = Math.max(promisedIndex, end);
            hasListedAll = !listing.hasMore() && !listing.hasGap() && end == promisedIndex;
        }
        return ahead.peekFirst();
    }

    /** Null if that record has been read before, in another segment. */
    private @Nullable LogRecord readRecord(ArchivedSegment segment) throws IOException {
        InputStream in = records;
        if (in == null) {
            in = Prefetcher.streamFrom(offset, log.open(segment), segment.bytes());
            records = in;
        }
        RecordHeader header = readHeader(in, offset);
        if (header == null || header.index() > neededIndex() || offset + header.recordBytes() > segment.bytes())
            throw new MalformedBatchException("a record's header is not in its place");
        byte[] payload = readFully(in, header.payloadBytes());
        boolean endsTheBytes = offset + header.recordBytes() == segment.bytes();
        if (endsTheBytes
                ? !header.fingerprint().equals(segment.last())
                : header.index() >= segment.last().index())
            throw new MalformedBatchException("it does not end as its name says");
        LogRecord record = header.index() <= reached.index() ? null : take(header, payload);
        offset += header.recordBytes();
        passedIndex = header.index();
        return record;
    }

    private LogRecord take(RecordHeader header, byte[] payload) {
        if (!(LogRecord.verifiedWithItsHash(header, payload) instanceof LogRecord record))
            throw new MalformedBatchException("the hash does not match");
        if (header.index() == reached.index() + 1 && !record.follows(reached))
            throw new MalformedBatchException("it does not continue the events before it");
        reached = header.fingerprint();
        listingsWithoutProgress = 0;
        spoilt.clear();
        return record;
    }

    /** Null unless it is intact. */
    static @Nullable RecordHeader readHeader(InputStream in, long offset) throws IOException {
        byte[] start = readFully(in, RecordHeader.BYTES);
        byte[] rest = readFully(in, RecordHeader.bytesOf(start) - start.length);
        return RecordHeader.decode(
                ByteBuffer.allocate(start.length + rest.length)
                        .put(start)
                        .put(rest)
                        .array(),
                0,
                offset);
    }

    static byte[] readFully(InputStream in, int length) throws IOException {
        byte[] bytes = new byte[length];
        if (in.readNBytes(bytes, 0, length) < length) throw new EOFException("it is cut short");
        return bytes;
    }

    private ArchiveException damaged(String how) {
        long position = reached.chain().position();
        return new ArchiveException("The archive is damaged after position %d: %s. %s"
                .formatted(position, how, advice.formatted(position)));
    }
}
