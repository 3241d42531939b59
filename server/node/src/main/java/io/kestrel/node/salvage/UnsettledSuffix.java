package io.kestrel.node.salvage;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.LargeEntryLock;

/**
 * A suffix that was cut, of which its node knew no batch to be committed. A power cut can make it forget that, so the log
 * that took its place must tell.
 *
 * <p>A leader that a trusted majority elected holds every commit, so what it lacks never was one. Any other names its
 * electors in its first barrier. If such a leader was behind this suffix, nothing shows that its electors' disks had not
 * gone back. That holds whether or not this node was among them.
 *
 * <p>A leader that died before it wrote a barrier or a batch may have been of either kind, so the next one speaks for it.
 *
 * @param afterIndex the last entry that was kept
 * @param lastTerm of its last batch
 */
public record UnsettledSuffix(long afterIndex, long lastTerm) {
    /** Only entries that were in flight can lie between the cut and that barrier. */
    private static final int MOST_ENTRIES_BETWEEN = 4096;

    /** @param log it has caught up with the cluster's */
    boolean mayHaveCommitted(SegmentLog log) {
        long end = Math.min(log.lastIndex(), afterIndex + MOST_ENTRIES_BETWEEN);
        long servedTerm = 0;
        for (long index = Math.max(afterIndex, log.start().index()) + 1; index <= end; index++) {
            long term = log.termAt(index);
            // From here on, every leader was elected with a log that is ahead of the suffix.
            if (term > servedTerm && servedTerm > lastTerm) return false;
            LogEntry entry = log.entry(index, LargeEntryLock.SMALL_ENTRY_BYTES);
            if (entry == null || entry.kind() == LogEntry.Kind.BATCH || entry.kind() == LogEntry.Kind.BARRIER)
                servedTerm = term;
            if (entry != null
                    && entry.kind() == LogEntry.Kind.BARRIER
                    && Barrier.parse(entry.payload()).hasUnprovenElectors()) return true;
        }
        return false;
    }
}
