package io.kestrel.gateway.grpc;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.FromWire;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What gRPC says in HTTP headers. */
final class GrpcHeaders {
    private static final AsciiString CONTENT_TYPE = AsciiString.cached("content-type");
    private static final AsciiString GRPC = AsciiString.cached("application/grpc");
    private static final AsciiString TIMEOUT = AsciiString.cached("grpc-timeout");
    private static final AsciiString ENCODING = AsciiString.cached("grpc-encoding");
    private static final AsciiString ACCEPT_ENCODING = AsciiString.cached("grpc-accept-encoding");
    private static final AsciiString GZIP = AsciiString.cached("gzip");
    private static final AsciiString OK = AsciiString.cached("200");
    private static final AsciiString STATUS = AsciiString.cached("grpc-status");
    private static final AsciiString MESSAGE = AsciiString.cached("grpc-message");
    private static final AsciiString HISTORY = AsciiString.cached(CallErrors.HISTORY.name());
    private static final AsciiString AUTHORIZATION = AsciiString.cached(CallErrors.AUTHORIZATION.name());

    private static final String UNIT_LETTERS = "HMSmun";
    private static final List<ChronoUnit> UNITS = List.of(
            ChronoUnit.HOURS,
            ChronoUnit.MINUTES,
            ChronoUnit.SECONDS,
            ChronoUnit.MILLIS,
            ChronoUnit.MICROS,
            ChronoUnit.NANOS);
    /** An answer that leaves at the very deadline arrives after it, so the store is given a little less. */
    private static final Duration LARGEST_DEADLINE_MARGIN = Duration.ofMillis(50);

    private GrpcHeaders() {}

    static boolean isGrpc(Http2Headers request) {
        return AsciiString.contentEquals("POST", request.method())
                && AsciiString.regionMatches(request.get(CONTENT_TYPE, ""), true, 0, GRPC, 0, GRPC.length());
    }

    /** Such as {@code kestrel.v1.Store/Append}. */
    static String method(Http2Headers request) {
        String path = String.valueOf(request.path());
        return path.startsWith("/") ? path.substring(1) : "";
    }

    static @Nullable String authorization(Http2Headers request) {
        return request.get(AUTHORIZATION) instanceof CharSequence value ? value.toString() : null;
    }

    static String encoding(Http2Headers request) {
        return request.get(ENCODING, "identity").toString();
    }

    static @Nullable UUID pinnedHistory(Http2Headers request) {
        return FromWire.uuid(CallErrors.HISTORY.name(), request.get(HISTORY, "").toString());
    }

    /** How long the store may take. */
    static Duration timeout(Http2Headers request) {
        CharSequence text = request.get(TIMEOUT);
        if (text == null) return AdmissionControl.DEFAULT_TIMEOUT;
        try {
            int last = text.length() - 1;
            Duration given = Duration.of(
                    Integer.toUnsignedLong(Integer.parseUnsignedInt(text, 0, last, 10)),
                    UNITS.get(UNIT_LETTERS.indexOf(text.charAt(last))));
            return given.compareTo(LARGEST_DEADLINE_MARGIN.multipliedBy(10)) > 0
                    ? given.minus(LARGEST_DEADLINE_MARGIN)
                    : Duration.ofNanos(given.toNanos() * 9 / 10);
        } catch (NumberFormatException | IndexOutOfBoundsException _) {
            throw InvalidRequestException.malformed(TIMEOUT.toString(), "must be a number and a unit, such as 500m");
        }
    }

    static Http2Headers response(@Nullable UUID history) {
        Http2Headers headers = new DefaultHttp2Headers(false)
                .status(OK)
                .add(CONTENT_TYPE, GRPC)
                .add(ACCEPT_ENCODING, GZIP);
        return history == null ? headers : headers.add(HISTORY, history.toString());
    }

    /** @param alone no headers came before them */
    static Http2Headers trailers(StatusRuntimeException ending, boolean alone) {
        Status status = ending.getStatus();
        Http2Headers trailers = alone ? response(null) : new DefaultHttp2Headers(false);
        trailers.addInt(STATUS, status.getCode().value());
        if (status.getDescription() != null) trailers.add(MESSAGE, percentEncoded(status.getDescription()));
        Metadata details = ending.getTrailers();
        if (details != null) for (String name : details.keys()) trailers.add(name, valueOf(name, details));
        return trailers;
    }

    private static String valueOf(String name, Metadata details) {
        if (!name.endsWith(Metadata.BINARY_HEADER_SUFFIX))
            return Objects.requireNonNull(details.get(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER)));
        byte[] value = details.get(Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER));
        return Base64.getEncoder().withoutPadding().encodeToString(value);
    }

    private static String percentEncoded(String text) {
        var encoded = new StringBuilder();
        for (byte next : text.getBytes(StandardCharsets.UTF_8)) {
            if (next >= ' ' && next < 0x7f && next != '%') encoded.append((char) next);
            else encoded.append('%').append(HexFormat.of().withUpperCase().toHexDigits(next));
        }
        return encoded.toString();
    }
}
