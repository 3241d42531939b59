package io.kestrel.archive;

import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.compress.ByteSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The segments of an archive. They may overlap, and the log reaches as far as they leave no gap. */
public final class ArchivedLog {
    /** So that a listing takes bounded memory, however long the log is. */
    static final int MOST_FULL_SEGMENTS = 512;

    /**
     * @param chain segments that lead from the entry that was asked for as far as possible
     * @param all the segments that were looked at, by their last entry
     * @param hasMore whether the chain may go on, in a further listing
     * @param hasGap whether there are later segments, which the chain does not reach
     */
    public record Listing(List<ArchivedSegment> chain, List<ArchivedSegment> all, boolean hasMore, boolean hasGap) {
        /** Partial segments whose entries are all in one segment of the chain. */
        List<ArchivedSegment> superseded() {
            return all.stream()
                    .filter(segment -> chain.stream().anyMatch(kept -> kept.supersedes(segment)))
                    .toList();
        }
    }

    /**
     * Among the marks, where every reader looks first. Releases of format 4 take it for a number, and stop with these words. It sorts
     * before the numbers, so later listings skip it.
     */
    private static final String NEEDS_FORMAT = "-this-needs-a-release-that-reads-entry-format-";

    private final ArchiveObjects segments;
    private final ArchiveObjects ends;
    /** Listings of marks begin at these, since a bucket with versions would first walk through every one that was ever deleted. */
    private volatile long highestMark;

    private volatile long lowestMark;

    /** Up to this one, the batches themselves show their format. */
    private volatile int markedFormat = EntryFormat.COMPRESSED_BATCHES;

    ArchivedLog(ArchiveObjects segments, ArchiveObjects ends) {
        this.segments = segments;
        this.ends = ends;
    }

    public Listing after(long index) throws IOException {
        var full = new AtomicInteger();
        List<ArchivedSegment> found = segments.list(
                CheckedName.padded(index + 1),
                ArchivedSegment::parse,
                segment -> segment.isFull() && full.incrementAndGet() == MOST_FULL_SEGMENTS);
        List<ArchivedSegment> chain = new ArrayList<>();
        long reached = index;
        while (bestHolding(reached + 1, found).orElse(null) instanceof ArchivedSegment next) {
            chain.add(next);
            reached = next.last().index();
        }
        boolean hasGap = !found.isEmpty() && found.getLast().last().index() > reached;
        boolean isCutShort = full.get() == MOST_FULL_SEGMENTS;
        // A gap may have been filled by a segment that reaches much further, and so sorts after all of these.
        if (hasGap
                && isCutShort
                && firstHolding(reached + 1, found.getLast().name()) instanceof ArchivedSegment bridge) {
            chain.add(bridge);
            found.add(bridge);
            hasGap = false;
        }
        return new Listing(chain, found, isCutShort && !hasGap, hasGap);
    }

    /** It lists only from the mark of the end, so it is quick however long the log is. */
    public ArchiveEnd end() throws IOException {
        long marked = markedEnd();
        Fingerprint last = lastListedFrom(marked);
        return new ArchiveEnd(last.index() < marked ? lastListedFrom(0) : last, marked);
    }

    private Fingerprint lastListedFrom(long index) throws IOException {
        var last = new AtomicReference<>(ArchiveReader.START);
        segments.walk(CheckedName.padded(index), ArchivedSegment::parse, segment -> {
            last.set(segment.last());
            return false;
        });
        return Objects.requireNonNull(last.get());
    }

    /** Null if none does. */
    @Nullable
    ArchivedSegment anyHolding(long index) throws IOException {
        return firstHolding(index, CheckedName.padded(index));
    }

    private @Nullable ArchivedSegment firstHolding(long index, String afterName) throws IOException {
        var found = new AtomicReference<@Nullable ArchivedSegment>();
        segments.walk(
                afterName,
                ArchivedSegment::parse,
                segment -> segment.holds(index) && found.compareAndSet(null, segment));
        return found.get();
    }

    /** A full one wins even over a partial one that goes further, since the next full one is to begin where it ends. */
    private static Optional<ArchivedSegment> bestHolding(long index, List<ArchivedSegment> segments) {
        return segments.stream()
                .filter(segment -> segment.holds(index))
                .max(Comparator.comparing(ArchivedSegment::isFull)
                        .thenComparingLong(segment -> segment.last().index())
                        .thenComparingLong(ArchivedSegment::bytes));
    }

    /**
     * Nothing is stored unless the entries lead from the segment's one end to the other, with every hash right.
     *
     * @param entries committed ones, by their index. Each is asked for once, in order.
     */
    public void put(ArchivedSegment segment, LongFunction<LogEntry> entries) throws IOException {
        segments.put(segment.name(), new SegmentEncoder(segment, entries), segment.bytes());
    }

    /** The bytes of the segment file. */
    public ByteSource open(ArchivedSegment segment) throws IOException {
        return segments.open(segment.name());
    }

    void delete(ArchivedSegment superseded) throws IOException {
        segments.delete(superseded.name());
    }

    /**
     * Notes that the log has reached this entry, so that a copy which lacks its last segments is not taken for whole. Only lower
     * marks are deleted, so the highest outlives any number of writers.
     */
    void markEnd(long index, Deletions deletions) throws IOException {
        ends.put(nameOfMark(index), ByteSource.of(new byte[0]), 0);
        deletions.submit("lower marks", () -> {
            List<Long> marks = marksFrom(lowestMark);
            lowestMark = marks.isEmpty() ? 0 : marks.getFirst();
            for (long mark : marks) {
                if (mark < index) deletions.submit(nameOfMark(mark), () -> ends.delete(nameOfMark(mark)));
            }
        });
    }

    /** Keeps releases that cannot read this format from taking the entries for their own. It must come before any such entry. */
    void markFormat(int format) throws IOException {
        if (format <= markedFormat) return;
        if (!needsFormat(format)) ends.put(nameOfFormat(format), ByteSource.of(new byte[0]), 0);
        markedFormat = format;
    }

    /** What a reader of the entries must know, though no batch may say so. It is the oldest format if none was marked. */
    public int neededFormat() throws IOException {
        for (int format = EntryFormat.NEWEST; format >= EntryFormat.EXTENDED_RECORDS; format--) {
            if (needsFormat(format)) return format;
        }
        return EntryFormat.OLDEST;
    }

    private boolean needsFormat(int format) throws IOException {
        String name = nameOfFormat(format);
        return ends.list("", found -> found, found -> found.compareTo(name) >= 0)
                .contains(name);
    }

    private static String nameOfFormat(int format) {
        return CheckedName.of(NEEDS_FORMAT + format);
    }

    /** 0 if no end has been marked. */
    public long markedEnd() throws IOException {
        List<Long> marks = marks();
        return marks.isEmpty() ? 0 : marks.getLast();
    }

    boolean isMarked() throws IOException {
        return !marks().isEmpty();
    }

    private List<Long> marks() throws IOException {
        List<Long> marks = marksFrom(highestMark);
        highestMark = marks.isEmpty() ? 0 : marks.getLast();
        return marks;
    }

    /** All of them, if none is that high. */
    private List<Long> marksFrom(long known) throws IOException {
        List<Long> marks = known == 0 ? List.of() : marksAfter(CheckedName.padded(known));
        return marks.isEmpty() ? marksAfter("") : marks;
    }

    private List<Long> marksAfter(String name) throws IOException {
        return ends.list(name, ArchivedLog::parseMark, _ -> false);
    }

    private static String nameOfMark(long index) {
        return CheckedName.of(CheckedName.padded(index));
    }

    private static @Nullable Long parseMark(String name) {
        if (!(CheckedName.fieldsOf(name, 1) instanceof String[] fields)) return null;
        if (!fields[0].startsWith(NEEDS_FORMAT)) return Long.valueOf(fields[0]);
        if (Integer.parseInt(fields[0].substring(NEEDS_FORMAT.length())) > EntryFormat.NEWEST) throw Archive.tooNew();
        return null;
    }
}
