package io.kestrel.index;

/** How the arrays of the in-memory index are sized. */
final class Growth {
    private Growth() {}

    static int toHold(int needed) {
        return Math.addExact(needed, needed / 2 + 16);
    }

    static int withSlack(int expected) {
        return expected + expected / 16;
    }
}
