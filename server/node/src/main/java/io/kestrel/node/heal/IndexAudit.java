package io.kestrel.node.heal;

import io.kestrel.index.ContentScan;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.memtable.LogDigest;
import io.kestrel.index.tags.TagAudit;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.BatchCursor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds all that the index's files say against the log. Checksums cannot do that: a bit that flips in memory gets a right one
 * when it is written. It reads the index, and then the log through the same head, and compares their digests. The log's is kept,
 * so a later audit reads only what the log has gained. For one thread.
 */
final class IndexAudit implements AutoCloseable {
    private final SegmentLog log;
    private final LongSupplier durableIndex;
    private final KnownMismatches mismatches;
    private LogDigest digest = new LogDigest();
    private ChainHead digested;

    /** The index that is being audited, or has been. */
    private @Nullable EventIndex index;
    /** Null unless an audit is under way. */
    private @Nullable ContentScan scan;

    /** The last part, once the postings have passed. */
    private @Nullable TagAudit summaries;

    private @Nullable BatchCursor batches;
    private boolean hadRoom;
    private boolean isDue;
    /** Where the files of this index ended when it last passed, or -1. */
    private long passedThrough = -1;

    /** @param durableIndex the last entry that is both committed and in {@code log} */
    IndexAudit(SegmentLog log, LongSupplier durableIndex, KnownMismatches mismatches) {
        this.mismatches = mismatches;
        this.log = log;
        this.durableIndex = durableIndex;
        digested = log.chainAt(0);
    }

    /**
     * Reads a little more, and returns whether there is more to read of this index. After an exception it begins again.
     *
     * @throws DamagedIndexException if the index differs from the log
     */
    @SuppressWarnings("ReferenceEquality")
    boolean advance(EventIndex open, LongConsumer onBytesRead) {
        try {
            if (open != index) passedThrough = -1;
            if (open != index || isDue) begin(open);
            if (scan != null) onBytesRead.accept(step(scan));
            else if (summaries != null) onBytesRead.accept(step(summaries, open));
            return isUnderWay();
        } catch (RuntimeException failure) {
            close();
            // It may have been this digest whose bit flipped.
            if (failure instanceof DamagedIndexException) forgetLog();
            throw failure;
        }
    }

    /** Has the next {@link #advance} begin another audit, unless one is under way. */
    void repeat() {
        isDue = !isUnderWay();
    }

    private boolean isUnderWay() {
        return scan != null || (summaries != null && !summaries.isOver());
    }

    @SuppressWarnings("ReferenceEquality")
    boolean hasPassedAllOf(EventIndex open) {
        return open == index && open.flushedThrough() == passedThrough;
    }

    private void begin(EventIndex open) {
        close();
        isDue = false;
        index = open;
        hadRoom = log.hasRoom();
        scan = open.scanContents(mismatch -> mismatches.isTheLogs(mismatch, open));
        if (scan != null && scan.head().isBefore(digested)) forgetLog();
    }

    private long step(ContentScan contents) {
        if (contents.isOver()) return LargeEntryLock.holding(() -> stepThroughLog(contents));
        if (hasDiskFilledUp() && index != null) {
            begin(index);
            return 0;
        }
        return contents.step();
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

    private long stepThroughLog(ContentScan contents) {
        // A small replica would fetch terabytes. The scan has held the files against the digest taken from the batches.
        boolean isDropped =
                contents.hasStoredDigest() && digested.isBefore(log.start().chain());
        if (isDropped) passedThrough = contents.head().position();
        else if (nextBatchThrough(contents.head()) instanceof Batch batch) {
            digest.add(batch);
            digested = batch.head();
            return batch.bytes().length;
        }
        // Otherwise the index is ahead of this log, or is of another. The indexer uses no such index.
        if (digested.equals(contents.head())) {
            contents.requireDigest(digest.value());
            passedThrough = digested.position();
        }
        endScan();
        if (index != null) summaries = index.summaries().audit();
        return 0;
    }

    private @Nullable Batch nextBatchThrough(ChainHead end) {
        if (!digested.isBefore(end)) return null;
        if (batches == null) {
            if (log.chainAt(durableIndex.getAsLong()).isBefore(end)) return null;
            batches = log.batchesAfter(digested);
        }
        return batches.next();
    }

    private void forgetLog() {
        digest = new LogDigest();
        digested = log.chainAt(0);
    }

    private void endScan() {
        if (scan != null) scan.close();
        scan = null;
        batches = null;
    }

    /** Ends the audit. The next {@link #advance} begins another. */
    @Override
    public void close() {
        endScan();
        if (summaries != null) summaries.close();
        summaries = null;
        index = null;
    }
}
