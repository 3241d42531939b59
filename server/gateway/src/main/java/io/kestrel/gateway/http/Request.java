package io.kestrel.gateway.http;

import com.google.protobuf.ByteString;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.protocol.text.Times;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A whole HTTP request. Its Content-Type is ignored, since {@code curl -d} calls JSON a form. */
final class Request {
    static final String TIMEOUT = "timeoutMillis";
    static final String IDEMPOTENCY_KEY = "Idempotency-Key";

    private final HttpRequest head;
    private final byte[] body;
    private final String path;
    private final Map<String, List<String>> parameters;

    Request(HttpRequest head, byte[] body) {
        this.head = head;
        this.body = body;
        try {
            // Latin-1 keeps each byte as it came, so that bad UTF-8 is rejected later and not quietly replaced.
            var uri = new QueryStringDecoder(head.uri(), StandardCharsets.ISO_8859_1, true, 64, true);
            this.path = uri.path();
            this.parameters = uri.parameters();
        } catch (IllegalArgumentException e) {
            throw InvalidRequestException.malformed("url", "has a broken % escape; percent-encode its parameters");
        }
    }

    <T> T json(Function<JsonIn, T> reader) {
        return JsonIn.parse("body", body, reader);
    }

    <T> T jsonParameter(String name, Function<JsonIn, T> reader, T otherwise) {
        String raw = raw(name);
        return raw == null ? otherwise : JsonIn.parse(name, raw.getBytes(StandardCharsets.ISO_8859_1), reader);
    }

    @Nullable
    String parameter(String name) {
        String raw = raw(name);
        return raw == null ? null : utf8(name, raw);
    }

    /** The key in the header, if there is one. */
    @Nullable
    String idempotencyKey() {
        if (!head.headers().contains(IDEMPOTENCY_KEY)) return null;
        List<String> values = head.headers().getAll(IDEMPOTENCY_KEY);
        if (values.size() > 1) throw InvalidRequestException.malformed(IDEMPOTENCY_KEY, "is given more than once");
        return utf8(IDEMPOTENCY_KEY, values.getFirst());
    }

    byte[] body() {
        return body;
    }

    private static String utf8(String name, String raw) {
        ByteString bytes = ByteString.copyFrom(raw, StandardCharsets.ISO_8859_1);
        if (!bytes.isValidUtf8()) throw InvalidRequestException.malformed(name, "is not valid UTF-8");
        return bytes.toStringUtf8();
    }

    @Nullable
    Position position(String name) {
        String text = raw(name);
        return text == null ? null : Position.of(wholeNumber(name, text));
    }

    @Nullable
    Instant time(String name) {
        try {
            return parameter(name) instanceof String text ? Times.parse(text) : null;
        } catch (DateTimeException e) {
            throw InvalidRequestException.malformed(name, e.getMessage() + ". In a URL, write + as %2B");
        }
    }

    Duration timeout() {
        String text = raw(TIMEOUT);
        long millis = text == null ? 0 : wholeNumber(TIMEOUT, text);
        return millis == 0 ? AdmissionControl.DEFAULT_TIMEOUT : Duration.ofMillis(millis);
    }

    String header(String name) {
        return head.headers().get(name, "");
    }

    HttpMethod method() {
        return head.method();
    }

    String path() {
        return path;
    }

    /** What stands for {@link Route#NAME}. */
    String lastSegment() {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    boolean hasBody() {
        return body.length > 0;
    }

    int bodyBytes() {
        return body.length;
    }

    void requireOnlyParameters(List<String> known) {
        for (String name : parameters.keySet()) {
            if (name.equals(TIMEOUT) || known.contains(name)) continue;
            throw InvalidRequestException.malformed(
                    name,
                    "is not a parameter of this route; use "
                            + String.join(
                                    ", ",
                                    Stream.concat(known.stream(), Stream.of(TIMEOUT))
                                            .toList()));
        }
    }

    static long wholeNumber(String field, String text) {
        try {
            if (text.chars().allMatch(c -> c >= '0' && c <= '9')) return Long.parseLong(text);
        } catch (NumberFormatException _) {
            // Empty, or too large.
        }
        throw InvalidRequestException.malformed(field, "must be a whole number from 0 to " + Long.MAX_VALUE);
    }

    private @Nullable String raw(String name) {
        List<String> values = parameters.get(name);
        if (values == null) return null;
        if (values.size() > 1) throw InvalidRequestException.malformed(name, "is given more than once");
        return values.getFirst();
    }
}
