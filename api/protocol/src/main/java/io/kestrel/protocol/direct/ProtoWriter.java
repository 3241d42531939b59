package io.kestrel.protocol.direct;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Writes protobuf fields in one pass. Like proto3, it leaves out a field that has its default value. */
final class ProtoWriter {
    private static final int VARINT = 0;
    private static final int LENGTH_DELIMITED = 2;
    private static final int LONGEST_VARINT = 10;
    private static final int MOST_BYTES_KEPT = 64 << 10;

    private byte[] bytes;
    private int size;

    ProtoWriter(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    int size() {
        return size;
    }

    int heldBytes() {
        return bytes.length;
    }

    /** Starts again in the same array, unless a large message has made it too large to keep. */
    ProtoWriter clear() {
        if (bytes.length > MOST_BYTES_KEPT) bytes = new byte[0];
        size = 0;
        return this;
    }

    /** Starts again in the same array, however large it is. */
    ProtoWriter rewind() {
        size = 0;
        return this;
    }

    /** Drops what was written after it had this size. */
    void truncate(int earlierSize) {
        size = earlierSize;
    }

    void number(int field, long value) {
        if (value != 0) presentNumber(field, value);
    }

    void flag(int field, boolean value) {
        number(field, value ? 1 : 0);
    }

    /** For an {@code optional} field, where 0 and absent differ. */
    void presentNumber(int field, long value) {
        reserve(2 * LONGEST_VARINT);
        size = putVarint(putVarint(size, (long) field << 3 | VARINT), value);
    }

    void text(int field, String text) {
        if (!text.isEmpty()) presentText(field, text);
    }

    void texts(int field, List<String> texts) {
        for (int i = 0; i < texts.size(); i++) presentText(field, texts.get(i));
    }

    void presentText(int field, String text) {
        int mark = begin(field);
        reserve(text.length());
        byte[] target = bytes;
        int allBits = 0;
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            allBits |= c;
            target[mark + i] = (byte) c;
        }
        if (allBits < 0x80) size += text.length();
        else raw(text.getBytes(StandardCharsets.UTF_8));
        end(mark);
    }

    void bytes(int field, byte[] value) {
        if (value.length > 0) presentBytes(field, value, 0, value.length);
    }

    void presentBytes(int field, byte[] source, int offset, int length) {
        reserve(2 * LONGEST_VARINT + length);
        size = putVarint(putVarint(size, (long) field << 3 | LENGTH_DELIMITED), length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
    }

    /** Fields that are encoded already. */
    void raw(byte[] fields) {
        raw(fields, 0, fields.length);
    }

    void raw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
    }

    /** Opens a nested message. Pass the result to {@link #end}. */
    int begin(int field) {
        reserve(LONGEST_VARINT + 1);
        size = putVarint(size, (long) field << 3 | LENGTH_DELIMITED) + 1;
        return size;
    }

    /** One byte was left for the length. Moving a longer message up is cheaper than measuring everything first. */
    void end(int mark) {
        int length = size - mark;
        int extra = (31 - Integer.numberOfLeadingZeros(length | 1)) / 7;
        if (extra > 0) {
            reserve(extra);
            System.arraycopy(bytes, mark, bytes, mark + extra, length);
            size += extra;
        }
        putVarint(mark - 1, length);
    }

    Encoded finish() {
        return new Encoded(bytes, size);
    }

    byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    private int putVarint(int offset, long value) {
        int at = offset;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) bytes[at++] = (byte) (rest | 0x80);
        bytes[at++] = (byte) rest;
        return at;
    }

    private void reserve(int more) {
        if (size + more > bytes.length) bytes = Arrays.copyOf(bytes, Math.max(size + more + 64, 2 * bytes.length));
    }
}
