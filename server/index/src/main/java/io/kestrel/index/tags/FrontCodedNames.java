package io.kestrel.index.tags;

import static io.kestrel.index.tags.PackedCounts.NO_ENTRY;
import static io.kestrel.index.tags.Sections.intAt;

import io.kestrel.index.encoding.TermProbe;
import java.util.Arrays;

/**
 * The names of any chunk. Each leaves out what it shares with the one before, and the rest is a number in the base of their alphabet.
 *
 * <pre>
 * names = leastShared:4 sharedBits:1 base-1:1 alphabet (shared digits)*
 * </pre>
 */
final class FrontCodedNames {
    /** A search walks half of them. */
    static final int MOST_ENTRIES = 128;

    private static final int USUAL_SHARED_BITS = 2;

    private FrontCodedNames() {}

    static long roughBits(SortedNames names, int from, int to, int base) {
        long letters = 0;
        for (int name = from + 1; name < to; name++) letters += names.length - names.shared(name - 1, name);
        return letters * Bits.toHold(base - 1) + (long) USUAL_SHARED_BITS * (to - from);
    }

    /** All but the first. */
    static void write(SortedNames names, int from, int to, Bits.Writer out) {
        int[] shared = new int[to - from - 1];
        Arrays.setAll(shared, i -> names.shared(from + i, from + i + 1));
        int leastShared = Arrays.stream(shared).min().orElse(0);
        int sharedBits = Bits.toHold(Arrays.stream(shared).max().orElse(0) - leastShared);
        out.putInt(leastShared);
        out.put(sharedBits, Byte.SIZE);

        boolean[] isUsed = new boolean[256];
        for (int i = 0; i < shared.length; i++) names.markLetters(from + i + 1, shared[i], isUsed);
        int[] digitOf = new int[isUsed.length];
        int base = putAlphabet(isUsed, digitOf, out);
        int[] digitBits = Bits.ofDigits(base);
        byte[] bytes = names.bytes();
        for (int i = 0; i < shared.length; i++) {
            out.put(shared[i] - leastShared, sharedBits);
            int end = names.start(from + i + 2);
            for (int at = end - names.length + shared[i], digits; at < end; at += digits) {
                digits = Math.min(digitBits.length - 1, end - at);
                long number = 0;
                for (int last = at + digits - 1; last >= at; last--)
                    number = number * base + digitOf[bytes[last] & 0xFF];
                out.put(number, digitBits[digits]);
            }
        }
    }

    /** Returns the base. */
    private static int putAlphabet(boolean[] isUsed, int[] digitOf, Bits.Writer out) {
        byte[] alphabet = new byte[isUsed.length];
        int used = 0;
        for (int letter = 0; letter < isUsed.length; letter++) {
            if (!isUsed[letter]) continue;
            digitOf[letter] = used;
            alphabet[used++] = (byte) letter;
        }
        int base = Math.max(2, used);
        out.put(base - 1, Byte.SIZE);
        out.putBytes(alphabet, 0, base);
        return base;
    }

    /** The place of the probe's name among so many of its length, or {@link PackedCounts#NO_ENTRY}. */
    static int find(byte[] packed, int firstNameAt, int at, int entries, TermProbe probe) {
        byte[] name = probe.name();
        int leastShared = intAt(packed, at);
        int length = probe.length();
        int sharedBits = packed[at + 4];
        int base = Byte.toUnsignedInt(packed[at + 5]) + 1;
        int alphabet = at + 6;
        int[] digitBits = Bits.ofDigits(base);
        int wordDigits = digitBits.length - 1;
        long bit = (long) (alphabet + base) * Byte.SIZE;

        // Every entry so far is less than the name, and the last has this much in common with it.
        int matched = Arrays.mismatch(packed, firstNameAt, firstNameAt + length, name, 0, length);
        if (matched < 0) return 0;
        if (Byte.compareUnsigned(packed[firstNameAt + matched], name[matched]) > 0) return NO_ENTRY;

        for (int entry = 1; entry < entries; entry++) {
            int shared = leastShared + (int) Bits.get(packed, bit, sharedBits);
            long digitsAt = bit + sharedBits;
            bit = digitsAt;
            int own = length - shared;
            for (; own > wordDigits; own -= wordDigits) bit += digitBits[wordDigits];
            bit += digitBits[own];
            if (shared > matched) continue;
            if (shared < matched) return NO_ENTRY;

            long digits = 0;
            for (int left = 0; matched < length; matched++, left--, digits /= base) {
                if (left == 0) {
                    left = Math.min(wordDigits, length - matched);
                    digits = Bits.get(packed, digitsAt, digitBits[left]);
                    digitsAt += digitBits[left];
                }
                int order = Byte.compareUnsigned(packed[alphabet + (int) (digits % base)], name[matched]);
                if (order > 0) return NO_ENTRY;
                if (order < 0) break;
            }
            if (matched == length) return entry;
        }
        return NO_ENTRY;
    }
}
