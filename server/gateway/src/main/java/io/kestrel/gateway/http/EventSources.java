package io.kestrel.gateway.http;

import io.kestrel.model.AppendResult.Refused;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.cookie.Cookie;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import org.jspecify.annotations.Nullable;

/** What a browser's {@code EventSource} needs beyond other readers: it can set no header, and any status but 200 closes it for good. */
final class EventSources {
    static final String PATH = "/v1/subscribe";
    static final String CONTENT_TYPE = "text/event-stream; charset=utf-8";

    /** Not a parameter, since proxies log URLs. */
    private static final String TOKEN_COOKIE = "kestrel-token";

    private static final long LEAST_RETRY_MILLIS = 1000;

    private EventSources() {}

    /** The header, or for a subscription the cookie in its place. No other route takes that, since a browser sends it unasked. */
    static @Nullable String authorization(HttpRequest head) {
        String header = head.headers().get(HttpHeaderNames.AUTHORIZATION);
        if (header != null || !isSubscription(head)) return header;
        for (String cookies : head.headers().getAll(HttpHeaderNames.COOKIE)) {
            for (Cookie cookie : ServerCookieDecoder.LAX.decodeAll(cookies)) {
                if (cookie.name().equals(TOKEN_COOKIE)) return "Bearer " + cookie.value();
            }
        }
        return null;
    }

    static boolean sent(HttpRequest head) {
        return isSubscription(head)
                && (head.headers().get(HttpHeaderNames.ACCEPT, "").contains("text/event-stream")
                        || head.headers().contains(ResumePoint.LAST_EVENT_ID));
    }

    /** A stream that ends at once, after which it connects again. */
    static void sendRetry(Response response, Refused refusal) {
        String stream = "retry: %d\n: refused: %s\n\n"
                .formatted(
                        Math.max(LEAST_RETRY_MILLIS, refusal.retryAfter().toMillis()),
                        refusal.reason().replaceAll("\\R", " "));
        response.stream(CONTENT_TYPE);
        response.piece(out -> out.raw(stream));
        response.empty(HttpResponseStatus.OK);
    }

    private static boolean isSubscription(HttpRequest head) {
        return head.method().equals(HttpMethod.GET) && Route.isAt(PATH, head.uri());
    }
}
