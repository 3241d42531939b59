package io.kestrel.node.admission;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a node spends on its clients, whichever protocol they speak. Each request, answer, stream and connection
 * has a {@link Charge} here for as long as it holds any.
 *
 * <p>There is one rule, at two levels: nobody may hold more than they leave free. So a {@link Group}, such as the
 * connections of one token, gets at most half of the account however many connections it opens, a {@link Share} gets at
 * most half of that, and there is always room left for a modest client.
 *
 * <p>On a small node one legal request can be more than a share. One such at a time is let through as an overdraft, which is
 * not taken from what the others share. Threads that race can each overshoot by one charge, which the free part absorbs.
 */
public final class MemoryAccount {
    private final long totalBytes;
    private final long overdraftLimitBytes;
    private final AtomicLong sharedBytes = new AtomicLong();
    private final AtomicReference<@Nullable Charge> overdraft = new AtomicReference<>();

    public MemoryAccount(long totalBytes, long overdraftLimitBytes) {
        this.totalBytes = totalBytes;
        this.overdraftLimitBytes = overdraftLimitBytes;
    }

    public long totalBytes() {
        return totalBytes;
    }

    public long usedBytes() {
        return sharedBytes.get() + (overdraft.get() instanceof Charge large ? large.bytes() : 0);
    }

    /** @param mayOverdraw for writers only, so that no reader can keep the largest appends out */
    public Group newGroup(boolean mayOverdraw) {
        return new Group(mayOverdraw);
    }

    /** Shares that are bounded together. */
    public final class Group {
        private final boolean mayOverdraw;
        private final AtomicLong heldBytes = new AtomicLong();

        private Group(boolean mayOverdraw) {
            this.mayOverdraw = mayOverdraw;
        }

        public Share newShare() {
            return new Share(this);
        }

        public long heldBytes() {
            return heldBytes.get();
        }

        /** The most that it could add, and still hold no more than the account has free. */
        public long roomBytes() {
            return (totalBytes - sharedBytes.get() - heldBytes.get()) / 2;
        }
    }

    /** One connection's part of its group. */
    public final class Share {
        private final Group group;
        private final AtomicLong heldBytes = new AtomicLong();
        private volatile boolean closed;

        private Share(Group group) {
            this.group = group;
        }

        /** A charge for nothing yet. */
        public Charge open() {
            return new Charge(this);
        }

        /** Null if there is no room. */
        public @Nullable Charge tryCharge(long bytes) {
            Charge charge = open();
            return charge.tryGrow(bytes) ? charge : null;
        }

        /** The connection has gone. Its charges stay until they are released. */
        public void close() {
            closed = true;
        }

        boolean isClosed() {
            return closed;
        }

        /** The most that it could add, and still hold no more than its group has room for. */
        public long roomBytes() {
            return Math.floorDiv(group.roomBytes() - heldBytes.get(), 2);
        }

        boolean hasRoomFor(long bytes) {
            return bytes <= roomBytes();
        }

        void add(long bytes) {
            heldBytes.addAndGet(bytes);
            group.heldBytes.addAndGet(bytes);
            sharedBytes.addAndGet(bytes);
        }

        /** Only for what is large by itself: a client with many requests in flight has had its share. */
        boolean tryOverdraw(Charge charge, long moreBytes) {
            long largeBytes = totalBytes / 16;
            return group.mayOverdraw
                    && charge.bytes() + moreBytes >= largeBytes
                    && heldBytes.get() - charge.bytes() < largeBytes
                    && fitsOverdraft(charge.bytes() + moreBytes)
                    && overdraft.compareAndSet(null, charge);
        }

        boolean fitsOverdraft(long bytes) {
            return bytes <= overdraftLimitBytes;
        }

        long largestOverdraft() {
            return overdraftLimitBytes;
        }

        void repayOverdraft() {
            overdraft.set(null);
        }
    }
}
