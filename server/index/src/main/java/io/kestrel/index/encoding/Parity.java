package io.kestrel.index.encoding;

import io.kestrel.index.api.DamagedIndexException;

/** The words of a memtable spend a spare bit on having an even number of ones. So one with a flipped bit answers nothing. */
public final class Parity {
    private Parity() {}

    /** @param spareBit which is clear in the word */
    public static long evened(long word, int spareBit) {
        return word | ((Long.bitCount(word) & 1L) << spareBit);
    }

    /** Returns the word. The exclusive or of several will do for all. */
    public static long checked(long word) {
        if ((Long.bitCount(word) & 1) != 0) throw flipped();
        return word;
    }

    /** A number that leaves a bit to spare, followed by its parity. */
    public static long packed(long number) {
        return evened(number << 1, 0);
    }

    public static long unpacked(long word) {
        return checked(word) >> 1;
    }

    public static DamagedIndexException flipped() {
        return new DamagedIndexException("a bit has flipped in the index's memory. Check this machine's memory");
    }
}
