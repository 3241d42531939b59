package io.kestrel.model;

import java.util.Arrays;

/** Amounts at rising positions, kept so that the sum of any range takes two searches. One thread adds while any number read. */
public final class PrefixSums {
    private static final int POSITION = 0;
    private static final int HIGH = 1;
    private static final int LOW = 2;
    private static final int ROW = 3;

    /** The most that an amount takes, since the array doubles. */
    public static final int AMOUNT_BYTES = 2 * ROW * Long.BYTES;

    /** Each has the sum through its position, and after the position a bit that makes its parity even. A reader takes {@link #size} first. */
    private volatile long[] rows = new long[ROW];

    /** Followed by such a bit too. */
    private volatile int size;

    public void add(long position, long amount) {
        int count = size();
        Int128 sum = ofFirst(count).plus(Int128.of(amount));
        if (ROW * count == rows.length) rows = Arrays.copyOf(rows, 2 * ROW * count);
        long[] all = rows;
        all[ROW * count + POSITION] = (position << 1) | (Long.bitCount((position << 1) ^ sum.high() ^ sum.low()) & 1);
        all[ROW * count + HIGH] = sum.high();
        all[ROW * count + LOW] = sum.low();
        size = ((count + 1) << 1) | (Integer.bitCount(count + 1) & 1);
    }

    private int size() {
        int stored = size;
        requireEven(stored);
        return stored >> 1;
    }

    /** How many amounts lie in {@code (after, through]}. */
    public int count(long after, long through) {
        return countThrough(through) - countThrough(after);
    }

    public Int128 sum(long after, long through) {
        return ofFirst(countThrough(through)).minus(ofFirst(countThrough(after)));
    }

    private Int128 ofFirst(int count) {
        long[] all = rows;
        if (count > 0) positionIn(all, count - 1);
        return count == 0 ? Int128.ZERO : new Int128(all[ROW * (count - 1) + HIGH], all[ROW * (count - 1) + LOW]);
    }

    /** @throws IllegalStateException if a bit of that row has flipped */
    private static long positionIn(long[] all, int row) {
        long stored = all[ROW * row + POSITION];
        requireEven(stored ^ all[ROW * row + HIGH] ^ all[ROW * row + LOW]);
        return stored >> 1;
    }

    private static void requireEven(long bits) {
        Invariants.check(
                (Long.bitCount(bits) & 1) == 0, "a bit has flipped in a sum of amounts. Check this machine's memory");
    }

    private int countThrough(long position) {
        int low = 0;
        int high = size();
        long[] all = rows;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (positionIn(all, middle) <= position) low = middle + 1;
            else high = middle;
        }
        return low;
    }
}
