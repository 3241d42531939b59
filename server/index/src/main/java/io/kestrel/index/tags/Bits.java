package io.kestrel.index.tags;

import io.kestrel.index.encoding.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Numbers of any width, end to end, for {@link PackedCounts}. An array that is read must end with a word to spare. */
final class Bits {
    /** One read of a word yields at least so many, wherever in a byte they begin. */
    static final int WORD_BITS = 56;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** For each base, the bits of a number with so many digits, up to the most that a word holds. */
    private static final int[][] DIGIT_BITS = new int[257][];

    static {
        for (int base = 2; base < DIGIT_BITS.length; base++) {
            int[] bits = new int[WORD_BITS + 1];
            int digits = 0;
            for (long numbers = 1; numbers <= (1L << WORD_BITS) / base; numbers *= base)
                bits[++digits] = toHold(numbers * base - 1);
            DIGIT_BITS[base] = Arrays.copyOf(bits, digits + 1);
        }
    }

    private Bits() {}

    static int[] ofDigits(int base) {
        return DIGIT_BITS[base];
    }

    static int toHold(long most) {
        return Long.SIZE - Long.numberOfLeadingZeros(most);
    }

    static long get(byte[] bytes, long bit, int count) {
        return lowest((long) WORD.get(bytes, (int) (bit >>> 3)) >>> (bit & 7), count);
    }

    static long lowest(long value, int count) {
        return value & ((1L << count) - 1);
    }

    /** The place that follows so many zeros, from this one on. */
    static long afterZeros(byte[] bytes, long bit, int zeros) {
        long at = bit;
        for (int left = zeros; left > 0; at += WORD_BITS) {
            long areZero = lowest(~get(bytes, at, WORD_BITS), WORD_BITS);
            if (Long.bitCount(areZero) >= left) return at + toHold(Long.expand(1L << (left - 1), areZero));
            left -= Long.bitCount(areZero);
        }
        return at;
    }

    static final class Writer {
        private final Varints.Writer out = new Varints.Writer();
        private final byte[] word = new byte[Long.BYTES];
        private long pending;
        private int pendingBits;

        void put(long value, int bits) {
            if (pendingBits + bits >= Long.SIZE) drain();
            pending |= value << pendingBits;
            pendingBits += bits;
        }

        void putZeros(long count) {
            for (long left = count; left > 0; left -= WORD_BITS) put(0, (int) Math.min(left, WORD_BITS));
        }

        void putOnes(long count) {
            for (long left = count; left > 0; left -= WORD_BITS) {
                int bits = (int) Math.min(left, WORD_BITS);
                put(lowest(-1, bits), bits);
            }
        }

        /** These begin at a whole byte. */
        void putBytes(byte[] bytes, int from, int length) {
            endByte();
            out.addBytes(bytes, from, length);
        }

        /** As {@link Sections#intAt} reads it. */
        void putInt(int value) {
            endByte();
            Sections.putInt(word, 0, value);
            out.addBytes(word, 0, Integer.BYTES);
        }

        /** Fills the last byte up, and returns how many there are. */
        int endByte() {
            put(0, -pendingBits & 7);
            drain();
            return out.size();
        }

        byte[] bytes() {
            return out.bytes();
        }

        /** Writes the whole bytes among the pending bits. */
        private void drain() {
            int whole = pendingBits & -Byte.SIZE;
            WORD.set(word, 0, pending);
            out.addBytes(word, 0, whole / Byte.SIZE);
            pending >>>= whole;
            pendingBits -= whole;
        }
    }
}
