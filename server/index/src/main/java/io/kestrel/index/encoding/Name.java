package io.kestrel.index.encoding;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A tag, a type or an idempotency key as the index spells it, in memory and in its files: one byte that says which,
 * then the text in UTF-8. Names are always compared in full; the hash only says where to look.
 */
public final class Name {
    // These bytes also order the files. Time-ordered keys come last, so that new ones overlap nothing old.
    public static final byte BLOCK = 1;
    public static final byte TAG = 2;
    public static final byte TYPE = 3;
    public static final byte TYPE_CODE = 4;
    static final byte CHECKPOINT = 5;
    public static final byte TEXT_KEY = 6;
    static final byte UUID_KEY = 7;
    public static final byte TIMED_KEY = 8;

    public final byte[] bytes;
    public final long hash;

    public Name(byte[] bytes) {
        this.bytes = bytes;
        this.hash = Hashing.of(bytes, 0, bytes.length);
    }

    public static Name tag(String tag) {
        return of(TAG, tag);
    }

    public static Name type(String type) {
        return of(TYPE, type);
    }

    public static Name key(String key) {
        byte[] text = key.getBytes(StandardCharsets.UTF_8);
        byte[] spelled = new byte[text.length + 1];
        int length = KeyNames.spell(text, 0, text.length, spelled, 0);
        return new Name(length == spelled.length ? spelled : Arrays.copyOf(spelled, length));
    }

    private static Name of(byte kind, String name) {
        byte[] text = name.getBytes(StandardCharsets.UTF_8);
        byte[] spelled = new byte[text.length + 1];
        spell(kind, text, 0, text.length, spelled, 0);
        return new Name(spelled);
    }

    /** Writes a name into {@code target} and returns its length. */
    public static int spell(byte kind, byte[] text, int offset, int length, byte[] target, int at) {
        target[at] = kind;
        System.arraycopy(text, offset, target, at + 1, length);
        return length + 1;
    }

    /** For a key that is no UUID, or the start of one. */
    public static Name textKey(String key) {
        byte[] text = key.getBytes(StandardCharsets.UTF_8);
        byte[] name = new byte[text.length + 1];
        spell(TEXT_KEY, text, 0, text.length, name, 0);
        return new Name(name);
    }

    public boolean isStartOf(byte[] name) {
        return Arrays.equals(bytes, 0, bytes.length, name, 0, Math.min(bytes.length, name.length));
    }

    public boolean sameAs(Name other) {
        return hash == other.hash && Arrays.equals(bytes, other.bytes);
    }
}
