package io.kestrel.archive;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Extends an archived log from a voter's own. It remembers only where to look: what to do next follows from a listing, so it
 * does not matter who wrote the rest, or is writing now.
 *
 * <p>What is new goes up at once, as a partial segment. When the entries since the last full segment fill another, they go up
 * again as that, and the partial ones are deleted. Voters with one segment size cut at the same entries.
 */
public final class LogUploader {
    /** With more, the newest are merged, so that a restore and a listing stay short. */
    private static final int MOST_PARTIAL_SEGMENTS = 32;

    private static final int MOST_DELETED_AT_ONCE = 256;

    private final ArchivedLog archived;
    private final CommittedEntries log;
    private final LogComparison comparison;
    private final long segmentBytes;
    private final Deletions deletions;
    private final List<ArchivedSegment> partial = new ArrayList<>();
    private final List<ArchivedSegment> superseded = new ArrayList<>();
    /** Listings begin with the last full segment, so that it is noticed if the archive has been emptied. */
    private long listAfter;

    private Fingerprint endOfFull;
    /** All that the last listing showed, also beyond a gap. */
    private List<ArchivedSegment> listed = List.of();

    public LogUploader(ArchivedLog archived, CommittedEntries log, long segmentBytes) {
        this(archived, log, segmentBytes, Deletions.AT_ONCE);
    }

    public LogUploader(ArchivedLog archived, CommittedEntries log, long segmentBytes, Deletions deletions) {
        this.deletions = deletions;
        this.archived = archived;
        this.log = log;
        this.segmentBytes = segmentBytes;
        comparison = new LogComparison(log);
        endOfFull = log.fingerprintAt(0);
    }

    /**
     * Lists the archive, and returns the entry up to which it has no gap. The first call lists all of it.
     *
     * @throws ForkedArchiveException if any segment ends in another entry than this log has there
     */
    public Fingerprint findEnd() throws IOException {
        ArchivedLog.Listing listing = archived.after(listAfter);
        if (listAfter > 0 && listing.chain().stream().noneMatch(ArchivedSegment::isFull)) {
            listAfter = 0;
            listing = archived.after(0);
        }
        if (listAfter == 0) endOfFull = log.fingerprintAt(0);
        partial.clear();
        superseded.clear();
        while (true) {
            // Before anything is remembered, so that the next listing shows a fork again.
            Set<ArchivedSegment> own = comparison.ownAmong(listing.all());
            listed = listing.all();
            listing.chain().forEach(this::extend);
            listing.superseded().stream()
                    .filter(own::contains)
                    .limit(MOST_DELETED_AT_ONCE - superseded.size())
                    .forEach(superseded::add);
            if (!listing.hasMore()) return end();
            listing = archived.after(end().index());
        }
    }

    /** The last entry that {@link #findEnd} has just seen, even beyond a gap. Only a log that holds it may upload. */
    public Fingerprint lastListed() {
        return listed.isEmpty() ? end() : listed.getLast().last();
    }

    /**
     * Stores one segment after what {@link #findEnd} has just found, and deletes what that makes needless.
     *
     * @param throughIndex beyond that end, and committed
     */
    public ArchivedSegment uploadNext(long throughIndex) throws IOException {
        // Again, since this log may have grown to where it can tell.
        Set<ArchivedSegment> own = comparison.ownAmong(listed);
        if (!comparison.isOwn(lastListed())) {
            throw new ArchiveException("This node cannot compare its entry %d with the archive's yet."
                    .formatted(lastListed().index()));
        }
        ArchivedSegment next = nextSegment(throughIndex);
        archived.put(next, log::entry);
        partial.stream().filter(next::supersedes).filter(own::contains).forEach(superseded::add);
        while (!superseded.isEmpty()) {
            ArchivedSegment needless = superseded.removeLast();
            deletions.submit(needless.name(), () -> archived.delete(needless));
        }
        return next;
    }

    /** Marks what {@link #findEnd} has just found as the archive's end. */
    public void markEnd() throws IOException {
        archived.markEnd(end().index(), deletions);
    }

    private void extend(ArchivedSegment segment) {
        if (segment.isFull()) {
            partial.clear();
            endOfFull = segment.last();
            listAfter = segment.before().index();
        } else {
            partial.add(segment);
        }
    }

    private Fingerprint end() {
        return partial.isEmpty() ? endOfFull : partial.getLast().last();
    }

    private ArchivedSegment nextSegment(long throughIndex) {
        ArchivedSegment fresh = cut(end(), throughIndex);
        try {
            if (bytesOf(partial) + fresh.bytes() >= segmentBytes)
                return partial.isEmpty() ? fresh : cut(endOfFull, throughIndex);
            return partial.size() >= MOST_PARTIAL_SEGMENTS ? cut(startOfMerge(), throughIndex) : fresh;
        } catch (DamagedLogException _) {
            // Entries that the archive has are damaged here, and their repair from it may need these later ones.
            return new ArchivedSegment(fresh.before(), fresh.last(), fresh.bytes(), false);
        }
    }

    /** Its entries at least double what they lie in, so each is uploaded again only a few times. */
    private Fingerprint startOfMerge() {
        int first = 0;
        while (first < partial.size() - 2
                && partial.get(first).bytes() > bytesOf(partial.subList(first + 1, partial.size()))) first++;
        return partial.get(first).before();
    }

    /** Reading the entries in order costs a cold disk less than seeking their headers would. */
    private ArchivedSegment cut(Fingerprint before, long throughIndex) {
        long index = before.index();
        long bytes = 0;
        try {
            for (Fingerprint reached = before; index < throughIndex && bytes < segmentBytes; index++) {
                RecordHeader header = LogRecord.following(reached, log.entry(index + 1), index)
                        .header();
                bytes += header.recordBytes();
                reached = header.fingerprint();
            }
        } catch (DamagedLogException damage) {
            // What is new and intact goes up all the same.
            if (index <= end().index()) throw damage;
        }
        return new ArchivedSegment(before, log.fingerprintAt(index), bytes, bytes >= segmentBytes);
    }

    private static long bytesOf(List<ArchivedSegment> segments) {
        return segments.stream().mapToLong(ArchivedSegment::bytes).sum();
    }
}
