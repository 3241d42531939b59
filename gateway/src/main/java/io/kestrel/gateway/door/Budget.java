package io.kestrel.gateway.door;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Shares a bounded resource between connections. One may never hold more than it leaves free, so a single greedy
 * client gets half, n of them get 1/(n+1) each, and there is always room left for a modest one.
 */
public final class Budget {
    private final long total;
    private final AtomicLong used = new AtomicLong();

    public Budget(long total) {
        this.total = total;
    }

    public long used() {
        return used.get();
    }

    public Share newShare() {
        return new Share();
    }

    /** One connection's part. Threads that race can each overshoot by one request, which the free part absorbs. */
    public final class Share {
        private final AtomicLong held = new AtomicLong();

        public boolean tryHold(long amount) {
            if (!hasRoomFor(amount)) return false;
            hold(amount);
            return true;
        }

        private boolean hasRoomFor(long amount) {
            long free = total - used.get();
            long mine = held.get();
            // The second case lets the largest legal request through a small node, one at a time.
            return mine + amount <= free - amount || (mine == 0 && free >= total / 2);
        }

        private void hold(long amount) {
            held.addAndGet(amount);
            used.addAndGet(amount);
        }

        public void release(long amount) {
            hold(-amount);
        }
    }
}
