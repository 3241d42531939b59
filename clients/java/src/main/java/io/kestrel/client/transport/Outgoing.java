package io.kestrel.client.transport;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** A message that is being sent, behind gRPC's prefix: a zero for "not compressed", and four bytes of length. */
final class Outgoing {
    static final int PREFIX_BYTES = 5;

    /** Whether it ends our side of the stream. */
    final boolean isLast;

    private byte[] bytes;
    private final int length;
    private int offset = -PREFIX_BYTES;

    Outgoing(byte[] bytes, int length, boolean isLast) {
        this.bytes = bytes;
        this.length = length;
        this.isLast = isLast;
    }

    void keepOwnCopy() {
        bytes = Arrays.copyOf(bytes, length);
    }

    int remaining() {
        return length - offset;
    }

    void moveTo(ByteBuf out, int count) {
        int end = offset + count;
        if (offset == -PREFIX_BYTES && end >= 0) {
            out.writeByte(0).writeInt(length);
            offset = 0;
        }
        for (; offset < Math.min(0, end); offset++) out.writeByte((int) ((long) length >>> (-8 * (offset + 1))));
        if (end > offset) out.writeBytes(bytes, offset, end - offset);
        offset = end;
    }
}
