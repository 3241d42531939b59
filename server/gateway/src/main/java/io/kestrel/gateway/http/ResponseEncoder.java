package io.kestrel.gateway.http;

import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.util.function.BooleanSupplier;

/** Leaves out the body of an answer to HEAD, which the client would take for the start of the next answer. */
final class ResponseEncoder extends HttpResponseEncoder {
    private final BooleanSupplier answersHead;

    ResponseEncoder(BooleanSupplier answersHead) {
        this.answersHead = answersHead;
    }

    @Override
    protected boolean isContentAlwaysEmpty(HttpResponse response) {
        return answersHead.getAsBoolean() || super.isContentAlwaysEmpty(response);
    }
}
