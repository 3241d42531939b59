package io.kestrel.client.transport;

import io.grpc.Status;
import io.grpc.StatusException;
import io.kestrel.protocol.CallErrors;
import io.netty.buffer.ByteBuf;

/** Cuts a stream's bytes into messages. Frames may end anywhere, even within a message's prefix. */
final class Incoming {
    /** An array is used again unless the next message would fill less than this share of it. */
    private static final int LEAST_SHARE = 64;

    private static final int ALWAYS_KEPT_BYTES = 16 << 10;

    private long prefix;
    private int prefixBytes;
    private byte[] bytes = {};
    private int length;
    private int filled;

    /** Returns true when a message is whole, and false once {@code data} is used up. */
    boolean take(ByteBuf data) throws StatusException {
        if (prefixBytes < Outgoing.PREFIX_BYTES) {
            for (; prefixBytes < Outgoing.PREFIX_BYTES; prefixBytes++) {
                if (!data.isReadable()) return false;
                prefix = prefix << 8 | data.readUnsignedByte();
            }
            begin();
        }
        int count = Math.min(data.readableBytes(), length - filled);
        data.readBytes(bytes, filled, count);
        filled += count;
        if (filled < length) return false;
        prefix = 0;
        prefixBytes = 0;
        return true;
    }

    /** The first {@link #length} of these are the message, until the next one is taken. */
    byte[] bytes() {
        return bytes;
    }

    int length() {
        return length;
    }

    boolean isBetweenMessages() {
        return prefixBytes == 0;
    }

    private void begin() throws StatusException {
        filled = 0;
        length = 0;
        // The flag for compression, which we never offer, would be the top byte.
        if (prefix > CallErrors.MAX_MESSAGE_BYTES) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("the node sent a message that is too large, or compressed")
                    .asException();
        }
        length = (int) prefix;
        boolean wasteful = bytes.length > ALWAYS_KEPT_BYTES && length < bytes.length / LEAST_SHARE;
        if (length > bytes.length || wasteful) bytes = new byte[length + length / 2];
    }
}
