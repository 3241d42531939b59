package io.kestrel.consensus;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Tells a process that keeps its own processors busy from one that is kept from them. For one thread. */
final class OwnLoad {
    private static final long SPAN_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final double BUSY_SHARE = 0.6;

    private record Reading(long atNanos, long cpuNanos) {}

    private final LongSupplier cpuNanos;
    private final List<GarbageCollectorMXBean> pauses = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toList();
    private final Deque<Reading> readings = new ArrayDeque<>();
    private long pausedMillis;

    /** A flag of the JVM may understate them. A process has at least as many as it has been seen to use for a whole span. */
    private double processors;

    OwnLoad() {
        this(
                Runtime.getRuntime().availableProcessors(),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime);
    }

    OwnLoad(int statedProcessors, LongSupplier cpuNanos) {
        this.processors = statedProcessors;
        this.cpuNanos = cpuNanos;
    }

    /** Over the last few seconds. Ask a few times a second. */
    boolean isBusy(long nowNanos) {
        var now = new Reading(nowNanos, cpuNanos.getAsLong());
        readings.add(now);
        Reading first = nowNanos - readings.getFirst().atNanos > SPAN_NANOS ? readings.remove() : readings.getFirst();
        long spanNanos = nowNanos - first.atNanos;
        long usedNanos = now.cpuNanos - first.cpuNanos;
        if (spanNanos >= SPAN_NANOS) processors = Math.max(processors, (double) usedNanos / spanNanos);
        return usedNanos > BUSY_SHARE * processors * spanNanos;
    }

    /** For how long the garbage collector has stopped the process since the last call. */
    long takeCollectorNanos() {
        long beforeMillis = pausedMillis;
        pausedMillis = 0;
        for (GarbageCollectorMXBean collector : pauses) pausedMillis += collector.getCollectionTime();
        return TimeUnit.MILLISECONDS.toNanos(pausedMillis - beforeMillis);
    }
}
