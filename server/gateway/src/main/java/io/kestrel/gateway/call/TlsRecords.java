package io.kestrel.gateway.call;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Comes before TLS, and notices a record whose end has not arrived. TLS keeps that in a buffer which it does not show. */
final class TlsRecords extends ChannelInboundHandlerAdapter {
    /** A type, a version, and two bytes of length. */
    private static final int HEADER_BYTES = 5;

    private int headerBytes;
    private int length;
    private int missingBytes;

    /** The buffer is made for the whole record, or has grown to it by doubling. */
    long heldBytes() {
        return missingBytes > 0 ? 2L * length : 0;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf in = (ByteBuf) message;
        int at = in.readerIndex();
        while (at < in.writerIndex()) {
            if (missingBytes > 0) {
                int count = Math.min(missingBytes, in.writerIndex() - at);
                missingBytes -= count;
                at += count;
                continue;
            }
            length = (length << 8 | in.getUnsignedByte(at++)) & 0xFFFF;
            headerBytes = (headerBytes + 1) % HEADER_BYTES;
            if (headerBytes == 0) missingBytes = length;
        }
        context.fireChannelRead(message);
    }
}
