package io.kestrel.client.flow;

import java.util.concurrent.TimeUnit;

/** How long one kind of call queues, wherever that is: in a socket, in a node, or among this client's retries. */
final class Latency {
    private static final long FURTHEST_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** The quickest answer is put down to distance and disks, and the rest to a queue. */
    private long quickestNanos = FURTHEST_NANOS;

    private long usualNanos;
    private long sumNanos;
    private int answers;
    long meanNanos;

    /** Returns false if it queued for long, or took much longer than answers have in the last second or so. */
    boolean add(long nanos) {
        quickestNanos = Math.min(quickestNanos, nanos);
        sumNanos += nanos;
        answers++;
        boolean usual = usualNanos == 0 || nanos <= usualNanos * 3 / 2;
        return usual && nanos - quickestNanos <= ConcurrencyLimit.TOLERATED_NANOS;
    }

    /** The mean since it was last taken, or -1 if nothing was answered. */
    long takeMeanQueueNanos() {
        meanNanos = answers == 0 ? -1 : sumNanos / answers;
        if (answers > 0) usualNanos += (meanNanos - usualNanos) / (usualNanos == 0 ? 1 : 8);
        sumNanos = 0;
        answers = 0;
        return meanNanos < 0 ? -1 : Math.max(0, meanNanos - quickestNanos);
    }

    /** Answers are slow with few calls in flight, so the node may be further away than the last one was. */
    void doubtTheQuickest() {
        quickestNanos = Math.min(FURTHEST_NANOS, quickestNanos + FURTHEST_NANOS / 300);
    }
}
