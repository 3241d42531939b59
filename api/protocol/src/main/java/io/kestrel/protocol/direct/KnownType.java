package io.kestrel.protocol.direct;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An application has few event types, so each becomes a string once, and not in every answer. The first type to reach a slot keeps
 * it, so threads soon only read the table. They need no lock: an entry is immutable, and one that is lost is made again.
 */
final class KnownType {
    private static final int SLOTS = 512;
    private static final int LONGEST_KEPT_BYTES = 128;
    private static final @Nullable KnownType[] TABLE = new KnownType[SLOTS];

    private final byte[] utf8;
    private final String type;

    private KnownType(byte[] utf8, String type) {
        this.utf8 = utf8;
        this.type = type;
    }

    /** The same text as {@link ProtoReader#text()} gives. */
    static String read(ProtoReader in) throws IOException {
        int length = in.passOver();
        if (length == 0) return "";
        byte[] bytes = in.array();
        int to = in.offset();
        int from = to - length;
        int slot = (((length * 31 + bytes[from]) * 31 + bytes[from + length / 2]) * 31 + bytes[to - 1]) & (SLOTS - 1);
        KnownType known = TABLE[slot];
        if (known != null && Arrays.equals(bytes, from, to, known.utf8, 0, known.utf8.length)) return known.type;
        String type = new String(bytes, from, length, StandardCharsets.UTF_8);
        if (known == null && length <= LONGEST_KEPT_BYTES)
            TABLE[slot] = new KnownType(Arrays.copyOfRange(bytes, from, to), type);
        return type;
    }
}
