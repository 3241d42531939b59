package io.kestrel.index.memtable;

import io.kestrel.index.encoding.Parity;
import io.kestrel.index.encoding.TypeCodes;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts one type in the long lists of one {@link Memtable} without walking them. Readers build these marks as they
 * need them, so the writer pays nothing, and a race between two readers only repeats some work.
 */
final class RunningCounts {
    private static final int STRIDE = 256;
    private static final int MAX_LISTS = 1024;
    private static final int[] NO_MARKS = {0};

    /** For a list and a type: how many such postings precede each multiple of the stride, above a bit of {@link Parity}. */
    private final Map<Long, int[]> marks = new ConcurrentHashMap<>();

    int count(int listNumber, MemtableRun run, int code, int from, int to) {
        if (to - from <= 2 * STRIDE) return run.countOfType(code, from, to);
        int[] known = marksThrough(((long) listNumber << TypeCodes.BITS) | code, run, code, to / STRIDE);
        return before(known, run, code, to) - before(known, run, code, from);
    }

    private static int before(int[] known, MemtableRun run, int code, int index) {
        return countIn(known[index / STRIDE]) + run.countOfType(code, index / STRIDE * STRIDE, index);
    }

    private static int countIn(int mark) {
        return (int) Parity.checked(mark) >> 1;
    }

    private int[] marksThrough(long key, MemtableRun run, int code, int lastMark) {
        int[] known = marks.getOrDefault(key, NO_MARKS);
        if (known.length > lastMark) return known;
        int[] longer = Arrays.copyOf(known, lastMark + 1);
        for (int mark = known.length; mark <= lastMark; mark++) {
            long count = (long) countIn(longer[mark - 1]) + run.countOfType(code, (mark - 1) * STRIDE, mark * STRIDE);
            longer[mark] = (int) Parity.evened(count << 1, 0);
        }
        if (marks.size() >= MAX_LISTS) marks.clear();
        marks.put(key, longer);
        return longer;
    }
}
