package io.kestrel.node.state;

import io.kestrel.index.ContentScan;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.memtable.LogDigest;
import io.kestrel.index.tags.TagAudit;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.read.DroppedLogException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audits an index that is not {@linkplain EventIndex#isChecked checked}, before anything is answered from it. The digest that it
 * stores was taken from the batches, so the log is read only if there is none. The reading of the index goes on where it was
 * after a restart. For the indexer's thread.
 *
 * <p>A disputed index may be wrong anywhere, so it is held against the log in any case. The filter of keys and the tag summaries are
 * held against the postings.
 */
final class FirstAudit implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FirstAudit.class);
    private static final long SAVE_EVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventIndex index;
    /** Null if the files hold nothing. */
    private final @Nullable ContentScan contents;

    private final AppliedBatches batches;
    private final LogDigest digest = new LogDigest();
    private final AtomicLong bytesRead = new AtomicLong();
    private final boolean isDisputed;
    private final Queue<BooleanSupplier> proofs;
    private ChainHead digested;
    private @Nullable TagAudit summaries;
    private long savedNanos = System.nanoTime();

    /** The applied log must hold the index's head. */
    FirstAudit(EventIndex index, AppliedLog applied, ChainHead origin, boolean isDisputed) {
        this.isDisputed = isDisputed;
        this.index = index;
        batches = new AppliedBatches(applied, origin);
        digested = origin;
        proofs = new ArrayDeque<>(isDisputed ? List.of() : index.database().tableProofs());
        contents = index.scanContents();
        try {
            if (contents != null) contents.resume();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Of the index and the log. For any thread. */
    long bytesRead() {
        return bytesRead.get();
    }

    /**
     * Returns whether it is over.
     *
     * @throws DamagedIndexException if the index is wrong
     */
    boolean step() {
        if (contents != null && proofs.poll() instanceof BooleanSupplier proof) {
            if (!proof.getAsBoolean()) proofs.clear();
            else if (proofs.isEmpty()) contents.takeTablesAsProved();
            // Whoever waits for it looks for any progress.
            bytesRead.incrementAndGet();
            return false;
        }
        if (contents != null && !contents.isOver()) {
            contents.step();
            bytesRead.set(contents.bytesRead());
            if (!contents.isOver() && System.nanoTime() - savedNanos > SAVE_EVERY_NANOS) {
                contents.savePlace();
                savedNanos = System.nanoTime();
            }
            return false;
        }
        if (summaries == null) {
            if (contents != null && (isDisputed || !contents.hasStoredDigest()))
                return LargeEntryLock.holding(() -> stepThroughLog(contents));
            summaries = index.summaries().audit();
        }
        bytesRead.addAndGet(summaries.step());
        if (!summaries.isOver()) return false;
        index.markChecked();
        return true;
    }

    private boolean stepThroughLog(ContentScan scanned) {
        if (digested.equals(scanned.head())) {
            scanned.requireDigest(digest.value());
            summaries = index.summaries().audit();
            return false;
        }
        try {
            if (batches.next() instanceof Batch batch) {
                digest.add(batch);
                bytesRead.addAndGet(batch.plainBytes());
                digested = batch.head();
            }
            return false;
        } catch (DamagedLogException damage) {
            if (isDisputed || damage instanceof DroppedLogException) throw damage;
            // Nobody may have a copy, and then no other index could be made either.
            LOG.warn("The index is used without an audit, since the log is damaged: {}", damage.getMessage());
            return true;
        }
    }

    @Override
    public void close() {
        if (contents != null) contents.close();
        if (summaries != null) summaries.close();
    }
}
