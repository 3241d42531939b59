package io.kestrel.index.encoding;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives the log's first 1,023 event types a small number each, for good. Every posting carries its event's code, so
 * "these types on this tag" is answered from the tag's list alone. Later types share {@link #UNCODED}, which keeps this
 * table bounded; a query that names one intersects the tag's list with the type's.
 */
public final class TypeCodes {
    public static final int BITS = 10;
    public static final int MAX = (1 << BITS) - 1;
    public static final int UNCODED = 0;

    private final NameTable types = new NameTable(0, 0);
    /** Spares each question spelling and hashing its types. */
    private final Map<String, Integer> asked = new ConcurrentHashMap<>();

    @SuppressWarnings("ArrayRecordComponent")
    private record Spelling(String text, byte[] utf8) {}

    /** By code. They are immutable, so races are harmless. */
    private final @Nullable Spelling[] spellings = new Spelling[MAX + 1];

    private volatile boolean full;

    /** For the writer: the type's code, given now if there is one left. */
    public int assign(byte[] name, int offset, int length, long hash) {
        if (full) return types.lookUp(name, offset, length, hash) + 1;
        int code = types.add(name, offset, length, hash) + 1;
        if (code == MAX) full = true;
        return code;
    }

    public int find(byte[] name, int offset, int length, long hash) {
        return types.lookUp(name, offset, length, hash) + 1;
    }

    public int codeOf(String type) {
        if (asked.get(type) instanceof Integer packed) return (int) Parity.unpacked(packed);
        int code = types.find(Name.type(type)) + 1;
        if (code != UNCODED) asked.put(type, (int) Parity.packed(code));
        return code;
    }

    /** Until this is true, a type with no code has no events. */
    public boolean isFull() {
        return full;
    }

    /** For the writer: the highest code given so far. */
    public int assigned() {
        return types.size();
    }

    public String typeOf(int code) {
        return spelling(code).text;
    }

    /** The array is shared, and must not be changed. */
    public byte[] utf8(int code) {
        return spelling(code).utf8;
    }

    private Spelling spelling(int code) {
        if (spellings[code] instanceof Spelling known) return known;
        byte[] name = name(code);
        byte[] utf8 = Arrays.copyOfRange(name, 1, name.length);
        var made = new Spelling(new String(utf8, StandardCharsets.UTF_8), utf8);
        spellings[code] = made;
        return made;
    }

    public byte[] name(int code) {
        return types.name(code - 1);
    }
}
