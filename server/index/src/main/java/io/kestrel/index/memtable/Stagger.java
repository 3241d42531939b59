package io.kestrel.index.memtable;

/**
 * Keeps nodes from flushing, and so from merging, all at once, as they would if each took the same batches into memtables of one
 * size. A node ends its memtables on a grid of positions or of times, which is shifted by its own phase. That takes no messages,
 * and a node that has restarted is back on its grid after two flushes.
 */
final class Stagger {
    /** Nodes whose estimates differ a little mostly come to the same span, which is at most a fifth less. */
    private static final int SPAN_BITS = 3;

    private Stagger() {}

    /** The step of the grid, for memtables that hold about this many events. */
    static long span(long events) {
        int dropped = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(events) - SPAN_BITS);
        return Math.max(1, events >>> dropped << dropped);
    }

    /** How far a memtable that begins there reaches: between half a span and a whole one. */
    static long length(long start, long span, double phase) {
        long toGrid = span - Math.floorMod(start - (long) (phase * span), span);
        // Two of middling size, in place of a tiny one.
        return toGrid >= span / 2 ? toGrid : (toGrid + span) / 2;
    }
}
