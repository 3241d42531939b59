package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.io.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Writes what {@link FieldReader} reads, into an array that grows. */
public final class FieldWriter {
    private static final int MAX_VARINT = (1 << 28) - 1;
    /** A larger array is not kept for the next use. */
    private static final int MOST_KEPT_BYTES = 1 << 20;

    private byte[] bytes;
    private int size;

    public FieldWriter(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    static int sizeOfVarint(int value) {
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

    void varlong(long value) {
        long rest = value;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) oneByte((int) rest | 0x80);
        oneByte((int) rest);
    }

    public void text(String text) {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        varint(utf8.length);
        raw(utf8);
    }

    /** A protobuf field. Its tag is its number and wire type. */
    void text(int tag, String text) {
        oneByte(tag);
        text(text);
    }

    void field(int tag, byte[] source, int offset, int length) {
        oneByte(tag);
        varint(length);
        raw(source, offset, length);
    }

    /** Begins a protobuf field whose length is not known yet. Returns what {@link #endMessage} needs. */
    int beginMessage(int tag) {
        oneByte(tag);
        return size;
    }

    void endMessage(int start) {
        int length = size - start;
        int shift = sizeOfVarint(length);
        skip(shift);
        System.arraycopy(bytes, start, bytes, start + shift, length);
        size = start;
        varint(length);
        size += length;
    }

    public void fixedLong(long value) {
        int at = skip(Long.BYTES);
        Bytes.putLong(bytes, at, value);
    }

    public void raw(byte[] source) {
        raw(source, 0, source.length);
    }

    void raw(byte[] source, int offset, int length) {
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
    byte[] take() {
        byte[] written = bytes.length > MOST_KEPT_BYTES ? toArray() : Arrays.copyOf(bytes, size);
        clear();
        return written;
    }

    void clear() {
        if (bytes.length > MOST_KEPT_BYTES) bytes = new byte[0];
        size = 0;
    }

    private void oneByte(int value) {
        int at = skip(1);
        bytes[at] = (byte) value;
    }
}
