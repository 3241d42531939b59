package io.kestrel.index.flush;

import io.kestrel.index.rocks.RocksStore;
import java.time.Duration;

/**
 * How fast compaction may write. Merging short posting lists is bound by the processor, at about 10 MB a second on a core, so
 * the cap on its bytes is also a cap on its cores. It trickles while the node is busy, and speeds up as files pile up.
 */
final class CompactionRateLimiter {
    /** Flushes give way to compaction beyond this many files, because each one slows every look-up. */
    static final int MOST_FILES = 80;

    private static final int FILES_PER_DOUBLING = 7;
    private static final int MOST_DOUBLINGS = 5;
    private static final int QUIET_DOUBLINGS = 3;

    /** A node that takes longer than this to fill a memtable has time to spare. */
    private static final Duration QUIET = Duration.ofSeconds(20);

    private final long busyBytesPerSecond;
    private long filledNanos;

    CompactionRateLimiter(long busyBytesPerSecond, long nowNanos) {
        this.busyBytesPerSecond = busyBytesPerSecond;
        this.filledNanos = nowNanos;
    }

    void onFullMemtable(long nowNanos) {
        filledNanos = nowNanos;
    }

    long bytesPerSecond(int uncompactedFiles, long nowNanos) {
        int least = nowNanos - filledNanos > QUIET.toNanos() ? QUIET_DOUBLINGS : 0;
        int doublings = Math.ceilDiv(uncompactedFiles - RocksStore.CALM_FILES, FILES_PER_DOUBLING);
        return busyBytesPerSecond << Math.clamp(doublings, least, MOST_DOUBLINGS);
    }
}
