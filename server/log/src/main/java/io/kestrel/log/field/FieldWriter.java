package io.kestrel.log.field;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.io.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Writes variable-length fields into an array that grows. */
public final class FieldWriter {
    private static final int MAX_VARINT = (1 << 28) - 1;
    /** A larger array is not kept for the next use. */
    private static final int MOST_KEPT_BYTES = 1 << 20;

    private byte[] bytes;
    private int size;

    public FieldWriter(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    public static int sizeOfVarint(int value) {
        return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(value | 1), 7);
    }

    /** Makes room for {@code length} bytes and returns where they start. */
    public int skip(int length) {
        int needed = Math.addExact(size, length);
        if (needed > bytes.length) bytes = Arrays.copyOf(bytes, Math.max(needed, size + size / 2));
        size = needed;
        return size - length;
    }

    public void varint(int value) {
        check(value >= 0 && value <= MAX_VARINT, "a length or count is out of range");
        varlong(value);
    }

    public void varlong(long value) {
        long rest = value;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) oneByte((int) rest | 0x80);
        oneByte((int) rest);
    }

    public void text(String text) {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        sized(utf8, 0, utf8.length);
    }

    /** A protobuf field. Its tag is its number and wire type. */
    public void text(int tag, String text) {
        oneByte(tag);
        text(text);
    }

    public void field(int tag, byte[] source, int offset, int length) {
        oneByte(tag);
        sized(source, offset, length);
    }

    public void sized(byte[] source, int offset, int length) {
        varint(length);
        raw(source, offset, length);
    }

    /** Begins a protobuf field whose length is not known yet. Returns what {@link #endMessage} needs. */
    public int beginMessage(int tag) {
        oneByte(tag);
        return size;
    }

    public void endMessage(int start) {
        insertVarint(start, size - start);
    }

    /** Moves what has been written from there on. */
    public void insertVarint(int at, int value) {
        int moved = size - at;
        int shift = sizeOfVarint(value);
        skip(shift);
        System.arraycopy(bytes, at, bytes, at + shift, moved);
        size = at;
        varint(value);
        size += moved;
    }

    public void fixedLong(long value) {
        int at = skip(Long.BYTES);
        Bytes.putLong(bytes, at, value);
    }

    public void raw(byte[] source) {
        raw(source, 0, source.length);
    }

    public void raw(byte[] source, int offset, int length) {
        int at = skip(length);
        System.arraycopy(source, offset, bytes, at, length);
    }

    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    /** Nothing may be written afterwards. */
    public byte[] toArray() {
        return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    }

    /** Gives what was written, and begins again. */
    public byte[] take() {
        byte[] written = bytes.length > MOST_KEPT_BYTES ? toArray() : Arrays.copyOf(bytes, size);
        clear();
        return written;
    }

    public void clear() {
        if (bytes.length > MOST_KEPT_BYTES) bytes = new byte[0];
        size = 0;
    }

    private void oneByte(int value) {
        int at = skip(1);
        bytes[at] = (byte) value;
    }
}
