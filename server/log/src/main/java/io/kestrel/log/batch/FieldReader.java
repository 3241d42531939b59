package io.kestrel.log.batch;

import io.kestrel.log.io.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Walks the variable-length fields of one event, and never leaves its bounds. */
public final class FieldReader {
    private final byte[] bytes;
    private int at;
    private int end;

    public FieldReader(byte[] bytes) {
        this.bytes = bytes;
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

    long fixedLong() {
        return Bytes.getLong(bytes, take(Long.BYTES));
    }

    byte[] rest() {
        return Arrays.copyOfRange(bytes, at, end);
    }
}
