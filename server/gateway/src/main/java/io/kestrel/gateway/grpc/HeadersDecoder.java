package io.kestrel.gateway.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;

/**
 * Lets a call whose headers are too long or malformed fail alone, since a proxy carries many users' calls on one connection. Netty
 * says which errors spare the connection, but its frame reader stops for good at any that reaches it.
 */
final class HeadersDecoder extends DefaultHttp2HeadersDecoder {
    static final int LONGEST_HEADERS_BYTES = 16 << 10;

    /** Even a block that is refused must be gathered and decoded, since later ones refer to it. No usual proxy passes on more. */
    private static final int LONGEST_BLOCK_BYTES = 1 << 20;

    /** Stands for headers that cannot be used. */
    static final class Refused extends DefaultHttp2Headers {
        final String reason;

        private Refused(String reason) {
            this.reason = reason;
        }
    }

    HeadersDecoder() {
        super(true, LONGEST_HEADERS_BYTES);
        try {
            maxHeaderListSize(LONGEST_HEADERS_BYTES, LONGEST_BLOCK_BYTES);
        } catch (Http2Exception e) {
            throw new IllegalStateException("the limits on headers contradict each other", e);
        }
    }

    @Override
    public Http2Headers decodeHeaders(int stream, ByteBuf block) throws Http2Exception {
        try {
            return super.decodeHeaders(stream, block);
        } catch (Http2Exception.HeaderListSizeException _) {
            return new Refused("are longer than " + LONGEST_HEADERS_BYTES + " bytes");
        } catch (Http2Exception.StreamException _) {
            return new Refused("have a name or a value that HTTP/2 does not allow");
        }
    }
}
