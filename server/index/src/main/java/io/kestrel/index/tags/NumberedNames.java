package io.kestrel.index.tags;

import static io.kestrel.index.tags.Bits.WORD_BITS;
import static io.kestrel.index.tags.PackedCounts.NO_ENTRY;

import io.kestrel.index.encoding.TermProbe;
import java.util.Arrays;

/**
 * The names of a chunk that differ only in a short ending, as ids do. Each ending is a number in the base of their alphabet, and the
 * numbers are in the Elias-Fano code. That is within half a bit of the least for random ones, and a search walks no entries.
 *
 * <pre>
 * names = digits:8 lowBits:8 lastHigh:16 firstNumber:56 firstLetter:8 words:8 letters:56{words} low* high* 0
 * high  = a zero for each step up from the name before, and a one
 * </pre>
 *
 * Widths are in bits.
 */
final class NumberedNames {
    private static final int LETTERS_AT = 13;

    private NumberedNames() {}

    /** Writes nothing, and returns false, if the endings are too long, or so uneven that {@link FrontCodedNames} take less room. */
    static boolean write(SortedNames names, int from, int to, Bits.Writer out) {
        int prefix = names.shared(from, to - 1);
        int digits = names.length - prefix;
        if (digits == 0 || digits > WORD_BITS) return false;
        boolean[] isUsed = new boolean[256];
        for (int name = from; name < to; name++) names.markLetters(name, prefix, isUsed);
        int[] digitOf = new int[isUsed.length];
        int base = 0;
        for (int letter = 0; letter < isUsed.length; letter++) {
            if (isUsed[letter]) digitOf[letter] = base++;
        }
        if (digits >= Bits.ofDigits(base).length) return false;

        long[] numbers = new long[to - from];
        byte[] bytes = names.bytes();
        for (int name = from; name < to; name++) {
            long number = 0;
            for (int at = names.start(name) + prefix, end = at + digits; at < end; at++)
                number = number * base + digitOf[bytes[at] & 0xFF];
            numbers[name - from] = number;
        }
        long range = numbers[numbers.length - 1] - numbers[0];
        int lowBits = Bits.toHold(range / numbers.length / 2);
        if ((lowBits + 2L) * numbers.length > FrontCodedNames.roughBits(names, from, to, base)) return false;

        out.put(digits, Byte.SIZE);
        out.put(lowBits, Byte.SIZE);
        out.put(range >>> lowBits, Short.SIZE);
        out.put(numbers[0], WORD_BITS);
        putLetters(isUsed, out);
        putNumbers(numbers, lowBits, out);
        return true;
    }

    private static void putLetters(boolean[] isUsed, Bits.Writer out) {
        int first = 0;
        while (!isUsed[first]) first++;
        int last = isUsed.length - 1;
        while (!isUsed[last]) last--;
        int words = (last - first) / WORD_BITS + 1;
        out.put(first, Byte.SIZE);
        out.put(words, Byte.SIZE);
        for (int letter = first; letter < first + words * WORD_BITS; letter++)
            out.put(letter <= last && isUsed[letter] ? 1 : 0, 1);
    }

    private static void putNumbers(long[] numbers, int lowBits, Bits.Writer out) {
        for (long number : numbers) out.put(Bits.lowest(number - numbers[0], lowBits), lowBits);
        long passed = 0;
        for (long number : numbers) {
            long high = (number - numbers[0]) >>> lowBits;
            out.putZeros(high - passed);
            out.put(1, 1);
            passed = high;
        }
        out.put(0, 1);
    }

    /** The place of the probe's name among so many of its length, or {@link PackedCounts#NO_ENTRY}. */
    static int find(byte[] packed, int firstNameAt, int at, int entries, TermProbe probe) {
        long bit = (long) at * Byte.SIZE;
        int prefix = probe.length() - packed[at];
        if (!Arrays.equals(packed, firstNameAt, firstNameAt + prefix, probe.name(), 0, prefix)) return NO_ENTRY;
        long number = numberOf(packed, at, prefix, probe) - Bits.get(packed, bit + 4 * Byte.SIZE, WORD_BITS);
        int lowBits = packed[at + 1];
        long high = number >> lowBits;
        if (number < 0 || high > Bits.get(packed, bit + 2 * Byte.SIZE, Short.SIZE)) return NO_ENTRY;

        long lowsAt = bit + LETTERS_AT * Byte.SIZE + (long) packed[at + 12] * WORD_BITS;
        long highsAt = lowsAt + (long) entries * lowBits;
        for (long one = Bits.afterZeros(packed, highsAt, (int) high); Bits.get(packed, one, 1) == 1; one++) {
            int entry = (int) (one - highsAt - high);
            if (Bits.get(packed, lowsAt + (long) entry * lowBits, lowBits) == Bits.lowest(number, lowBits))
                return entry;
        }
        return NO_ENTRY;
    }

    /** Negative if no number stands for the name's ending. */
    private static long numberOf(byte[] packed, int at, int prefix, TermProbe probe) {
        int firstLetter = Byte.toUnsignedInt(packed[at + 11]);
        int letters = packed[at + 12] * WORD_BITS;
        long lettersAt = (at + (long) LETTERS_AT) * Byte.SIZE;
        int base = onesAmong(packed, lettersAt, letters);
        long number = 0;
        for (int i = prefix; i < probe.length(); i++) {
            int letter = Byte.toUnsignedInt(probe.name()[i]) - firstLetter;
            if (letter < 0 || letter >= letters || Bits.get(packed, lettersAt + letter, 1) == 0) return -1;
            number = number * base + onesAmong(packed, lettersAt, letter);
        }
        return number;
    }

    private static int onesAmong(byte[] packed, long bit, int count) {
        int ones = 0;
        for (int done = 0; done < count; done += WORD_BITS)
            ones += Long.bitCount(Bits.get(packed, bit + done, Math.min(WORD_BITS, count - done)));
        return ones;
    }
}
