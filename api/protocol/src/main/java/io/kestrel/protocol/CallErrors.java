package io.kestrel.protocol;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import org.jspecify.annotations.Nullable;

/** Carries Refused and Invalid in a call's status and trailers, for calls whose reply has no room for them. */
public final class CallErrors {
    /** Pins a call to a history. */
    public static final Metadata.Key<String> HISTORY =
            Metadata.Key.of("kestrel-history", Metadata.ASCII_STRING_MARSHALLER);

    /** Carries {@code Bearer TOKEN}. */
    public static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    /** No node accepts a larger message. A client must accept one of this size too. */
    public static final int MAX_MESSAGE_BYTES = 32 << 20;

    private static final Metadata.Key<Wire.Invalid> INVALID = ProtoUtils.keyForProto(Wire.Invalid.getDefaultInstance());
    private static final Metadata.Key<Wire.Refused> REFUSED = ProtoUtils.keyForProto(Wire.Refused.getDefaultInstance());

    private CallErrors() {}

    public static StatusRuntimeException toStatus(InvalidRequestException invalid) {
        var trailers = new Metadata();
        trailers.put(INVALID, ToWire.invalid(invalid.answer()));
        Status status = switch (invalid.answer().kind()) {
            case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
            case FORBIDDEN -> Status.PERMISSION_DENIED;
            case MALFORMED, TOO_LARGE, KEY_REUSED, BEYOND_HEAD, OTHER_HISTORY -> Status.INVALID_ARGUMENT;
        };
        return status.withDescription(invalid.getMessage()).asRuntimeException(trailers);
    }

    public static StatusRuntimeException toStatus(UnavailableException unavailable) {
        var trailers = new Metadata();
        trailers.put(REFUSED, ToWire.refused(unavailable.asRefusal()));
        return Status.UNAVAILABLE.withDescription(unavailable.getMessage()).asRuntimeException(trailers);
    }

    /**
     * The {@link InvalidRequestException} or {@link UnavailableException} that a node ended the call with, or null if
     * the call failed in some other way, such as a broken connection.
     */
    public static @Nullable RuntimeException fromTrailers(@Nullable Metadata trailers) {
        try {
            return trailers == null ? null : explanationIn(trailers);
        } catch (IllegalArgumentException malformed) {
            return null;
        }
    }

    private static @Nullable RuntimeException explanationIn(Metadata trailers) {
        Wire.Invalid invalid = trailers.get(INVALID);
        if (invalid != null) return new InvalidRequestException(FromWire.invalid(invalid));
        Wire.Refused refused = trailers.get(REFUSED);
        if (refused == null) return null;
        return new UnavailableException(
                refused.getReason(), FromWire.refused(refused).retryAfter());
    }
}
