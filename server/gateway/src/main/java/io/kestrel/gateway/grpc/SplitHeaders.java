package io.kestrel.gateway.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;

/** Notices a block of headers that spans frames, which Netty's reader gathers in a buffer that it does not show. */
final class SplitHeaders {
    private final int bufferBytes;
    private int payloadBytes;
    private boolean seen;

    SplitHeaders(int longestHeadersBytes) {
        // The reader allows a quarter more than the limit, and its buffer grows by doubling.
        this.bufferBytes = 2 * longestHeadersBytes;
    }

    /** The reader has taken these bytes. It takes a frame's header whole, and then its payload whole. */
    void taken(ByteBuf in, int from, int to) {
        int at = from;
        while (at < to) {
            if (payloadBytes > 0) {
                at += payloadBytes;
                payloadBytes = 0;
                continue;
            }
            payloadBytes = in.getUnsignedMedium(at);
            byte type = in.getByte(at + 3);
            boolean beginsBlock = type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.PUSH_PROMISE;
            seen |= beginsBlock && (in.getByte(at + 4) & Http2Flags.END_HEADERS) == 0;
            at += Http2CodecUtil.FRAME_HEADER_LENGTH;
        }
    }

    /** Any legal block fits into one frame, so a client that has split one may as well pay from then on. */
    int heldBytes() {
        return seen ? bufferBytes : 0;
    }
}
