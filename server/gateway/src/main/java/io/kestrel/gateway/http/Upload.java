package io.kestrel.gateway.http;

import io.kestrel.gateway.access.TokenState;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.HeapLimits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request as it arrives. It is charged as it grows, for what it will hold once it is decoded. One that is turned away is still read to
 * its end, since most clients look at no answer before they have sent everything.
 */
final class Upload {
    static final int LARGEST_BODY_BYTES = 32 << 20;

    /** The codec's objects for a request, and the stack trace of a rejection. */
    private static final int OVERHEAD_BYTES = 2 << 10;

    private final HttpRequest head;
    private final long headBytes;
    private final ValueCounter values = new ValueCounter();
    private Charge charge = Charge.NONE;
    private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
    private long receivedBytes;

    private @Nullable RuntimeException rejection;
    private @Nullable TokenState token;
    /** Set once the body is known to be more than this node can hold. */
    private @Nullable JsonSizeEstimator estimator;

    Upload(HttpRequest head) {
        this.head = head;
        long bytes = head.uri().length();
        for (Map.Entry<String, String> header : head.headers())
            bytes += header.getKey().length() + header.getValue().length();
        this.headBytes = bytes;
        long declaredBytes = HttpUtil.getContentLength(head, 0L);
        if (declaredBytes > LARGEST_BODY_BYTES) rejection = tooLarge();
        else if (!HeapLimits.hasRoomFor(declaredBytes)) estimator = new JsonSizeEstimator();
    }

    /** Returns whether there was room for its head. */
    boolean chargeTo(Charge empty) {
        charge = empty;
        return charge.tryGrow(cost());
    }

    Charge charge() {
        return charge;
    }

    long headBytes() {
        return headBytes;
    }

    HttpRequest head() {
        return head;
    }

    void identifiedAs(TokenState holder) {
        token = holder;
    }

    /** Of a request that was not turned away. */
    TokenState token() {
        return Objects.requireNonNull(token);
    }

    @Nullable
    TokenState tokenIfKnown() {
        return token;
    }

    long receivedBytes() {
        return receivedBytes;
    }

    boolean isRejected() {
        return rejection != null;
    }

    void add(ByteBuf content) throws IOException {
        receivedBytes += content.readableBytes();
        if (rejection != null || !content.isReadable()) return;

        if (receivedBytes > LARGEST_BODY_BYTES) {
            reject(tooLarge());
        } else if (estimator != null || !HeapLimits.hasRoomFor(receivedBytes)) {
            estimateSize(content);
        } else {
            content.forEachByte(values);
            content.readBytes(body, content.readableBytes());
            long moreBytes = cost() - charge.bytes();
            if (!charge.tryGrow(moreBytes))
                reject(HeapLimits.refusalOf(charge, moreBytes, AdmissionControl.overloaded()));
        }
    }

    /** A query in a URL takes at least four characters for each of its names. */
    private long cost() {
        int parameters = head.uri().indexOf('?');
        long inUrl = parameters < 0 ? 0 : (head.uri().length() - parameters) / 4;
        return OVERHEAD_BYTES
                + (long) HeadMeter.HEADER_BYTES * head.headers().size()
                + Charge.ofRequest(headBytes + body.size(), inUrl)
                + (body.size() == 0 ? 0 : values.heldBytes());
    }

    private void dropBody() {
        body = new ByteArrayOutputStream(0);
        charge.resize(Math.min(charge.bytes(), cost()));
    }

    private void estimateSize(ByteBuf content) {
        if (estimator == null) {
            estimator = new JsonSizeEstimator();
            estimator.add(Unpooled.wrappedBuffer(body.toByteArray()));
            dropBody();
        }
        estimator.add(content);
    }

    void reject(RuntimeException reason) {
        rejection = reason;
        estimator = null;
        dropBody();
    }

    /** Throws the reason if the request was turned away. */
    Request finish() {
        if (rejection != null) throw rejection;
        if (estimator != null) throw estimator.verdict();
        return new Request(head, body.toByteArray());
    }

    void release() {
        charge.release();
    }

    private static InvalidRequestException tooLarge() {
        return InvalidRequestException.tooLarge(
                "body",
                "is over %d bytes, and an append may hold %d; split it"
                        .formatted(LARGEST_BODY_BYTES, Limits.APPEND_BYTES));
    }
}
