package io.kestrel.gateway.http;

import io.kestrel.gateway.call.Client;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;

/** One byte of an unfinished line keeps the whole buffer that it came in, so the connection pays for that buffer. */
final class RequestDecoder extends HttpRequestDecoder {
    private final Client client;

    RequestDecoder(HttpDecoderConfig limits, Client client) {
        super(limits);
        this.client = client;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        super.channelReadComplete(context);
        // From below TLS, whose orderly shutdown would keep the buffer while it waited for the client.
        if (!client.tryHoldBuffers(internalBuffer().capacity()))
            context.pipeline().firstContext().close();
    }
}
