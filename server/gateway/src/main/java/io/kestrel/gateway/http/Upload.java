package io.kestrel.gateway.http;

import io.kestrel.gateway.access.TokenState;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Budget;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.node.api.HeapLimits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request as it arrives. Its body is charged to the connection as it grows. One that is turned away is still read to
 * its end, since most clients look at no answer before they have sent everything.
 */
final class Upload {
    static final int LARGEST_BODY_BYTES = 32 << 20;

    private final HttpRequest head;
    private final Budget.Share share;
    private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
    private long receivedBytes;
    private long heldBytes;
    private @Nullable RuntimeException rejection;
    private @Nullable TokenState pass;
    /** Set once the body is known to be more than this node can hold. */
    private @Nullable JsonSizeEstimator estimator;

    Upload(HttpRequest head, Budget.Share share) {
        this.head = head;
        this.share = share;
        long declaredBytes = HttpUtil.getContentLength(head, 0L);
        if (declaredBytes > LARGEST_BODY_BYTES) rejection = tooLarge();
        else if (!HeapLimits.hasRoomFor(declaredBytes)) estimator = new JsonSizeEstimator();
    }

    HttpRequest head() {
        return head;
    }

    void identifiedAs(TokenState holder) {
        pass = holder;
    }

    /** Of a request that was not turned away. */
    TokenState pass() {
        return Objects.requireNonNull(pass);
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
        // Asked for as a whole each time, so that it counts as the one request that it is.
        release();
        if (receivedBytes > LARGEST_BODY_BYTES) {
            reject(tooLarge());
        } else if (estimator != null || !HeapLimits.hasRoomFor(receivedBytes)) {
            weigh(content);
        } else if (share.tryHold(receivedBytes)) {
            heldBytes = receivedBytes;
            content.readBytes(body, content.readableBytes());
        } else {
            reject(AdmissionControl.overloaded());
        }
    }

    private void weigh(ByteBuf content) {
        if (estimator == null) {
            estimator = new JsonSizeEstimator();
            estimator.add(Unpooled.wrappedBuffer(body.toByteArray()));
            body = new ByteArrayOutputStream(0);
        }
        estimator.add(content);
    }

    void reject(RuntimeException reason) {
        rejection = reason;
        body = new ByteArrayOutputStream(0);
        release();
    }

    /** Throws the reason if the request was turned away. */
    Request finish() {
        release();
        if (rejection != null) throw rejection;
        if (estimator != null) throw estimator.verdict();
        return new Request(head, body.toByteArray());
    }

    void release() {
        share.release(heldBytes);
        heldBytes = 0;
    }

    private static InvalidRequestException tooLarge() {
        return InvalidRequestException.tooLarge(
                "body",
                "is over %d bytes, and an append may hold %d; split it"
                        .formatted(LARGEST_BODY_BYTES, Limits.APPEND_BYTES));
    }
}
