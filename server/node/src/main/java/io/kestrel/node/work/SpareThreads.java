package io.kestrel.node.work;

import java.util.Collection;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.slf4j.LoggerFactory;

/**
 * Asks for one more thread for each of a pool's that waits for the disk, so that cold look-ups hold up nothing else. A pool
 * that simply had many threads would, whenever it was short of cores and not of disk, take them from the commits.
 */
final class SpareThreads implements AutoCloseable {
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    /** A backlog for want of cores is only made worse by looking at it, so looks that find no wait for the disk get rarer. */
    private static final long RAREST_LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(32);
    /** Half of the spare threads go when they have not all been needed for this long. */
    private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Collection<DiskWait> threads = new ConcurrentLinkedQueue<>();
    private final BooleanSupplier workIsWaiting;
    private final IntConsumer onCount;
    private final Loop loop;
    private int count;
    private long restNanos = LOOK_NANOS;
    private long neededNanos = System.nanoTime();

    SpareThreads(String name, BooleanSupplier workIsWaiting, IntConsumer onCount) {
        this.workIsWaiting = workIsWaiting;
        this.onCount = onCount;
        loop = new Loop(
                name + "-watch",
                this::look,
                failure -> LoggerFactory.getLogger(SpareThreads.class)
                        .error("The {} pool no longer grows", name, failure));
    }

    void start() {
        loop.start();
    }

    void watch(DiskWait thread) {
        threads.add(thread);
    }

    void forget(DiskWait thread) {
        threads.remove(thread);
    }

    /** Work has arrived that no thread is free for. */
    void onBacklog() {
        loop.signal();
    }

    private long look() {
        long now = System.nanoTime();
        boolean backlog = workIsWaiting.getAsBoolean();
        int waiting = backlog ? (int) threads.stream().filter(DiskWait::isOn).count() : 0;
        restNanos = waiting > 0 ? LOOK_NANOS : Math.min(2 * restNanos, RAREST_LOOK_NANOS);
        if (backlog && waiting >= count) change(waiting, now);
        else if (now - neededNanos > KEEP_NANOS) change(count / 2, now);
        else return restNanos;
        return backlog || count > 0 ? restNanos : Loop.UNTIL_SIGNALLED;
    }

    private void change(int newCount, long nowNanos) {
        neededNanos = nowNanos;
        if (newCount != count) onCount.accept(newCount);
        count = newCount;
    }

    @Override
    public void close() {
        loop.close();
    }
}
