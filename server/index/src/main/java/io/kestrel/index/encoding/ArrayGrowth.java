package io.kestrel.index.encoding;

/** How the arrays of the in-memory index are sized. */
public final class ArrayGrowth {
    private ArrayGrowth() {}

    public static int toHold(int needed) {
        return Math.addExact(needed, needed / 2 + 16);
    }

    public static int withSlack(int expected) {
        return expected + expected / 16;
    }
}
