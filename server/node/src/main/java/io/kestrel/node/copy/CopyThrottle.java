package io.kestrel.node.copy;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Makes the threads that copy and check rest as the {@link CopyPace} says, and asks the voters for what that goes by. Thread-safe. */
final class CopyThrottle {
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A step that took longer has mostly waited for something. */
    private static final long LONGEST_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final AtomicLong reviewedNanos = new AtomicLong(System.nanoTime());
    private final ThreadLocal<long[]> restedNanos = ThreadLocal.withInitial(() -> new long[] {System.nanoTime()});
    private volatile CopyPace pace = new CopyPace(System.nanoTime());

    CopyPace pace() {
        return pace;
    }

    /** For the next time that the node catches up. */
    void forget() {
        pace = new CopyPace(System.nanoTime());
    }

    /** Does not block. */
    void reviewIfDue(OtherVoters voters) {
        long now = System.nanoTime();
        long last = reviewedNanos.get();
        if (now - last < REVIEW_NANOS || !reviewedNanos.compareAndSet(last, now) || !pace.review(now)) return;
        // A voter that gives no report holds nothing back.
        for (CopyPeer voter : voters.peers())
            voter.appendWaits().thenAccept(report -> pace.onReport(voter.id(), report));
    }

    /** Between two steps of work. */
    void rest() {
        long[] rested = restedNanos.get();
        long worked = System.nanoTime() - rested[0];
        if (worked < SLICE_NANOS) return;
        LockSupport.parkNanos((long) (Math.min(worked, LONGEST_STEP_NANOS) * (1 / pace.share() - 1)));
        rested[0] = System.nanoTime();
    }
}
