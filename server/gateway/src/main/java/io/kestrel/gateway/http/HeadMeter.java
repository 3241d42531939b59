package io.kestrel.gateway.http;

import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.Supplier;

/** Charges a long URL and headers to their connection while the codec, which comes next, is still gathering them. */
final class HeadMeter extends ChannelInboundHandlerAdapter {
    /** The charge for the connection covers this much. */
    static final int FREE_BYTES = 16 << 10;

    private final Supplier<MemoryAccount.Share> share;
    private long undecodedBytes;
    private Charge charge = Charge.NONE;

    HeadMeter(Supplier<MemoryAccount.Share> share) {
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
        charge = share.get().open();
        if (!charge.tryGrow(undecodedBytes)) context.close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        release();
    }

    private void release() {
        charge.release();
        charge = Charge.NONE;
    }
}
