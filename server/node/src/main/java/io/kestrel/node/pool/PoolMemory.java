package io.kestrel.node.pool;

import io.kestrel.model.UnavailableException;
import io.kestrel.sequencer.MemoryGrant;
import java.time.Duration;

/** The heap that a node gives to pools: to those in use on the leader, and on another voter to those that it is asked about. */
public final class PoolMemory {
    private static final Duration RETRY = Duration.ofMillis(300);

    private final long budgetBytes;
    private long usedBytes;

    /** One pool may take more while it is the only one, up to three times as much. */
    public PoolMemory(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    synchronized long usedBytes() {
        return usedBytes;
    }

    /** What is idle should go beyond this, so that the next pool has room. */
    long comfortableBytes() {
        return budgetBytes / 4 * 3;
    }

    /** What one pool holds. */
    final class Grant implements MemoryGrant {
        private long bytes;
        private boolean isReleased;
        private volatile boolean hasRefused;
        private volatile boolean canNeverFit;

        @Override
        public boolean tryTake(long moreBytes) {
            synchronized (PoolMemory.this) {
                canNeverFit = bytes + moreBytes > 3 * budgetBytes;
                hasRefused = isReleased || canNeverFit || (usedBytes > bytes && usedBytes + moreBytes > budgetBytes);
                if (hasRefused) return false;
                bytes += moreBytes;
                usedBytes += moreBytes;
                return true;
            }
        }

        @Override
        public void take(long moreBytes) {
            if (!tryTake(moreBytes))
                throw new UnavailableException(
                        "this node has no room for %s; raise its -Xmx, or use smaller pools"
                                .formatted(canNeverFit ? "so large a pool" : "more pools in use"),
                        RETRY);
        }

        @Override
        public void giveBack(long lessBytes) {
            synchronized (PoolMemory.this) {
                if (isReleased) return;
                bytes -= lessBytes;
                usedBytes -= lessBytes;
            }
        }

        long bytes() {
            synchronized (PoolMemory.this) {
                return bytes;
            }
        }

        boolean hasRefused() {
            return hasRefused;
        }

        boolean canNeverFit() {
            return canNeverFit;
        }

        void release() {
            synchronized (PoolMemory.this) {
                giveBack(bytes);
                isReleased = true;
            }
        }
    }
}
