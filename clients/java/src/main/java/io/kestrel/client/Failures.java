package io.kestrel.client;

import io.grpc.Metadata;
import io.grpc.Status;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Causes;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.CallErrors;
import java.time.Duration;

/** Turns the ways in which a gRPC call can end into the two exceptions that callers see. */
final class Failures {
    private Failures() {}

    static String describe(Status status) {
        if (status.isOk()) return "the node ended the stream";
        if (status.getCause() != null && status.getCause().getMessage() != null)
            return status.getCause().getMessage();
        return status.getDescription() == null ? status.getCode().name() : status.getDescription();
    }

    /** An {@link InvalidRequestException} if trying again cannot help, and otherwise an {@link UnavailableException}. */
    static RuntimeException of(Node node, Status status, Metadata trailers) {
        RuntimeException explained = CallErrors.fromTrailers(trailers);
        if (explained != null) return explained;
        if (status.getCode() == Status.Code.UNAVAILABLE) node.unreachable();
        return switch (status.getCode()) {
            case INVALID_ARGUMENT, FAILED_PRECONDITION ->
                InvalidRequestException.malformed("request", describe(status));
            default -> unavailable(node.address + ": " + describe(status));
        };
    }

    static boolean isOtherHistory(Throwable failure) {
        return Causes.unwrap(failure) instanceof InvalidRequestException invalid
                && invalid.answer().kind() == AppendResult.Invalid.Kind.OTHER_HISTORY;
    }

    static UnavailableException ofAStray(Node node) {
        return unavailable(node.address + " has another history, and may belong to another cluster");
    }

    static UnavailableException unavailable(String reason) {
        return new UnavailableException(reason, Duration.ZERO);
    }
}
