package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.io.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Writes what {@link FieldReader} reads, into an array that grows. */
final class FieldWriter {
    private static final int MAX_VARINT = (1 << 28) - 1;

    private byte[] bytes;
    private int size;

    FieldWriter(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    /** Makes room for {@code length} bytes and returns where they start. */
    int skip(int length) {
        int needed = Math.addExact(size, length);
        if (needed > bytes.length) bytes = Arrays.copyOf(bytes, Math.max(needed, size + size / 2));
        size = needed;
        return size - length;
    }

    void varint(int value) {
        check(value <= MAX_VARINT, "a field of %d bytes exceeds %d", value, MAX_VARINT);
        int rest = value;
        for (; rest >= 0x80; rest >>>= 7) oneByte(rest | 0x80);
        oneByte(rest);
    }

    void text(String text) {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        varint(utf8.length);
        raw(utf8);
    }

    void fixedLong(long value) {
        int at = skip(Long.BYTES);
        Bytes.putLong(bytes, at, value);
    }

    void raw(byte[] source) {
        int at = skip(source.length);
        System.arraycopy(source, 0, bytes, at, source.length);
    }

    byte[] array() {
        return bytes;
    }

    int size() {
        return size;
    }

    private void oneByte(int value) {
        int at = skip(1);
        bytes[at] = (byte) value;
    }
}
