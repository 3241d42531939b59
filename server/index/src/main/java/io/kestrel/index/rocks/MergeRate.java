package io.kestrel.index.rocks;

import org.rocksdb.RateLimiter;

/** The cap on the bytes that merges write, which is the only hold that we have on RocksDB's part of a merge. */
final class MergeRate {
    private static final long REFILL_MICROS = 10_000;
    private static final int SLOWED_BY = 32;
    /** About a tenth of a core, however far a pile of files has raised the cap. */
    private static final long MOST_SLOWED_BYTES_PER_SECOND = 1 << 20;

    final RateLimiter limiter;
    private long bytesPerSecond;
    private volatile boolean slowed;

    MergeRate(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
        this.limiter = new RateLimiter(bytesPerSecond, REFILL_MICROS);
    }

    synchronized void setCap(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
        apply();
    }

    synchronized void setSlowed(boolean slowed) {
        this.slowed = slowed;
        apply();
    }

    boolean isSlowed() {
        return slowed;
    }

    private void apply() {
        long trickle = Math.min(Math.ceilDiv(bytesPerSecond, SLOWED_BY), MOST_SLOWED_BYTES_PER_SECOND);
        if (limiter.isOwningHandle()) limiter.setBytesPerSecond(slowed ? trickle : bytesPerSecond);
    }

    synchronized void close() {
        limiter.close();
    }
}
