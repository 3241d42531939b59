package io.kestrel.index.tags;

import static io.kestrel.index.tags.Sections.intAt;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.TermProbe;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The least of a partition that answers a limit exactly: its names, and their counts and sums, without positions. It exists only in
 * memory, and {@link CountPacker} makes it. See journal/packed-counts.md.
 *
 * <p>A name leaves out what it shares with the one before, and the rest is a number in the base of its chunk's alphabet. Equal counts
 * are kept once, as a value. A look-up checks all the bytes that its answer rests on.
 *
 * <pre>
 * packed = chunks:4 (at:4 checksum:4){chunks + 1 + values + 1} chunk* emptyName:4 value* zeros:8
 * chunk  = firstLength:4 first entries:1 leastShared:4 leastLength:4 sharedBits:1 lengthBits:1 valueBits:1 base-1:1 alphabet bits
 * bits   = value (shared length value digits)*
 * </pre>
 */
final class PackedCounts {
    enum Outcome {
        FOUND,
        ABSENT,
        /** A bit has flipped. Nothing has been added to the probe. */
        DAMAGED
    }

    static final int TABLE_AT = Integer.BYTES;
    static final int ROW_BYTES = 2 * Integer.BYTES;
    /** One read of a word yields at least so many, wherever in a byte they begin. */
    static final int WORD_BITS = 56;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int NO_VALUE = -1;

    /** For each base, the bits of a number with so many digits, up to the most that a word holds. */
    private static final int[][] DIGIT_BITS = new int[257][];

    static {
        for (int base = 2; base < DIGIT_BITS.length; base++) {
            int[] bits = new int[WORD_BITS + 1];
            int digits = 0;
            for (long numbers = 1; numbers <= (1L << WORD_BITS) / base; numbers *= base)
                bits[++digits] = bitsFor(numbers * base - 1);
            DIGIT_BITS[base] = Arrays.copyOf(bits, digits + 1);
        }
    }

    private PackedCounts() {}

    static int[] digitBits(int base) {
        return DIGIT_BITS[base];
    }

    static int bitsFor(long most) {
        return Long.SIZE - Long.numberOfLeadingZeros(most);
    }

    /** @param position stands for the last position of each type that is added to the probe */
    static Outcome search(byte[] packed, TermProbe probe, long position) {
        int value;
        try {
            int chunks = intAt(packed, 0);
            int chunk = chunkFor(packed, chunks, probe);
            if (!isSound(packed, chunk)) return Outcome.DAMAGED;
            value = valueIn(packed, start(packed, chunk), probe);
            if (value == NO_VALUE) return Outcome.ABSENT;
            value += chunks + 1;
            if (!isSound(packed, value)) return Outcome.DAMAGED;
        } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
            return Outcome.DAMAGED;
        }
        probe.found.addCountsFrom(probe.read(packed, start(packed, value), start(packed, value + 1)), position);
        return Outcome.FOUND;
    }

    private static int start(byte[] packed, int row) {
        return intAt(packed, TABLE_AT + row * ROW_BYTES);
    }

    private static boolean isSound(byte[] packed, int row) {
        return checksum(packed, row) == intAt(packed, TABLE_AT + row * ROW_BYTES + Integer.BYTES);
    }

    /** A chunk's takes in the next one's first name, so both names that have led a search to it are checked. */
    static int checksum(byte[] packed, int row) {
        int chunks = intAt(packed, 0);
        int from = start(packed, row);
        int to = start(packed, row + 1);
        if (row < chunks) to += Integer.BYTES + intAt(packed, to);
        var crc = new CRC32C();
        crc.update(packed, from, to - from);
        return (int) (crc.getValue() ^ ContentDigest.join(chunks, row));
    }

    private static int chunkFor(byte[] packed, int chunks, TermProbe probe) {
        int low = 0;
        for (int high = chunks - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            int first = start(packed, middle) + Integer.BYTES;
            int end = first + intAt(packed, first - Integer.BYTES);
            if (Arrays.compareUnsigned(packed, first, end, probe.name(), 0, probe.length()) <= 0) low = middle;
            else high = middle - 1;
        }
        return low;
    }

    private static int valueIn(byte[] packed, int chunkAt, TermProbe probe) {
        byte[] name = probe.name();
        int first = chunkAt + Integer.BYTES;
        int at = first + intAt(packed, chunkAt);
        int entries = Byte.toUnsignedInt(packed[at]);
        int leastShared = intAt(packed, at + 1);
        int leastLength = intAt(packed, at + 5);
        int sharedBits = packed[at + 9];
        int lengthBits = packed[at + 10];
        int valueBits = packed[at + 11];
        int base = Byte.toUnsignedInt(packed[at + 12]) + 1;
        int alphabet = at + 13;
        int[] digitBits = DIGIT_BITS[base];
        int wordDigits = digitBits.length - 1;
        long bit = (long) (alphabet + base) * Byte.SIZE;

        // Every entry so far is less than the name, and the last has this much in common with it.
        int matched = Arrays.mismatch(packed, first, at, name, 0, probe.length());
        if (matched < 0) return (int) bits(packed, bit, valueBits);
        if (Arrays.compareUnsigned(packed, first + matched, at, name, matched, probe.length()) > 0) return NO_VALUE;
        bit += valueBits;

        for (int entry = 1; entry < entries; entry++) {
            long head = bits(packed, bit, sharedBits + lengthBits);
            int shared = leastShared + (int) (head & ((1L << sharedBits) - 1));
            int length = leastLength + (int) (head >>> sharedBits);
            long valueAt = bit + sharedBits + lengthBits;
            long digitsAt = valueAt + valueBits;
            bit = digitsAt;
            int own = length - shared;
            for (; own > wordDigits; own -= wordDigits) bit += digitBits[wordDigits];
            bit += digitBits[own];
            if (shared > matched) continue;
            if (shared < matched) return NO_VALUE;

            long digits = 0;
            for (int left = 0; matched < length; matched++, left--, digits /= base) {
                if (matched == probe.length()) return NO_VALUE;
                if (left == 0) {
                    left = Math.min(wordDigits, length - matched);
                    digits = bits(packed, digitsAt, digitBits[left]);
                    digitsAt += digitBits[left];
                }
                int order = Byte.compareUnsigned(packed[alphabet + (int) (digits % base)], name[matched]);
                if (order > 0) return NO_VALUE;
                if (order < 0) break;
            }
            if (matched == length && matched == probe.length()) return (int) bits(packed, valueAt, valueBits);
        }
        return NO_VALUE;
    }

    private static long bits(byte[] packed, long bit, int count) {
        return ((long) WORD.get(packed, (int) (bit >>> 3)) >>> (bit & 7)) & ((1L << count) - 1);
    }
}
