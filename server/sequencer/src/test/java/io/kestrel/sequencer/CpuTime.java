package io.kestrel.sequencer;

import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/** This thread's own time for some work. */
final class CpuTime {
    /** Keeps the compiler from dropping the work. */
    @SuppressWarnings("unused")
    private static volatile long result;

    private CpuTime() {}

    /** The quickest of so many rounds, since the first ones also show how far the JIT compiler has got. */
    static long leastNanos(int rounds, LongSupplier work) {
        var threads = ManagementFactory.getThreadMXBean();
        long leastNanos = Long.MAX_VALUE;
        for (int round = 0; round < rounds; round++) {
            long beforeNanos = threads.getCurrentThreadCpuTime();
            result = work.getAsLong();
            leastNanos = Math.min(leastNanos, threads.getCurrentThreadCpuTime() - beforeNanos);
        }
        return leastNanos;
    }
}
