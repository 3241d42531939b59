package io.kestrel.node.work;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Lends virtual threads more carriers while all of theirs stand still. A virtual thread that loads or initialises a class keeps its
 * carrier while it waits for a lock, and the JDK may hand that lock to a virtual thread that has no carrier. If all carriers are
 * waiting by then, the process would hang for ever. Loading every class beforehand would not fit a small node.
 *
 * <p>Whatever is stuck may hold the lock of a jar. So a look loads no class that the first did not, and logs nothing.
 */
public final class CarrierWatchdog {
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** A thread that waits for a lock may wake now and then to try again. */
    private static final long IDLE_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int LEAST_LENT = 8;
    /** The most that the JDK's scheduler takes. */
    private static final int MOST_CARRIERS = 32_767;

    private static final int NUDGES = 2;

    private static final long NONE_QUEUED = -1;
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private final VirtualThreadSchedulerMXBean scheduler =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final int usualCarriers = scheduler.getParallelism();
    private boolean hasLent;
    /** What the carriers had used at the last look, if virtual threads were waiting for one then. */
    private long cpuNanosBefore = NONE_QUEUED;

    private CarrierWatchdog() {}

    /** Once in a process, since it has one scheduler. */
    public static void start() {
        if (STARTED.getAndSet(true)) return;
        var watchdog = new CarrierWatchdog();
        watchdog.rehearse();
        Thread.ofPlatform().name("kestrel-carrier-watchdog").daemon().start(watchdog::run);
    }

    private void rehearse() {
        look();
        carriersCpuNanos();
        setCarriers(usualCarriers);
    }

    private void run() {
        while (true) {
            LockSupport.parkNanos(LOOK_NANOS);
            look();
        }
    }

    private void look() {
        int mounted = scheduler.getMountedVirtualThreadCount();
        if (scheduler.getQueuedVirtualThreadCount() == 0) {
            cpuNanosBefore = NONE_QUEUED;
            if (hasLent && mounted < usualCarriers) setCarriers(usualCarriers);
            return;
        }
        long cpuNanos = carriersCpuNanos();
        boolean standStill = cpuNanosBefore != NONE_QUEUED && Math.abs(cpuNanos - cpuNanosBefore) < IDLE_CPU_NANOS;
        cpuNanosBefore = cpuNanos;
        // Each thread that is queued before the lock's heir may get stuck too.
        if (standStill) setCarriers(Math.clamp(2L * mounted + LEAST_LENT, usualCarriers, MOST_CARRIERS));
    }

    private void setCarriers(int count) {
        scheduler.setParallelism(count);
        hasLent = count != usualCarriers;
        // The scheduler adds carriers only when work enters an empty queue, and each thread has its own choice of
        // queue.
        for (int i = 0; i < NUDGES; i++) Thread.ofPlatform().daemon().start(() -> Thread.startVirtualThread(() -> {}));
    }

    private long carriersCpuNanos() {
        ThreadGroup root = Thread.currentThread().getThreadGroup();
        while (root.getParent() != null) root = root.getParent();
        Thread[] all = new Thread[2 * root.activeCount()];
        long nanos = 0;
        for (int i = root.enumerate(all) - 1; i >= 0; i--) {
            if (isCarrier(all[i])) nanos += Math.max(0, threads.getThreadCpuTime(all[i].threadId()));
        }
        return nanos;
    }

    private static boolean isCarrier(Thread thread) {
        return thread instanceof ForkJoinWorkerThread
                && thread.getClass().getName().endsWith(".CarrierThread");
    }
}
