package io.kestrel.log.repair;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.DyingDiskException;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.read.LogReader;
import io.kestrel.log.read.LogReader.Proof;
import io.kestrel.log.segment.DamageList;
import io.kestrel.log.segment.Hole;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentDigests;
import io.kestrel.log.segment.SegmentRewrite;
import io.kestrel.log.segment.SegmentScan;
import io.kestrel.log.segment.SegmentTable;
import io.kestrel.log.write.LogWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds damage in a running log, and overwrites it in place with entries from other replicas. */
public final class LogRepair {
    private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);
    private static final int OWN_ENTRY_BYTES = 1 << 20;

    /**
     * One segment's state.
     *
     * @param damagedHeader that of a compressed file, which costs no entry
     * @param brokenAtIndex the first intact entry that does not follow from the one before it, or 0
     */
    public record Scrubbed(
            long firstIndex, long lastIndex, long damagedEntries, boolean damagedHeader, long brokenAtIndex) {}

    /** @param firstUnreadableIndex 0 if the segment is whole again */
    public record Outcome(long repairedEntries, long firstUnreadableIndex) {}

    private final SegmentCatalog catalog;
    private final LogReader reader;
    private final LogWriter writer;
    private final DamageList damage;
    private final StraySegments strays;
    private final LogOptions options;
    private final AtomicLong repairedSegments = new AtomicLong();
    private int rewrittenSectors;

    public LogRepair(
            SegmentCatalog catalog, LogReader reader, LogWriter writer, DamageList damage, LogOptions options) {
        this.catalog = catalog;
        this.reader = reader;
        this.writer = writer;
        this.damage = damage;
        this.strays = new StraySegments(catalog, damage);
        this.options = options;
    }

    /** The listener runs on whichever thread meets new damage, and must not block. */
    public void onDamage(Runnable listener) {
        damage.onDamage(listener);
    }

    /** The first indexes of the segments with known damage, lowest first. */
    public List<Long> damagedSegments() {
        return damage.segments();
    }

    /**
     * An intact entry that does not follow from the intact one before it, or 0 if none has been seen. One of the two is
     * from another history, and only other replicas can say which.
     */
    public long brokenAtIndex() {
        return damage.brokenAtIndex();
    }

    /** How often entries have been written into a segment. That leaves it plain, if it was compressed. */
    public long repairedSegments() {
        return repairedSegments.get();
    }

    public long rebuiltOffsetIndexes() {
        return damage.rebuiltOffsetIndexes();
    }

    /** Writes the file of digests again if it has been damaged, and says so. */
    public Optional<String> mendSegmentDigests() {
        return catalog.segmentDigests.mend();
    }

    /** Checks the segment that holds {@code index} and repairs its offset index. {@code onBytesRead} may block to slow it. */
    public Scrubbed scrub(long index, LongConsumer onBytesRead) {
        Inspection found = inspect(index, onBytesRead);
        long damaged = found.holes().stream()
                .mapToLong(hole -> hole.lastIndex() - hole.firstIndex() + 1)
                .sum();
        return new Scrubbed(
                found.segment().firstIndex(),
                found.lastIndex(),
                damaged,
                found.scan().fileHeaderIsDamaged(),
                found.scan().brokenAtIndex());
    }

    /** Fills as many holes as {@code source} can in the segment that holds {@code index}. One thread at a time. */
    public Outcome repair(long index, EntrySource source) {
        damage.remove(index);
        Inspection before = inspect(index);
        long repaired = 0;
        for (Hole found : before.holes()) {
            Fit fit = fitOf(before.segment(), found, source);
            boolean foreign = fit instanceof Fit.Foreign;
            Hole hole = foreign ? Hole.allOf(before.segment(), before.lastIndex()) : found;
            if (foreign) fit = fitOf(before.segment(), hole, source);
            if (fit instanceof Fit.After(Fingerprint last)) {
                if (strays.setAsideAfter(last, before.truncations())) return repair(index, source);
                repaired += fill(before, hole, last, anchorFor(hole), orOwnEntries(hole, source));
            }
            if (foreign) break;
        }

        boolean onlyTheHeader =
                before.scan().fileHeaderIsDamaged() && before.holes().isEmpty();
        if (onlyTheHeader) makePlain(before);
        if (repaired > 0 || onlyTheHeader) {
            repairedSegments.incrementAndGet();
            countRewritten(before.scan().badSectors().size());
        }

        long unreadable = 0;
        // Deleted segments have come back as files of their own, so there may now be several to look at.
        for (long next = before.segment().firstIndex();
                next <= Math.min(before.lastIndex(), catalog.tip().index()); ) {
            Inspection after = repaired == 0 ? before : inspect(next);
            if (after.holes().isEmpty()) damage.remove(after.segment().firstIndex());
            else if (unreadable == 0) unreadable = after.holes().getFirst().firstIndex();
            next = after.lastIndex() + 1;
        }
        return new Outcome(repaired, unreadable);
    }

    /**
     * The other side of {@link EntrySource#fetch}: as many of those entries as are readable here, stopping once they
     * reach {@code maxBytes}.
     */
    public List<LogEntry> entriesFor(long firstIndex, long lastIndex, Fingerprint anchor, int maxBytes) {
        return entriesFor(firstIndex, lastIndex, anchor, maxBytes, Proof.IF_POSSIBLE);
    }

    private List<LogEntry> entriesFor(long firstIndex, long lastIndex, Fingerprint anchor, int maxBytes, Proof proof) {
        long truncations = catalog.truncations();
        List<LogEntry> entries = new ArrayList<>();
        try {
            if (lastIndex > anchor.index()
                    || !reader.fingerprint(anchor.index()).equals(anchor)) return List.of();
            for (long index = firstIndex, bytes = 0; index <= lastIndex && bytes < maxBytes; index++) {
                LogRecord record = reader.record(index, proof);
                entries.add(record.entry());
                bytes += record.header().recordBytes();
            }
        } catch (DamagedLogException | NoSuchElementException e) {
            LOG.debug("Can give only {} entries from {} on", entries.size(), firstIndex, e);
        }
        return catalog.truncations() == truncations ? entries : List.of();
    }

    /** Empty if that entry is damaged or absent. */
    public Optional<Fingerprint> readableFingerprint(long index) {
        return fingerprint(index, Proof.IF_POSSIBLE);
    }

    /** Whether this log's next entry is readable, and can follow that one by its term and its hash chains. */
    public boolean continuesFrom(Fingerprint entry) {
        try {
            long next = entry.index() + 1;
            return reader.fingerprint(next, Proof.REQUIRED).term() >= entry.term()
                    && reader.segmentDigestBefore(next) == SegmentDigests.of(entry);
        } catch (DamagedLogException | NoSuchElementException e) {
            return false;
        }
    }

    private Optional<Fingerprint> fingerprint(long index, Proof proof) {
        try {
            return Optional.of(reader.fingerprint(index, proof));
        } catch (DamagedLogException | NoSuchElementException e) {
            return Optional.empty();
        }
    }

    /** As filling a hole would. The segment is compressed again later. */
    private void makePlain(Inspection inspection) {
        Segment segment = inspection.segment();
        catalog.rewriting.lock();
        try {
            if (isOutOfDate(inspection)) return;
            SegmentRewrite.decompress(catalog.directory, segment);
            catalog.files.forget(segment);
            LOG.warn("The header of {} was damaged, and the file has been rewritten", segment.file(catalog.directory));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot repair the log in " + catalog.directory, e);
        } finally {
            catalog.rewriting.unlock();
        }
    }

    private void countRewritten(int sectors) {
        rewrittenSectors += sectors;
        if (rewrittenSectors <= BadSectors.MOST) return;
        var dying = new DyingDiskException(
                "More than %d unreadable sectors in %s have been rewritten since this node started"
                        .formatted(BadSectors.MOST, catalog.directory));
        throw new UncheckedIOException(dying.getMessage(), dying);
    }

    private record Inspection(Segment segment, long lastIndex, SegmentScan scan, long truncations) {
        List<Hole> holes() {
            return scan.holes();
        }
    }

    private boolean isOutOfDate(Inspection inspection) {
        return catalog.truncations() != inspection.truncations() || catalog.isDropped(inspection.segment());
    }

    private Inspection inspect(long index) {
        return inspect(index, _ -> {});
    }

    /** Scans without the lock, and again if a truncation got in between. */
    private Inspection inspect(long index, LongConsumer onBytesRead) {
        try {
            while (true) {
                long truncations = catalog.truncationsOnceSettled();
                SegmentCatalog.Span span = catalog.ofIndex(index);
                Segment segment = span.segment();
                long lastIndex = catalog.lastIndexOf(span);
                reader.digestResolver.reach(span);
                Fingerprint proven =
                        fingerprint(segment.firstIndex() - 1, Proof.REQUIRED).orElse(null);
                if (proven != null && strays.setAsideAfter(proven, truncations)) continue;

                var scan = SegmentScan.of(catalog, segment, lastIndex, proven, onBytesRead);
                catalog.rewriting.lock();
                try {
                    if (catalog.truncations() != truncations || catalog.isDropped(segment)) continue;
                    damage.note(scan);
                    if (span.next() != null && span.equals(catalog.ofIndex(index))) adoptOffsets(scan);
                    else if (span.next() == null) fillInTheTail(scan);
                    return new Inspection(segment, lastIndex, scan, truncations);
                } finally {
                    catalog.rewriting.unlock();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot check the log in " + catalog.directory, e);
        }
    }

    private void fillInTheTail(SegmentScan scan) {
        SegmentTable tail = catalog.tail();
        Fingerprint last = readableFingerprint(scan.table().lastIndex()).orElse(null);
        boolean isWhole = scan.holes().isEmpty() && scan.brokenAtIndex() == 0;
        if (isWhole && tail.segment().equals(scan.table().segment()) && last != null && last.equals(scan.end()))
            tail.fillInFrom(scan.table());
    }

    private void adoptOffsets(SegmentScan scan) throws IOException {
        Segment segment = scan.table().segment();
        if (catalog.tableInMemory(segment) != null) catalog.remember(scan.table());
        reader.repairOffsetIndex(scan);
        if (scan.holes().isEmpty()
                && scan.table().isProven()
                && !scan.isCompressed()
                && !scan.badSectors().isEmpty()) cutOffTheRest(scan);
    }

    /** A bad sector beyond a finished segment's last record costs no entry, but would fail each compression and copy. */
    private void cutOffTheRest(SegmentScan scan) throws IOException {
        try (var file = Disk.openForWriting(scan.table().segment().file(catalog.directory))) {
            Disk.truncate(file, scan.endOffset());
        }
    }

    /** What lies before a hole. */
    private sealed interface Fit {
        record After(Fingerprint last) implements Fit {}

        /** Intact records, but another log's. */
        record Foreign() implements Fit {}

        record Unknown() implements Fit {}
    }

    /**
     * Another log's shorter file looks like ours with the end cut off. So where nothing here proves the entry before a
     * hole, the peer's entries are first followed from it to the anchor, without being written.
     */
    private Fit fitOf(Segment segment, Hole hole, EntrySource source) {
        long index = hole.firstIndex() - 1;
        if (fingerprint(index, Proof.REQUIRED).orElse(null) instanceof Fingerprint proven) return new Fit.After(proven);
        boolean inSameFile = index >= segment.firstIndex();
        Fingerprint before =
                fingerprint(index, inSameFile ? Proof.NONE : Proof.IF_POSSIBLE).orElse(null);
        if (before == null) return new Fit.Unknown();

        Fingerprint anchor = anchorFor(hole);
        Fingerprint reached = before;
        while (reached.index() < anchor.index()) {
            Fingerprint from = reached;
            reached =
                    LargeEntryLock.holding(() -> follow(from, source.fetch(from.index() + 1, anchor.index(), anchor)));
            if (reached.equals(from)) return new Fit.Unknown();
        }
        if (reached.equals(anchor)) return new Fit.After(before);
        if (inSameFile) return new Fit.Foreign();
        damage.noteBreak(hole.firstIndex());
        return new Fit.Unknown();
    }

    /** Where the entries lead. It is where they began if there are none, or one is malformed. */
    private static Fingerprint follow(Fingerprint from, List<LogEntry> entries) {
        Fingerprint reached = from;
        try {
            for (LogEntry entry : entries)
                reached = LogRecord.following(reached, entry, 0).header().fingerprint();
            return reached;
        } catch (MalformedBatchException e) {
            return from;
        }
    }

    /**
     * A file that is replaced whole may hold the only copy of an entry, for which its offset index still vouches. Without that,
     * two such files could never repair each other. A draft is only begun once a peer has given something.
     */
    private EntrySource orOwnEntries(Hole hole, EntrySource peers) {
        if (!hole.isWholeFile()) return peers;
        return (first, last, anchor) -> {
            List<LogEntry> entries = peers.fetch(first, last, anchor);
            boolean draws = entries.isEmpty() && first > hole.firstIndex();
            return draws ? entriesFor(first, last, anchor, OWN_ENTRY_BYTES, Proof.REQUIRED) : entries;
        };
    }

    private long fill(Inspection inspection, Hole hole, Fingerprint before, Fingerprint anchor, EntrySource source) {
        try (var patch = new HolePatch(catalog, inspection.segment(), hole, before, anchor, options)) {
            while (patch.nextIndex() <= hole.lastIndex()) {
                try (var _ = LargeEntryLock.forEntryOf(hole.endOffset() - hole.offset())) {
                    if (!write(patch, source.fetch(patch.nextIndex(), hole.lastIndex(), anchor), inspection)) break;
                }
            }
            return patch.repairedEntries();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot repair the log in " + catalog.directory, e);
        }
    }

    private boolean write(HolePatch patch, List<LogEntry> entries, Inspection inspection) throws IOException {
        catalog.rewriting.lock();
        try {
            if (isOutOfDate(inspection) || entries.isEmpty()) return false;
            writer.beforeRepairOf(inspection.segment());
            if (!patch.write(entries)) return false;

            writer.reopenTail();
            return true;
        } finally {
            catalog.rewriting.unlock();
        }
    }

    /**
     * A readable fingerprint at or soon after the hole's end. A replica that has the same one has the very entries
     * that were lost here, whether or not they are committed, so a repair cannot take in another history.
     */
    private Fingerprint anchorFor(Hole hole) {
        for (long distance = 0; ; distance = 2 * distance + 1) {
            Fingerprint tip = catalog.tip();
            if (hole.lastIndex() + distance >= tip.index()) return tip;
            Optional<Fingerprint> found = fingerprint(hole.lastIndex() + distance, Proof.REQUIRED);
            if (found.isPresent()) return found.get();
        }
    }
}
