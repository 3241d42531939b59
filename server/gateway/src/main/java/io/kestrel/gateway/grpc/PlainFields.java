package io.kestrel.gateway.grpc;

import com.google.protobuf.ByteString;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.RequestSize;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.charset.StandardCharsets;

/** Walks protobuf fields as every common encoder writes them, and throws {@link Unusual} at anything else. */
final class PlainFields {
    /** Not an error: the generated parser will judge those bytes. */
    static final class Unusual extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unusual() {
            super(null, null, false, false);
        }
    }

    private static final int VARINT = 0;
    private static final int LENGTH_DELIMITED = 2;

    private static final byte[] NOTHING = {};

    private final NameCache names = new NameCache();
    private byte[] bytes = NOTHING;
    private int at;
    private int end;
    private int wireType;
    private int fields;
    private long moreBytes;

    void open(byte[] message, int offset, int length) {
        bytes = message;
        at = offset;
        end = offset + length;
        fields = 0;
        moreBytes = 0;
    }

    void close() {
        bytes = NOTHING;
    }

    /** The number of the next field, or 0 at the end of the message. */
    int next() {
        if (at == end) return 0;
        int tag = bytes[at++];
        if (tag < 8) throw new Unusual();
        fields++;
        wireType = tag & 7;
        return tag >> 3;
    }

    /** How many it has met, at any depth. */
    int fields() {
        return fields;
    }

    /** What it has met holds so much beyond its bytes and fields. */
    long moreBytes() {
        return moreBytes;
    }

    long number() {
        if (wireType != VARINT) throw new Unusual();
        return varint();
    }

    long numberUpTo(long most) {
        long number = number();
        if (number > most) throw new Unusual();
        return number;
    }

    ByteString bytes() {
        int length = length();
        at += length;
        return ByteString.copyFrom(bytes, at - length, length);
    }

    /** A type or a tag. */
    String name() {
        int length = length();
        if (!(names.get(bytes, at, length) instanceof String name)) return text(length);
        at += length;
        return name;
    }

    private String text(int length) {
        String text = new String(bytes, at, length, StandardCharsets.UTF_8);
        // This is what bytes that are not UTF-8 turn into.
        if (text.indexOf('\uFFFD') >= 0) throw new Unusual();
        if (text.length() != length) moreBytes += RequestSize.ofText(text);
        at += length;
        return text;
    }

    /** @param lone whether the field is an append and not a group */
    FlatGroup group(boolean lone) {
        int length = length();
        if (!(FlatGroup.readIfPlain(bytes, at, length, lone) instanceof FlatGroup group)) throw new Unusual();
        moreBytes += RequestSize.of(group) - Charge.ofRequest(length, 0);
        at += length;
        return group;
    }

    /** Steps into a nested message. Pass the result to {@link #leave} at its end. */
    int enter() {
        int outerEnd = end;
        int length = length();
        end = at + length;
        return outerEnd;
    }

    void leave(int outerEnd) {
        end = outerEnd;
    }

    private int length() {
        if (wireType != LENGTH_DELIMITED) throw new Unusual();
        long length = varint();
        if (length > end - at) throw new Unusual();
        return (int) length;
    }

    /** Nine bytes at most, so it is never negative. */
    private long varint() {
        long value = 0;
        for (int shift = 0; shift < 63 && at < end; shift += 7) {
            byte next = bytes[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) return value;
        }
        throw new Unusual();
    }
}
