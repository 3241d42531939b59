package io.kestrel.lab.check;

import java.util.Arrays;

/** When each position was first known to be committed, so that "what was known before this call?" has an exact answer. */
final class Frontier {
    private final long[] earliest;

    Frontier(long logEnd) {
        earliest = new long[Math.toIntExact(logEnd) + 1];
        Arrays.fill(earliest, Long.MAX_VALUE);
    }

    synchronized void learn(long position, long at) {
        int index = Math.clamp(position, 0, earliest.length - 1);
        earliest[index] = Math.min(earliest[index], at);
    }

    /** To know of a position is to know of all before it. */
    void seal() {
        for (int i = earliest.length - 2; i >= 0; i--) earliest[i] = Math.min(earliest[i], earliest[i + 1]);
    }

    /** When a position was first known that was not known by {@code time}, or the end of time. */
    long nextAdvanceAfter(long time) {
        long next = before(time + 1) + 1;
        return next < earliest.length ? earliest[(int) next] : Long.MAX_VALUE;
    }

    /** The highest position that was known strictly before {@code time}. */
    long before(long time) {
        int low = 0;
        int high = earliest.length - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (earliest[middle] < time) low = middle;
            else high = middle - 1;
        }
        return low;
    }
}
