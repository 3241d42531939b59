package io.kestrel.gateway.call;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Shares a bounded resource between connections. One may never hold more than it leaves free, so a single greedy
 * client gets half, n of them get 1/(n+1) each, and there is always room left for a modest one.
 *
 * <p>On a small node one legal request or answer can be more than that. One such at a time is let through as an
 * overdraft, which is not taken from what the others share.
 */
public final class Budget {
    private final long total;
    private final AtomicLong shared = new AtomicLong();
    private final AtomicLong overdraft = new AtomicLong();

    public Budget(long total) {
        this.total = total;
    }

    public long used() {
        return shared.get() + overdraft.get();
    }

    public Share newShare() {
        return new Share();
    }

    /** One connection's part. Threads that race can each overshoot by one request, which the free part absorbs. */
    public final class Share {
        private final AtomicLong held = new AtomicLong();
        private final AtomicLong overdrawn = new AtomicLong();

        public boolean tryHold(long amount) {
            long free = total - shared.get();
            long mine = held.get();
            if (mine + amount <= free - amount) {
                held.addAndGet(amount);
                shared.addAndGet(amount);
                return true;
            }
            if (mine > 0 || free < total / 2 || !overdraft.compareAndSet(0, amount)) return false;
            overdrawn.set(amount);
            return true;
        }

        /** Gives back what one or more calls of {@link #tryHold} took. */
        public void release(long amount) {
            long owed = overdrawn.get();
            boolean repays = owed > 0 && amount >= owed && overdrawn.compareAndSet(owed, 0);
            if (repays) overdraft.set(0);
            long rest = repays ? amount - owed : amount;
            held.addAndGet(-rest);
            shared.addAndGet(-rest);
        }
    }
}
