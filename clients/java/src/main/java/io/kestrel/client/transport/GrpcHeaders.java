package io.kestrel.client.transport;

import io.grpc.Metadata;
import io.grpc.Status;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.text.TextFiles;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What gRPC says in HTTP headers. Malformed ones cause an {@link IllegalArgumentException}. */
final class GrpcHeaders {
    private static final String CONTENT_TYPE = "application/grpc";
    private static final long LONGEST_TIMEOUT_NUMBER = 99_999_999;

    private GrpcHeaders() {}

    static Http2Headers request(String scheme, String authority, String method, @Nullable Duration timeout) {
        Http2Headers headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme(scheme)
                .authority(authority)
                .path("/" + method)
                .add("content-type", CONTENT_TYPE)
                .add("te", "trailers");
        if (timeout != null) {
            long millis = Math.max(1, timeout.toMillis());
            headers.add(
                    "grpc-timeout",
                    millis <= LONGEST_TIMEOUT_NUMBER
                            ? millis + "m"
                            : Math.min(timeout.toSeconds(), LONGEST_TIMEOUT_NUMBER) + "S");
        }
        return headers;
    }

    static void pin(Http2Headers request, UUID history) {
        request.add(CallErrors.HISTORY.name(), history.toString());
    }

    static void authorize(Http2Headers request, String token) {
        String secret = TextFiles.withoutMark(token).strip();
        if (!secret.matches("\\p{Graph}+"))
            throw new IllegalArgumentException("the token is empty, or is not one ASCII word");
        request.add("authorization", "Bearer " + secret);
    }

    /** False for an answer from something else, such as a proxy's error page. */
    static boolean beginAnswer(Http2Headers headers) {
        return "200".equals(String.valueOf(headers.status()))
                && String.valueOf(headers.get("content-type")).startsWith(CONTENT_TYPE);
    }

    static Status status(Http2Headers trailers) {
        CharSequence code = trailers.get("grpc-status");
        if (code == null) {
            return Status.UNAVAILABLE.withDescription(
                    "the answer is not gRPC; its HTTP status is " + trailers.status());
        }
        Status status = Status.fromCodeValue(Integer.parseInt(code.toString()));
        CharSequence message = trailers.get("grpc-message");
        if (message == null) return status;
        return status.withDescription(
                URLDecoder.decode(message.toString().replace("+", "%2B"), StandardCharsets.UTF_8));
    }

    /** Only the binary ones, in which a node explains itself. */
    static Metadata details(Http2Headers trailers) {
        Metadata details = new Metadata();
        for (Map.Entry<CharSequence, CharSequence> trailer : trailers) {
            String name = trailer.getKey().toString();
            if (!name.endsWith(Metadata.BINARY_HEADER_SUFFIX)) continue;
            details.put(
                    Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER),
                    Base64.getDecoder().decode(trailer.getValue().toString()));
        }
        return details;
    }
}
