package io.kestrel.archive;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.segment.RecordHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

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
    private final long segmentBytes;
    private final List<ArchivedSegment> partial = new ArrayList<>();
    private final List<ArchivedSegment> superseded = new ArrayList<>();
    /** Listings begin with the last full segment, so that it is noticed if the archive has been emptied. */
    private long listAfter;

    private Fingerprint endOfFull;

    public LogUploader(ArchivedLog archived, CommittedEntries log, long segmentBytes) {
        this.archived = archived;
        this.log = log;
        this.segmentBytes = segmentBytes;
        endOfFull = log.fingerprintAt(0);
    }

    /**
     * Lists the archive, and returns the entry up to which it has no gap. The first call lists all of it.
     *
     * @throws ArchiveException if this log has another entry there
     */
    public Fingerprint findEnd() throws IOException {
        superseded.clear();
        while (true) {
            ArchivedLog.Listing listing = archived.after(listAfter);
            if (listAfter > 0 && listing.chain().stream().noneMatch(ArchivedSegment::isFull)) {
                listAfter = 0;
                continue;
            }
            if (listAfter == 0) endOfFull = log.fingerprintAt(0);
            partial.clear();
            listing.chain().forEach(this::extend);
            listing.superseded().stream()
                    .limit(MOST_DELETED_AT_ONCE - superseded.size())
                    .forEach(superseded::add);
            if (!listing.hasMore()) return requireOwn(end());
        }
    }

    /**
     * Stores one segment after what {@link #findEnd} has just found, and deletes what that makes needless.
     *
     * @param throughIndex beyond that end, and committed
     */
    public ArchivedSegment uploadNext(long throughIndex) throws IOException {
        ArchivedSegment next = cut(requireOwn(end()), throughIndex);
        if (bytesOf(partial) + next.bytes() >= segmentBytes) {
            if (!partial.isEmpty()) next = cut(endOfFull, throughIndex);
        } else if (partial.size() >= MOST_PARTIAL_SEGMENTS) {
            next = cut(startOfMerge(), throughIndex);
        }
        archived.put(next, log::entry);
        partial.stream().filter(next::supersedes).forEach(superseded::add);
        while (!superseded.isEmpty()) archived.delete(superseded.removeLast());
        return next;
    }

    /** Marks what {@link #findEnd} has just found as the archive's end. */
    public void markEnd() throws IOException {
        archived.markEnd(end().index());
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
        while (index < throughIndex && bytes < segmentBytes)
            bytes += RecordHeader.BYTES + log.entry(++index).payload().length;
        return new ArchivedSegment(requireOwn(before), log.fingerprintAt(index), bytes, bytes >= segmentBytes);
    }

    private Fingerprint requireOwn(Fingerprint entry) {
        if (entry.index() > log.lastIndex() || log.fingerprintAt(entry.index()).equals(entry)) return entry;
        throw new ArchiveException(
                ("Its events at position %d are not this cluster's, which may have gone on after losing data. "
                                + "Keep it, and choose another folder or prefix.")
                        .formatted(entry.chain().position()));
    }

    private static long bytesOf(List<ArchivedSegment> segments) {
        return segments.stream().mapToLong(ArchivedSegment::bytes).sum();
    }
}
