package io.kestrel.index.memtable;

import io.kestrel.index.encoding.ArrayGrowth;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Growing lists of ints, numbered like the names they belong to, all in one array. One thread appends while any number
 * read. A full list moves to a place twice the size and leaves its old copy behind for readers who are still in it.
 */
final class PostingLists {
    private static final VarHandle LIST = MethodHandles.arrayElementVarHandle(long[].class);

    /** Each holds a list's start in the pool, then its size. */
    private volatile long[] lists;

    private volatile int[] pool;
    private int poolUsed;
    private int listCount;

    PostingLists(int expectedLists, int expectedPool) {
        lists = new long[expectedLists];
        pool = new int[expectedPool];
    }

    void append(int number, int posting) {
        if (number >= lists.length) lists = Arrays.copyOf(lists, ArrayGrowth.toHold(number + 1));
        listCount = Math.max(listCount, number + 1);
        long[] all = lists;
        int start = start(all[number]);
        int size = size(all[number]);
        if (Integer.bitCount(size) <= 1) start = moved(start, size);
        pool[start + size] = posting;
        LIST.setRelease(all, number, ((long) start << 32) | (size + 1));
    }

    private int moved(int start, int size) {
        int newStart = poolUsed;
        poolUsed += Math.max(1, 2 * size);
        if (poolUsed > pool.length) pool = Arrays.copyOf(pool, ArrayGrowth.toHold(poolUsed));
        int[] postings = pool;
        System.arraycopy(postings, start, postings, newStart, size);
        return newStart;
    }

    /** The list as it is now, for {@link #start} and {@link #size}. Ask for the {@link #pool} afterwards. */
    long list(int number) {
        long[] all = lists;
        return number >= 0 && number < all.length ? (long) LIST.getAcquire(all, number) : 0;
    }

    int[] pool() {
        return pool;
    }

    static int start(long list) {
        return (int) (list >>> 32);
    }

    static int size(long list) {
        return (int) list;
    }

    PostingLists successor() {
        return new PostingLists(ArrayGrowth.withSlack(listCount), ArrayGrowth.withSlack(poolUsed));
    }

    long usedBytes() {
        return (long) listCount * Long.BYTES + (long) poolUsed * Integer.BYTES;
    }

    long heapBytes() {
        return (long) lists.length * Long.BYTES + (long) pool.length * Integer.BYTES;
    }
}
