package io.kestrel.gateway.http;

import io.kestrel.gateway.call.Budget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Charges a long URL and headers to their connection while the codec, which comes next, is still gathering them. */
final class HeadMeter extends ChannelInboundHandlerAdapter {
    private static final int FREE_BYTES = 16 << 10;

    private final Budget.Share share;
    private long undecodedBytes;
    private long heldBytes;

    HeadMeter(Budget.Share share) {
        this.share = share;
    }

    /** The codec has handed something on. */
    void decoded() {
        undecodedBytes = 0;
        release();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        undecodedBytes += ((ByteBuf) message).readableBytes();
        context.fireChannelRead(message);
        if (undecodedBytes <= FREE_BYTES) return;
        release();
        if (share.tryHold(undecodedBytes)) heldBytes = undecodedBytes;
        else context.close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        release();
    }

    private void release() {
        if (heldBytes > 0) share.release(heldBytes);
        heldBytes = 0;
    }
}
