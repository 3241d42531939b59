package io.kestrel.index.memtable;

import io.kestrel.index.encoding.ArrayGrowth;
import io.kestrel.index.encoding.Parity;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Growing lists of ints, numbered like the names they belong to. The short ones share one array, and each long one has its
 * own. One thread appends while any number read. A full list moves to a place twice the size and leaves its old copy behind
 * for readers who are still in it.
 */
final class PostingLists {
    private static final VarHandle LIST = MethodHandles.arrayElementVarHandle(long[].class);
    private static final VarHandle LONG_LIST = MethodHandles.arrayElementVarHandle(int[][].class);
    /** A power of two. */
    private static final int MOST_SHORT = 64;

    /** Each holds a bit of {@link Parity}, a list's start in the pool, or its place among the long ones, and then its size. */
    private volatile long[] lists;

    private volatile int[] pool;
    private volatile int[][] longLists = {};
    private int poolUsed;
    private int longCount;
    private long longInts;

    PostingLists(int expectedLists, int expectedPool) {
        lists = new long[expectedLists + 1];
        pool = new int[expectedPool + 1];
    }

    void append(int number, int posting) {
        if (number >= lists.length) lists = Arrays.copyOf(lists, ArrayGrowth.toHold(number + 1));
        long[] all = lists;
        long list = plain(all[number]);
        int size = size(list);
        if (Integer.bitCount(size) <= 1)
            list = ((long) (size < MOST_SHORT ? moved(list) : movedApart(list)) << 32) | size;
        list++;
        array(list)[start(list) + size] = posting;
        LIST.setRelease(all, number, Parity.evened(list, Long.SIZE - 1));
    }

    private int moved(long list) {
        int newStart = poolUsed;
        poolUsed += Math.max(1, 2 * size(list));
        if (poolUsed > pool.length) pool = Arrays.copyOf(pool, ArrayGrowth.toHold(poolUsed));
        int[] postings = pool;
        System.arraycopy(postings, start(list), postings, newStart, size(list));
        return newStart;
    }

    private int movedApart(long list) {
        int size = size(list);
        int[] larger = new int[2 * size];
        System.arraycopy(array(list), start(list), larger, 0, size);
        int place = size == MOST_SHORT ? longCount++ : (int) (list >>> 32);
        if (place == longLists.length) longLists = Arrays.copyOf(longLists, ArrayGrowth.toHold(longCount));
        LONG_LIST.setRelease(longLists, place, larger);
        longInts += size == MOST_SHORT ? larger.length : size;
        return place;
    }

    /** The list as it is now, for {@link #array}, {@link #start} and {@link #size}. */
    long list(int number) {
        long[] all = lists;
        return number >= 0 && number < all.length ? plain((long) LIST.getAcquire(all, number)) : 0;
    }

    private static long plain(long stored) {
        return Parity.checked(stored) & Long.MAX_VALUE;
    }

    int[] array(long list) {
        return size(list) <= MOST_SHORT ? pool : (int[]) LONG_LIST.getAcquire(longLists, (int) (list >>> 32));
    }

    static int start(long list) {
        // Without a branch, which would be guessed wrongly, and so end the overlap of misses.
        return (int) (list >>> 32) & ((size(list) - MOST_SHORT - 1) >> 31);
    }

    static int size(long list) {
        return (int) list;
    }

    /** Loads these lists into the processor's cache, as far as they are short. The caller must use the result. */
    long touch(int[] numbers, int from, int to) {
        long[] all = lists;
        int[] postings = pool;
        long sum = 0;
        for (int i = from; i < to; i++) sum += all[numbers[i]];
        for (int i = from; i < to; i++) sum += postings[start(plain(all[numbers[i]]))];
        return sum;
    }

    /** The same for a reader, which may know of a name that has no list yet. */
    long touchWhileWritten(int[] numbers, int count) {
        long[] all = lists;
        long sum = 0;
        for (int i = 0; i < count; i++) sum += all[Math.min(numbers[i], all.length - 1)];
        for (int i = 0; i < count; i++) {
            int start = start(list(numbers[i]));
            sum += pool[start];
        }
        return sum;
    }

    int poolUsed() {
        return poolUsed;
    }

    double fill(int listCount) {
        return Math.max(
                ArrayGrowth.fill(listCount, lists.length, Long.BYTES),
                ArrayGrowth.fill(poolUsed, pool.length, Integer.BYTES));
    }

    long usedBytes(int listCount) {
        return (long) listCount * Long.BYTES + (poolUsed + longInts) * Integer.BYTES;
    }

    long heapBytes() {
        return (long) lists.length * Long.BYTES + (pool.length + longInts) * Integer.BYTES;
    }
}
