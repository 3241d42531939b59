package io.kestrel.index.memtable;

import io.kestrel.index.encoding.ArrayGrowth;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Growing lists of ints, numbered like the names they belong to. Most have a few postings, which lie in the list's own row, so
 * that it costs one miss in the processor's cache. Longer ones share a pool, and each of the longest has its own array. One
 * thread appends while any number read. A full list moves to a place twice the size and leaves its old copy behind for readers
 * who are still in it.
 *
 * <pre>
 * row = size place posting*
 * </pre>
 *
 * The place is 0 while the list is in its row, then its start in the pool, and then the complement of its array's number.
 */
final class PostingLists {
    private static final VarHandle INT = MethodHandles.arrayElementVarHandle(int[].class);
    private static final VarHandle LONG_LIST = MethodHandles.arrayElementVarHandle(int[][].class);

    // Powers of two.
    private static final int MOST_IN_ROW = 4;
    private static final int MOST_IN_POOL = 64;

    private static final int PLACE = 1;
    private static final int POSTINGS = 2;
    private static final int ROW_INTS = POSTINGS + MOST_IN_ROW;

    private volatile int[] rows;
    private volatile int[] pool;
    private volatile int[][] longLists = {};
    private int poolUsed = 1;
    private int longCount;
    private long longInts;

    PostingLists(int expectedLists, int expectedPool) {
        rows = new int[(expectedLists + 1) * ROW_INTS];
        pool = new int[expectedPool + 1];
    }

    void append(int number, int posting) {
        int row = number * ROW_INTS;
        if (row >= rows.length) rows = Arrays.copyOf(rows, ArrayGrowth.toHold(number + 1) * ROW_INTS);
        int[] all = rows;
        int size = all[row];
        if (size < MOST_IN_ROW) {
            all[row + POSTINGS + size] = posting;
        } else {
            if (Integer.bitCount(size) == 1) INT.setRelease(all, row + PLACE, moved(list(number)));
            int place = all[row + PLACE];
            if (place < 0) longLists[~place][size] = posting;
            else pool[place + size] = posting;
        }
        INT.setRelease(all, row, size + 1);
    }

    /** Returns its new place. */
    private int moved(long list) {
        int size = size(list);
        if (size < MOST_IN_POOL) {
            int start = poolUsed;
            poolUsed += 2 * size;
            if (poolUsed > pool.length) pool = Arrays.copyOf(pool, ArrayGrowth.toHold(poolUsed));
            System.arraycopy(array(list), start(list), pool, start, size);
            return start;
        }
        int[] larger = new int[2 * size];
        System.arraycopy(array(list), start(list), larger, 0, size);
        int index = size == MOST_IN_POOL ? longCount++ : ~(int) (list >> 32);
        if (index == longLists.length) longLists = Arrays.copyOf(longLists, ArrayGrowth.toHold(longCount));
        LONG_LIST.setRelease(longLists, index, larger);
        longInts += size == MOST_IN_POOL ? larger.length : size;
        return ~index;
    }

    /** The list as it is now, for {@link #array}, {@link #start} and {@link #size}. */
    long list(int number) {
        int[] all = rows;
        int row = number * ROW_INTS;
        if (row < 0 || row >= all.length) return 0;
        int size = (int) INT.getAcquire(all, row);
        // The place may be newer than the size. It has those postings too.
        long place = size <= MOST_IN_ROW ? row + POSTINGS : (int) INT.getAcquire(all, row + PLACE);
        return (place << 32) | size;
    }

    int[] array(long list) {
        if (size(list) <= MOST_IN_ROW) return rows;
        return list >= 0 ? pool : (int[]) LONG_LIST.getAcquire(longLists, ~(int) (list >> 32));
    }

    static int start(long list) {
        return Math.max(0, (int) (list >> 32));
    }

    static int size(long list) {
        return (int) list;
    }

    /** Loads these lists into the processor's cache, as far as they are short. The caller must use the result. */
    long touch(int[] numbers, int from, int to) {
        int[] all = rows;
        int[] postings = pool;
        long sum = 0;
        for (int i = from; i < to; i++) sum += all[numbers[i] * ROW_INTS] ^ all[(numbers[i] + 1) * ROW_INTS - 1];
        for (int i = from; i < to; i++) sum += postings[Math.max(0, all[numbers[i] * ROW_INTS + PLACE])];
        return sum;
    }

    int poolUsed() {
        return poolUsed;
    }

    double fill(int listCount) {
        return Math.max(
                ArrayGrowth.fill(listCount * ROW_INTS, rows.length, Integer.BYTES),
                ArrayGrowth.fill(poolUsed, pool.length, Integer.BYTES));
    }

    long usedBytes(int listCount) {
        return ((long) listCount * ROW_INTS + poolUsed + longInts) * Integer.BYTES;
    }

    long heapBytes() {
        return (longInts + rows.length + pool.length) * Integer.BYTES;
    }
}
