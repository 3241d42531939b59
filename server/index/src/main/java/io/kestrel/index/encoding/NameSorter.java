package io.kestrel.index.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sorts names as unsigned bytes, a few bytes at a time. Each round sorts plain longs that hold the next bytes of a name
 * above its number, which is several times faster than comparing names through their numbers.
 */
final class NameSorter {
    private static final int NUMBER_BITS = 28;
    private static final int DIGIT_BYTES = 4;
    /** A digit ends with how many of its bytes are real, which sorts "a" before "a\0". */
    private static final int LENGTH_BITS = 3;

    private static final long NUMBER_MASK = (1L << NUMBER_BITS) - 1;

    private static final VarHandle DIGIT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] bytes;
    private final int[] bounds;
    private final long[] entries;

    private NameSorter(byte[] bytes, int[] bounds, int count) {
        this.bytes = bytes;
        this.bounds = bounds;
        this.entries = new long[count];
        Arrays.setAll(entries, number -> number);
    }

    static int[] sort(byte[] bytes, int[] bounds, int count) {
        var sorter = new NameSorter(bytes, bounds, count);
        sorter.sort(0, count, 0);
        int[] numbers = new int[count];
        Arrays.setAll(numbers, i -> (int) (sorter.entries[i] & NUMBER_MASK));
        return numbers;
    }

    /** Sorts a range of distinct names that agree on their first {@code depth} bytes. */
    private void sort(int from, int to, int depth) {
        if (to - from < 2) return;
        int differAt = depth;
        while (loadDigits(from, to, differAt)) differAt += DIGIT_BYTES;
        Arrays.sort(entries, from, to);
        for (int start = from, end; start < to; start = end) {
            long digit = entries[start] >>> NUMBER_BITS;
            end = start + 1;
            while (end < to && entries[end] >>> NUMBER_BITS == digit) end++;
            sort(start, end, differAt + DIGIT_BYTES);
        }
    }

    /** Returns whether all the digits are the same. */
    private boolean loadDigits(int from, int to, int depth) {
        long differences = 0;
        for (int i = from; i < to; i++) {
            int number = (int) (entries[i] & NUMBER_MASK);
            int start = bounds[number] + depth;
            int length = Math.min(bounds[number + 1] - start, DIGIT_BYTES);
            long digit = digitAt(start, length);
            entries[i] = (((digit << LENGTH_BITS) | length) << NUMBER_BITS) | number;
            differences |= entries[i] ^ entries[from];
        }
        return differences >>> NUMBER_BITS == 0;
    }

    private long digitAt(int start, int length) {
        // In one load, so that the misses of many names overlap.
        if (start + DIGIT_BYTES <= bytes.length)
            return Integer.toUnsignedLong((int) DIGIT.get(bytes, start))
                    & (-1L << (Byte.SIZE * (DIGIT_BYTES - length)));
        long digit = 0;
        for (int b = 0; b < DIGIT_BYTES; b++) digit = (digit << 8) | (b < length ? bytes[start + b] & 0xFF : 0);
        return digit;
    }
}
