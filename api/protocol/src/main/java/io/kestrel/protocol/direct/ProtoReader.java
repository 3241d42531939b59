package io.kestrel.protocol.direct;

import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads protobuf fields from an array. Callers switch on the whole tag, so a field of the wrong type is passed over. */
final class ProtoReader {
    // A tag is (field number << 3) | one of these.
    static final int VARINT = WireFormat.WIRETYPE_VARINT;
    static final int SIZED = WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private byte[] bytes;
    private int offset;
    private int limit;

    ProtoReader(byte[] bytes, int length) {
        this.bytes = bytes;
        limit = length;
    }

    /** Moves on to another message. */
    void open(byte[] array, int from, int length) {
        bytes = array;
        offset = from;
        limit = from + length;
    }

    int offset() {
        return offset;
    }

    /** Whether the message that was last entered has another field. */
    boolean hasMore() {
        return offset < limit;
    }

    int tag() throws IOException {
        return (int) number();
    }

    long number() throws IOException {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && offset < limit; shift += 7) {
            byte next = bytes[offset++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) return value;
        }
        throw new IOException("a number is cut short, or too long");
    }

    String text() throws IOException {
        int length = length();
        offset += length;
        return new String(bytes, offset - length, length, StandardCharsets.UTF_8);
    }

    /**
     * Returns {@code likely} itself if that is the text. It has no loop of its own: a crowd may run it on every thread before it is
     * compiled fully, and each step would then write to counters that they all share.
     */
    String text(String likely) throws IOException {
        String text = text();
        return text.equals(likely) ? likely : text;
    }

    byte[] array() {
        return bytes;
    }

    byte[] bytes() throws IOException {
        int length = length();
        offset += length;
        return Arrays.copyOfRange(bytes, offset - length, offset);
    }

    /** Passes over text or bytes, and returns how many bytes they were. */
    int passOver() throws IOException {
        int length = length();
        offset += length;
        return length;
    }

    /** Opens a nested message. Pass the result to {@link #leave}. */
    int enter() throws IOException {
        int outer = limit;
        int length = length();
        limit = offset + length;
        return outer;
    }

    /** Passes over whatever is left of the nested message. */
    void leave(int outer) {
        offset = limit;
        limit = outer;
    }

    void skip(int tag) throws IOException {
        switch (WireFormat.getTagWireType(tag)) {
            case VARINT -> number();
            case SIZED -> leave(enter());
            case WireFormat.WIRETYPE_FIXED32 -> offset += within(Integer.BYTES);
            case WireFormat.WIRETYPE_FIXED64 -> offset += within(Long.BYTES);
            default -> throw new IOException("a field has a type that proto3 does not know");
        }
    }

    private int length() throws IOException {
        return within(number());
    }

    private int within(long length) throws IOException {
        if (length < 0 || length > limit - offset) throw new IOException("a field is longer than its message");
        return (int) length;
    }
}
