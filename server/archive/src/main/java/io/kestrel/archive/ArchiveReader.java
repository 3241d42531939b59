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
import org.jspecify.annotations.Nullable;

/**
 * Walks the batches of an archived log, and checks every hash. It ends about where the archive did when it was last listed,
 * even if a cluster is still adding to that.
 */
public final class ArchiveReader {
    public static final Fingerprint START = new Fingerprint(0, 0, ChainHead.EMPTY);

    /** A writer may replace partial segments while they are listed or read, but not so often in a row. */
    private static final int MOST_LISTINGS_WITHOUT_PROGRESS = 5;

    private final ArchivedLog log;
    private final String advice;
    private final Deque<ArchivedSegment> ahead = new ArrayDeque<>();
    private Fingerprint reached;
    private boolean hasListedAll;
    private int listingsWithoutProgress;
    /** The highest entry that the mark of the end, or any listing, has shown to be within reach. */
    private long promisedIndex;

    /** Of the first segment ahead. */
    private @Nullable InputStream records;

    private long offset;

    public ArchiveReader(ArchivedLog log, Fingerprint after) {
        this(
                log,
                after,
                "If the cluster still runs, delete that segment; it is then stored again. Otherwise use another copy, "
                        + "or give up all later events with 'kestrel restore --through %d'.");
    }

    /** @param advice what to do about damage, as a format that may take the last sound position */
    public ArchiveReader(ArchivedLog log, Fingerprint after, String advice) {
        this.advice = advice;
        this.log = log;
        reached = after;
    }

    /** The last entry of an archived log, by the names of its segments alone. It stops at a gap. */
    public static Fingerprint endOf(ArchivedLog log) throws IOException {
        for (Fingerprint end = START; ; ) {
            ArchivedLog.Listing listing = log.after(end.index());
            if (!listing.chain().isEmpty()) end = listing.chain().getLast().last();
            if (!listing.hasMore()) return end;
        }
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
                records = null;
                hasListedAll = false;
            } catch (DamagedBlockException | EOFException | MalformedBatchException e) {
                throw damaged("the segment " + segment.name() + " is wrong: " + e.getMessage());
            }
        }
        return null;
    }

    private @Nullable ArchivedSegment nextSegment() throws IOException {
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
            in = Prefetcher.stream(log.open(segment), segment.bytes());
            records = in;
            offset = 0;
        }
        RecordHeader header = readHeader(in, offset);
        if (header == null || header.index() > reached.index() + 1 || offset + header.recordBytes() > segment.bytes())
            throw new MalformedBatchException("a record's header is not in its place");
        byte[] payload = readFully(in, header.payloadBytes());
        offset += header.recordBytes();
        if (offset == segment.bytes()) {
            if (!header.fingerprint().equals(segment.last()))
                throw new MalformedBatchException("it does not end as its name says");
            ahead.removeFirst();
            records = null;
        }
        if (header.index() <= reached.index()) return null;

        if (!(LogRecord.verifiedWithItsHash(header, payload) instanceof LogRecord record))
            throw new MalformedBatchException("the hash does not match");
        if (!record.follows(reached)) throw new MalformedBatchException("it does not continue the events before it");
        reached = header.fingerprint();
        listingsWithoutProgress = 0;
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
