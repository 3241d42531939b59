package io.kestrel.index.tags;

import static io.kestrel.index.encoding.NameHead.word;

import io.kestrel.index.encoding.Parity;

/** The first two words of the fence of each of a run's partitions. They place most names, sooner than whole fences do. */
final class FenceHeads {
    static final int UNDECIDED = -1;

    /** Two words and their checksum. */
    private static final int ROW = 3;

    private final long[] rows;

    FenceHeads(byte[] fences) {
        rows = new long[ROW * Fences.count(fences, 0)];
        for (int at = 0; at < rows.length; at += ROW) {
            byte[] fence = Fences.name(fences, at / ROW);
            rows[at] = word(fence, 0, fence.length);
            rows[at + 1] = word(fence, Long.BYTES, fence.length);
            rows[at + 2] = checksum(at);
        }
    }

    /** The only partition that can hold the name, or {@link #UNDECIDED} if the name begins as a fence does. */
    @SuppressWarnings("ShortCircuitBoolean")
    int partitionFor(byte[] name, int length) {
        if (rows.length == 0) return UNDECIDED;
        long first = word(name, 0, length);
        long second = word(name, Long.BYTES, length);
        int low = 0;
        for (int left = rows.length / ROW; left > 1; left -= left / 2) {
            int middle = low + left / 2 * ROW;
            // With no branches, which would be guessed wrongly half of the time.
            boolean isBeyond = (first > rows[middle]) | ((first == rows[middle]) & (second >= rows[middle + 1]));
            low = isBeyond ? middle : low;
        }
        // The search has passed these two rows on their right sides, whatever the others say.
        if (rows[low + 2] != checksum(low) || (low + ROW < rows.length && rows[low + ROW + 2] != checksum(low + ROW)))
            throw Parity.flipped();
        return first == rows[low] && second == rows[low + 1] ? UNDECIDED : low / ROW;
    }

    private long checksum(int at) {
        return rows[at] + 3 * rows[at + 1] + rows.length;
    }
}
