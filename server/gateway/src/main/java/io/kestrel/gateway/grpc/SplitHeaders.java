package io.kestrel.gateway.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;

/** Notices a block of headers that spans frames, which Netty's reader gathers in a buffer that it does not show. */
final class SplitHeaders {
    private int payloadBytes;
    private int blockBytes;
    private boolean endsBlock;

    /** The reader has taken these bytes. It takes a frame's header whole, and then its payload whole. */
    void taken(ByteBuf in, int from, int to) {
        int at = from;
        while (at < to) {
            if (payloadBytes > 0) {
                at += payloadBytes;
                payloadBytes = 0;
                if (endsBlock) blockBytes = 0;
                continue;
            }
            payloadBytes = in.getUnsignedMedium(at);
            byte type = in.getByte(at + 3);
            boolean beginsBlock = type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.PUSH_PROMISE;
            endsBlock = (in.getByte(at + 4) & Http2Flags.END_HEADERS) != 0;
            if ((beginsBlock && !endsBlock) || type == Http2FrameTypes.CONTINUATION) blockBytes += payloadBytes;
            if (endsBlock && payloadBytes == 0) blockBytes = 0;
            at += Http2CodecUtil.FRAME_HEADER_LENGTH;
        }
    }

    /** The reader's buffer grows by doubling, and is released at the block's end. */
    int heldBytes() {
        return 2 * blockBytes;
    }
}
