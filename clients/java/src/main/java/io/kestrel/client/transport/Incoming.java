package io.kestrel.client.transport;

import io.grpc.Status;
import io.grpc.StatusException;
import io.kestrel.protocol.CallErrors;
import io.netty.buffer.ByteBuf;

/** Cuts a stream's bytes into messages. Frames may end anywhere, even within a message's prefix. */
final class Incoming {
    /** A large array is given up once this many messages in a row have had no need of it. */
    private static final int MOST_SMALL_IN_A_ROW = 64;

    private static final int SMALL_BYTES = 16 << 10;

    private long prefix;
    private int prefixBytes;
    private byte[] bytes = {};
    private int length;
    private int filled;
    private int smallInARow;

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
        smallInARow = length < SMALL_BYTES && bytes.length > 2 * SMALL_BYTES ? smallInARow + 1 : 0;
        if (length > bytes.length || smallInARow == MOST_SMALL_IN_A_ROW) bytes = new byte[length + length / 2];
    }
}
