package io.kestrel.index.encoding;

import java.util.Arrays;

/** Spells idempotency keys. A UUID in its canonical lower-case form shrinks to 16 bytes; any other text stays as it is. */
public final class KeyNames {
    public static final long NO_TIME = -1;

    private static final int UUID_TEXT_BYTES = 36;
    private static final int UUID_BYTES = 16;
    private static final int TIME_BYTES = 6;
    private static final int[] DIGIT_PAIRS = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};
    private static final byte[] DIGIT_VALUES = new byte[256];

    static {
        Arrays.fill(DIGIT_VALUES, (byte) -1);
        for (byte value = 0; value < 16; value++) DIGIT_VALUES[Character.forDigit(value, 16)] = value;
    }

    private KeyNames() {}

    /** Writes the key's name into {@code target}, which has room for {@code length + 1} bytes, and returns its length. */
    public static int spell(byte[] text, int offset, int length, byte[] target, int at) {
        if (length == UUID_TEXT_BYTES && packUuid(text, offset, target, at + 1)) {
            target[at] = text[offset + 14] == '7' ? Name.TIMED_KEY : Name.UUID_KEY;
            return UUID_BYTES + 1;
        }
        return Name.spell(Name.TEXT_KEY, text, offset, length, target, at);
    }

    private static boolean packUuid(byte[] text, int offset, byte[] target, int at) {
        if (text[offset + 8] != '-' || text[offset + 13] != '-' || text[offset + 18] != '-' || text[offset + 23] != '-')
            return false;
        int signs = 0;
        for (int i = 0; i < UUID_BYTES; i++) {
            int pair = offset + DIGIT_PAIRS[i];
            int value = (DIGIT_VALUES[text[pair] & 0xFF] << 4) | DIGIT_VALUES[text[pair + 1] & 0xFF];
            signs |= value;
            target[at + i] = (byte) value;
        }
        return signs >= 0;
    }

    /** The milliseconds that a UUIDv7 begins with, or {@link #NO_TIME} for any other key. */
    public static long time(byte[] name, int at) {
        if (name[at] != Name.TIMED_KEY) return NO_TIME;
        long millis = 0;
        for (int i = 1; i <= TIME_BYTES; i++) millis = (millis << 8) | (name[at + i] & 0xFF);
        return millis;
    }

    /** Sorts before every key of this time or later, and after all earlier ones. */
    public static byte[] firstAt(long millis) {
        byte[] name = new byte[1 + TIME_BYTES];
        name[0] = Name.TIMED_KEY;
        for (int i = 0; i < TIME_BYTES; i++) name[TIME_BYTES - i] = (byte) (millis >>> (8 * i));
        return name;
    }
}
