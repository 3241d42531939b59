package io.kestrel.node.heal;

import io.kestrel.index.AuditProgress;
import io.kestrel.index.ContentScan;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.tags.TagAudit;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.BatchCursor;
import io.kestrel.log.read.DamagedLogException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds all that the index's files say against the log. Checksums cannot do that: a bit that flips in memory gets a right one
 * when it is written. It reads the index, and then the log through the same head, and compares their digests. The log's is kept,
 * so a later audit reads only what the log has gained. For one thread, since the node serves meanwhile.
 */
final class IndexAudit implements AutoCloseable {
    /**
     * How an audit outlasts a restart.
     *
     * @param leastEventsToPin the tables of a smaller index are read within minutes, and a restart reads them again
     */
    record Saving(Duration interval, long leastEventsToPin) {
        static final Saving USUAL = new Saving(Duration.ofSeconds(30), 1_000_000);
    }

    private final SegmentLog log;
    private final LongSupplier durableIndex;
    private final KnownMismatches mismatches;
    private final @Nullable Saving saving;
    private AuditProgress progress;

    /** The index that is being audited, or has been. */
    private @Nullable EventIndex index;
    /** Null unless an audit is under way. */
    private @Nullable ContentScan scan;

    /** The last part, once the postings have passed. */
    private @Nullable TagAudit summaries;

    private @Nullable BatchCursor batches;
    private boolean hadRoom;
    private boolean isDue;
    /** That may last, and the index must still be read now and then. So the saved place is given up. */
    private boolean metDamagedLog;
    /** Until an index is checked, the saved place is that of its first audit. */
    private boolean ownsPlace;

    private long savedNanos = System.nanoTime();
    private boolean isSaved;
    /** Where the files of this index ended when it last passed, or -1. */
    private long passedThrough = -1;

    private volatile @Nullable String doing;

    /**
     * @param durableIndex the last entry that is both committed and in {@code log}
     * @param saving null for an audit that begins afresh, and leaves no trace
     */
    IndexAudit(SegmentLog log, LongSupplier durableIndex, KnownMismatches mismatches, @Nullable Saving saving) {
        this.mismatches = mismatches;
        this.log = log;
        this.durableIndex = durableIndex;
        this.saving = saving;
        progress = new AuditProgress(log.chainAt(0));
    }

    /**
     * Reads a little more, and returns whether there is more to read of this index. After an exception it goes back to its saved
     * place.
     *
     * @throws DamagedIndexException if the index differs from the log
     */
    @SuppressWarnings("ReferenceEquality")
    boolean advance(EventIndex open, LongConsumer onBytesRead) {
        try {
            if (open != index) passedThrough = -1;
            if (open != index || isDue || ownsPlace != mayOwnPlaceIn(open))
                begin(open, open != index && !metDamagedLog);
            if (scan != null) onBytesRead.accept(step(scan, open));
            else if (summaries != null) onBytesRead.accept(step(summaries, open));
            saveIfDue(open);
            doing = describe();
            return isUnderWay();
        } catch (RuntimeException failure) {
            close();
            metDamagedLog = failure instanceof DamagedLogException;
            // It may have been this digest whose bit flipped.
            if (failure instanceof DamagedIndexException) forgetLog();
            throw failure;
        }
    }

    /** Has the next {@link #advance} begin another audit, unless one is under way. */
    void repeat() {
        isDue = !isUnderWay();
    }

    /** For an operator, and any thread. Null unless an audit is under way. */
    @Nullable
    String doing() {
        return doing;
    }

    private @Nullable String describe() {
        if (scan == null) return isUnderWay() ? "comparing the tag summaries" : null;
        if (!scan.isOver()) return "has read " + (scan.bytesRead() >> 20) + " MiB of the postings";
        return "has read the log through position " + progress.digested.position() + " of "
                + scan.head().position();
    }

    private boolean isUnderWay() {
        return scan != null || (summaries != null && !summaries.isOver());
    }

    @SuppressWarnings("ReferenceEquality")
    boolean hasPassedAllOf(EventIndex open) {
        return open == index && open.flushedThrough() == passedThrough;
    }

    private boolean mayOwnPlaceIn(EventIndex open) {
        return saving != null && open.isChecked();
    }

    private void begin(EventIndex open, boolean mayResume) {
        close();
        isDue = false;
        metDamagedLog = false;
        index = open;
        hadRoom = log.hasRoom();
        ownsPlace = mayOwnPlaceIn(open);
        LongPredicate isTheLogs = mismatch -> mismatches.isTheLogs(mismatch, open);
        if (!(mayResume && ownsPlace && resume(open, isTheLogs))) scan = scanAfresh(open, isTheLogs);
        if (scan != null && !progress.digested.isBefore(scan.head()) && !progress.digested.equals(scan.head()))
            forgetLog();
    }

    private boolean resume(EventIndex open, LongPredicate isTheLogs) {
        byte[] place = open.auditFiles().savedPlace();
        AuditProgress saved = AuditProgress.decode(place, log.chainAt(0));
        isSaved = place.length > 0;
        if (progress.digested.isBefore(saved.digested)) progress = saved;
        scan = ContentScan.overAt(saved.contents, open.database(), isTheLogs);
        if (scan == null && saved.nextTag.length == 0)
            return hadRoom && saved.contents.length > 0 && resumePinned(open, saved.contents, isTheLogs);
        open.auditFiles().unpin();
        // Runs that were written since have been read back, and the next audit covers all of them.
        if (scan == null) summaries = open.summaries().auditFrom(saved.nextTag);
        return true;
    }

    private boolean resumePinned(EventIndex open, byte[] place, LongPredicate isTheLogs) {
        try {
            if (open.auditFiles().pinnedEarlier() instanceof IndexStore pinned)
                scan = open.scanContents(pinned, isTheLogs);
        } catch (DamagedIndexException _) {
            return false;
        }
        if (scan != null && scan.resume(place)) return true;
        endScan();
        return false;
    }

    private @Nullable ContentScan scanAfresh(EventIndex open, LongPredicate isTheLogs) {
        if (!ownsPlace || saving == null) return open.scanContents(isTheLogs);
        open.auditFiles().unpin();
        long events = open.flushedThrough() - log.chainAt(0).position();
        if (hadRoom && events >= saving.leastEventsToPin && open.auditFiles().pin() instanceof IndexStore pinned)
            return open.scanContents(pinned, isTheLogs);
        return open.scanContents(isTheLogs);
    }

    private long step(ContentScan contents, EventIndex open) {
        if (contents.isOver()) return LargeEntryLock.holding(() -> stepThroughLog(contents, open));
        if (hasDiskFilledUp()) {
            begin(open, false);
            return 0;
        }
        long bytes = stepThroughTables(contents, open);
        if (contents.isOver() && ownsPlace) {
            if (isSaved) save(open);
            open.auditFiles().unpin();
        }
        return bytes;
    }

    private long stepThroughTables(ContentScan contents, EventIndex open) {
        try {
            return contents.step();
        } catch (DamagedIndexException damage) {
            if (open.damage() != null) throw damage;
            // A pinned table cannot be read. A rebuild takes hours, so the index is condemned only if that table is
            // still its own.
            open.auditFiles().unpin();
            endScan();
            scan = open.scanContents(mismatch -> mismatches.isTheLogs(mismatch, open));
            return 0;
        }
    }

    private long step(TagAudit tags, EventIndex open) {
        if (tags.isOver() || !hasDiskFilledUp()) return tags.step();
        tags.close();
        summaries = open.summaries().audit();
        return 0;
    }

    /** Each part of an audit keeps on the disk what merges have since replaced, so it then starts afresh. */
    private boolean hasDiskFilledUp() {
        boolean before = hadRoom;
        hadRoom = log.hasRoom();
        return before && !hadRoom;
    }

    private long stepThroughLog(ContentScan contents, EventIndex open) {
        // A small replica would fetch terabytes. The scan has held the files against the digest taken from the batches.
        boolean isDropped = contents.hasStoredDigest()
                && progress.digested.isBefore(log.start().chain());
        if (isDropped) passedThrough = contents.head().position();
        else if (nextBatchThrough(contents.head()) instanceof Batch batch) {
            if (progress.digested.accepts(batch)) {
                progress.digest.add(batch);
                progress.digested = batch.head();
            } else if (!progress.digested.equals(log.chainAt(0))) {
                // The digest was of another log.
                forgetLog();
            } else {
                throw new UncheckedIOException(new IOException("the log does not begin at its origin"));
            }
            return batch.bytes().length;
        }
        // Otherwise the index is ahead of this log, or is of another. The indexer uses no such index.
        if (progress.digested.equals(contents.head())) {
            contents.requireDigest(progress.digest.value());
            passedThrough = progress.digested.position();
        }
        endScan();
        summaries = open.summaries().audit();
        return 0;
    }

    private @Nullable Batch nextBatchThrough(ChainHead end) {
        if (!progress.digested.isBefore(end)) return null;
        if (batches == null) {
            if (log.chainAt(durableIndex.getAsLong()).isBefore(end)) return null;
            batches = log.batchesAfter(progress.digested);
        }
        return batches.next();
    }

    /** An audit that ends before it is due writes nothing, so neither does an idle small node. */
    private void saveIfDue(EventIndex open) {
        if (!ownsPlace || saving == null) return;
        if (isUnderWay()) {
            if (System.nanoTime() - savedNanos >= saving.interval.toNanos()) save(open);
            return;
        }
        if (isSaved) save(open);
        isSaved = false;
        savedNanos = System.nanoTime();
    }

    private void save(EventIndex open) {
        progress.contents = scan == null ? new byte[0] : scan.place();
        progress.nextTag = summaries == null || summaries.isOver() ? new byte[0] : summaries.place();
        open.auditFiles().savePlace(progress.encode());
        isSaved = true;
        savedNanos = System.nanoTime();
    }

    private void forgetLog() {
        progress.forgetLog(log.chainAt(0));
        batches = null;
    }

    private void endScan() {
        if (scan != null) scan.close();
        scan = null;
        batches = null;
    }

    /** Ends the audit. The next {@link #advance} begins another, or goes back to the saved place. */
    @Override
    public void close() {
        endScan();
        if (summaries != null) summaries.close();
        summaries = null;
        index = null;
        doing = null;
    }
}
