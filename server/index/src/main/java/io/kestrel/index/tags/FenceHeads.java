package io.kestrel.index.tags;

import io.kestrel.index.encoding.Parity;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The first two words of the fence of each of a run's partitions. They place most names, at a fifth of the cost of whole fences. */
final class FenceHeads {
    static final int UNDECIDED = -1;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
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

    /** Filled up with zeros, and such that signed order is that of the bytes. */
    private static long word(byte[] name, int from, int length) {
        long word = 0;
        if (from + Long.BYTES <= length) word = (long) WORD.get(name, from);
        else if (from < length && length >= Long.BYTES)
            word = (long) WORD.get(name, length - Long.BYTES) << (Byte.SIZE * (from + Long.BYTES - length));
        else for (int at = from; at < length; at++) word |= (name[at] & 0xFFL) << (Byte.SIZE * (Long.BYTES - 1 - at));
        return word ^ Long.MIN_VALUE;
    }

    /** The only partition that can hold the name, or {@link #UNDECIDED} if the name begins as a fence does. */
    int partitionFor(byte[] name, int length) {
        if (rows.length == 0) return UNDECIDED;
        long first = word(name, 0, length);
        long second = word(name, Long.BYTES, length);
        int low = 0;
        for (int left = rows.length / ROW; left > 1; left -= left / 2) {
            int middle = low + left / 2 * ROW;
            // A branch would be guessed wrongly half of the time.
            long order = 2 * Long.compare(first, rows[middle]) + Long.compare(second, rows[middle + 1]);
            low += (middle - low) & (int) ~(order >> 63);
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
