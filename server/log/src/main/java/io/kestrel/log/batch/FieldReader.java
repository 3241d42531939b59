package io.kestrel.log.batch;

import io.kestrel.log.io.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Walks the variable-length fields of one event, and never leaves its bounds. */
final class FieldReader {
    private final byte[] bytes;
    private int at;
    private int end;

    FieldReader(byte[] bytes) {
        this.bytes = bytes;
    }

    FieldReader(byte[] bytes, int from, int to) {
        this.bytes = bytes;
        moveTo(from, to);
    }

    void moveTo(int from, int to) {
        at = from;
        end = to;
    }

    /** Steps over {@code length} bytes and returns where they start. */
    int take(int length) {
        if (length > end - at) throw new MalformedBatchException("a field runs past the end of its event");
        at += length;
        return at - length;
    }

    int varint() {
        int value = 0;
        for (int shift = 0; shift <= 21; shift += 7) {
            byte next = bytes[take(1)];
            value |= (next & 0x7f) << shift;
            if (next >= 0) return value;
        }
        throw new MalformedBatchException("a length is too large");
    }

    String text() {
        int length = varint();
        return new String(bytes, take(length), length, StandardCharsets.UTF_8);
    }

    byte[] sized() {
        int length = varint();
        int from = take(length);
        return Arrays.copyOfRange(bytes, from, from + length);
    }

    long fixedLong() {
        return Bytes.getLong(bytes, take(Long.BYTES));
    }

    long varlong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = bytes[take(1)];
            value |= (next & 0x7fL) << shift;
            if (next >= 0) return value;
        }
        throw new MalformedBatchException("a number is too large");
    }

    boolean hasMore() {
        return at < end;
    }

    /** Steps over a protobuf field's tag, if that is what comes next. */
    boolean skipIf(int tag) {
        if (at >= end || bytes[at] != tag) return false;
        at++;
        return true;
    }

    /** Steps to the content of that protobuf field, and returns its length: 0 if it is absent. */
    int lengthOf(int tag) {
        return skipIf(tag) ? varint() : 0;
    }

    void require(int tag) {
        if (!skipIf(tag)) throw new MalformedBatchException("a field is missing");
    }

    void requireEnd() {
        if (hasMore()) throw new MalformedBatchException("bytes follow the last field");
    }
}
