package io.kestrel.consensus;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Tells a process that keeps its own processors busy from one that is kept from them. For one thread. */
final class OwnLoad {
    private static final long SPAN_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final double BUSY_SHARE = 0.6;

    private record Reading(long atNanos, long cpuNanos) {}

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int processors = Runtime.getRuntime().availableProcessors();
    private final List<GarbageCollectorMXBean> pauses = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toList();
    private final Deque<Reading> readings = new ArrayDeque<>();
    private long pausedMillis;

    /** Over the last few seconds. Ask a few times a second. */
    boolean isBusy(long nowNanos) {
        var now = new Reading(nowNanos, system.getProcessCpuTime());
        readings.add(now);
        Reading first = nowNanos - readings.getFirst().atNanos > SPAN_NANOS ? readings.remove() : readings.getFirst();
        long spanNanos = nowNanos - first.atNanos;
        return now.cpuNanos - first.cpuNanos > BUSY_SHARE * processors * spanNanos;
    }

    /** For how long the garbage collector has stopped the process since the last call. */
    long takeCollectorNanos() {
        long beforeMillis = pausedMillis;
        pausedMillis = 0;
        for (GarbageCollectorMXBean collector : pauses) pausedMillis += collector.getCollectionTime();
        return TimeUnit.MILLISECONDS.toNanos(pausedMillis - beforeMillis);
    }
}
