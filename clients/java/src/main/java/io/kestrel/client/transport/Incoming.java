package io.kestrel.client.transport;

import io.grpc.Status;
import io.grpc.StatusException;
import io.kestrel.protocol.CallErrors;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Cuts a stream's bytes into messages. Frames may end anywhere, even within a message's prefix. */
final class Incoming {
    private long prefix;
    private int prefixBytes;
    private byte @Nullable [] message;
    private int filled;

    /** The next whole message, or null once {@code data} is used up. */
    byte @Nullable [] take(ByteBuf data) throws StatusException {
        if (message == null) {
            for (; prefixBytes < Outgoing.PREFIX_BYTES; prefixBytes++) {
                if (!data.isReadable()) return null;
                prefix = prefix << 8 | data.readUnsignedByte();
            }
            // The flag for compression, which we never offer, would be the top byte.
            if (prefix > CallErrors.MAX_MESSAGE_BYTES) {
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription("the node sent a message that is too large, or compressed")
                        .asException();
            }
            message = new byte[(int) prefix];
        }
        int count = Math.min(data.readableBytes(), message.length - filled);
        data.readBytes(message, filled, count);
        filled += count;
        if (filled < message.length) return null;
        byte[] whole = message;
        message = null;
        prefix = 0;
        prefixBytes = 0;
        filled = 0;
        return whole;
    }

    boolean isBetweenMessages() {
        return prefixBytes == 0;
    }
}
