package io.kestrel.gateway.grpc;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The types and tags that one event loop has decoded lately. Types recur in every request, and a tag recurs within one: in
 * its event, its condition and its limits. A miss only replaces one entry, so no choice of names makes it slow.
 */
final class NameCache {
    private static final int LONGEST_BYTES = 64;

    private final @Nullable String[] names = new String[512];

    /** Null unless it is short and in ASCII. */
    @Nullable
    String get(byte[] bytes, int offset, int length) {
        if (length > LONGEST_BYTES) return null;
        int hash = 0;
        int allBits = 0;
        for (int at = offset; at < offset + length; at++) {
            hash = 31 * hash + bytes[at];
            allBits |= bytes[at];
        }
        if (allBits < 0) return null;
        int slot = (hash ^ hash >>> 9) & (names.length - 1);
        if (names[slot] instanceof String known && spells(known, bytes, offset, length)) return known;
        String name = new String(bytes, offset, length, StandardCharsets.ISO_8859_1);
        names[slot] = name;
        return name;
    }

    private static boolean spells(String name, byte[] bytes, int offset, int length) {
        if (name.length() != length) return false;
        for (int i = length - 1; i >= 0; i--) {
            if (name.charAt(i) != bytes[offset + i]) return false;
        }
        return true;
    }
}
