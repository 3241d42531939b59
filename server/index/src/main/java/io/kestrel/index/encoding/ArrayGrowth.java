package io.kestrel.index.encoding;

/** How the arrays of the in-memory index are sized. */
public final class ArrayGrowth {
    /** To copy an array of less than this holds the writer up for under a millisecond. */
    private static final int LARGE_BYTES = 1 << 20;
    /** The rest is for the batch that passes the mark. */
    private static final double USABLE_SHARE = 0.97;

    private ArrayGrowth() {}

    public static int toHold(int needed) {
        return Math.addExact(needed, needed / 2 + 16);
    }

    /** At 1, the array is about to grow. It is 0 for one so small that this does not matter. */
    public static double fill(int used, int capacity, int elementBytes) {
        return (long) capacity * elementBytes < LARGE_BYTES ? 0 : used / (USABLE_SHARE * capacity);
    }
}
