package io.kestrel.gateway.http;

import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DefaultHeaders.NameValidator;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges a connection for what the codec, which comes next, holds besides bodies: the URL and headers that it is gathering,
 * and the buffer in which it parses a line. That buffer never shrinks, so the charge for the longest head stays until the
 * connection closes.
 */
final class HeadMeter extends ChannelInboundHandlerAdapter {
    /** So much is charged, but needs no room, so that a short request can always be read and answered. */
    static final int FREE_BYTES = 16 << 10;
    /** The charge for the connection covers this much. */
    private static final int UNCHARGED_BYTES = 8 << 10;
    /** A line is held as it arrived or as text, and in the parser's buffer, which may be twice its length. */
    static final int COPIES = 3;
    /** An entry with its name and its value, apart from their characters. */
    static final int HEADER_BYTES = 160;
    /** In a request, with its trailers. */
    static final int MOST_HEADERS = 128;

    private final Supplier<MemoryAccount.Share> share;
    /** At most this much has arrived of what the codec has yet to hand on. */
    private long undecodedBytes;

    private long longestBytes;
    private int headers;
    private int mostHeaders;
    private long bodyBytesInRead;
    private boolean decodedInRead;
    private Charge charge = Charge.NONE;
    private MemoryAccount.@Nullable Share chargedTo;

    HeadMeter(Supplier<MemoryAccount.Share> share) {
        this.share = share;
    }

    /** Makes the codec's headers or trailers, and fails the request that has too many. */
    HttpHeadersFactory counting(DefaultHttpHeadersFactory factory) {
        NameValidator<CharSequence> names = factory.getNameValidator();
        return factory.withNameValidator(name -> {
            if (++headers > MOST_HEADERS) throw new TooLongHttpHeaderException("too many headers");
            mostHeaders = Math.max(mostHeaders, headers);
            names.validateName(name);
        });
    }

    /** The codec has handed this on. */
    void decoded(HttpObject part) {
        decodedInRead = true;
        if (part instanceof HttpContent content)
            bodyBytesInRead += content.content().readableBytes();
        if (part instanceof LastHttpContent) headers = 0;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        int bytes = ((ByteBuf) message).readableBytes();
        bodyBytesInRead = 0;
        decodedInRead = false;
        context.fireChannelRead(message);
        long headBytes = Math.max(0, bytes - bodyBytesInRead);
        longestBytes = Math.max(longestBytes, undecodedBytes + headBytes);
        // The same read may have brought the start of the next head.
        undecodedBytes = decodedInRead ? headBytes : undecodedBytes + headBytes;

        long heldBytes = COPIES * longestBytes + (long) HEADER_BYTES * mostHeaders;
        if (heldBytes > UNCHARGED_BYTES && !context.isRemoved() && !tryHold(heldBytes)) context.close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        charge.release();
    }

    /** The share changes when the connection shows a token. */
    private boolean tryHold(long bytes) {
        MemoryAccount.Share current = share.get();
        if (!current.equals(chargedTo)) {
            charge.release();
            charge = current.open();
            chargedTo = current;
        }
        if (bytes > FREE_BYTES) return charge.tryGrow(bytes - charge.bytes());
        charge.resize(bytes);
        return true;
    }
}
