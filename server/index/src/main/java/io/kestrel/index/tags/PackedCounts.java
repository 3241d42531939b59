package io.kestrel.index.tags;

import static io.kestrel.index.tags.Sections.intAt;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.TermProbe;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The least of a partition that answers a limit exactly: its names, and their counts and sums, without positions. It exists only in
 * memory, and {@link CountPacker} makes it. See journal/packed-counts.md.
 *
 * <p>A chunk's names have one length, and chunks of shorter ones come first. Equal counts are kept once, as a value. Values are numbered from the most common down, and an entry has its value's number in
 * a Rice code. A look-up checks all the bytes that its answer rests on.
 *
 * <pre>
 * packed = chunks:4 (at:4 checksum:4){chunks + 1 + values + 1} chunk* emptyName:4 value* zeros:8
 * chunk  = firstLength:4 first namesAt:4 entries-1:1 areNumbered:1 lowBits:1 low* high* names
 * high   = so many ones, and a zero
 * names  = {@link NumberedNames} or {@link FrontCodedNames}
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
    static final int NO_ENTRY = -1;

    private PackedCounts() {}

    /** @param position stands for the last position of each type that is added to the probe */
    static Outcome search(byte[] packed, TermProbe probe, long position) {
        int value;
        try {
            int chunks = intAt(packed, 0);
            int chunk = chunkFor(packed, chunks, probe);
            if (!isSound(packed, chunk)) return Outcome.DAMAGED;
            value = valueIn(packed, start(packed, chunk), probe);
            if (value == NO_ENTRY) return Outcome.ABSENT;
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
            int length = intAt(packed, first - Integer.BYTES);
            int order = length == probe.length()
                    ? Arrays.compareUnsigned(packed, first, first + length, probe.name(), 0, length)
                    : length - probe.length();
            if (order <= 0) low = middle;
            else high = middle - 1;
        }
        return low;
    }

    private static int valueIn(byte[] packed, int chunkAt, TermProbe probe) {
        if (intAt(packed, chunkAt) != probe.length()) return NO_ENTRY;
        int first = chunkAt + Integer.BYTES;
        int at = first + probe.length();
        int namesAt = at + intAt(packed, at);
        int entries = Byte.toUnsignedInt(packed[at + 4]) + 1;
        int entry = packed[at + 5] == 1
                ? NumberedNames.find(packed, first, namesAt, entries, probe)
                : FrontCodedNames.find(packed, first, namesAt, entries, probe);
        if (entry == NO_ENTRY) return NO_ENTRY;

        int lowBits = packed[at + 6];
        long lowsAt = (at + 7L) * Byte.SIZE;
        long highAt = Bits.afterZeros(packed, lowsAt + (long) entries * lowBits, entry);
        long high = Bits.afterZeros(packed, highAt, 1) - 1 - highAt;
        return (int) ((high << lowBits) | Bits.get(packed, lowsAt + (long) entry * lowBits, lowBits));
    }
}
