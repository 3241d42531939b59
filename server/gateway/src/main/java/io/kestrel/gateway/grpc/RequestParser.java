package io.kestrel.gateway.grpc;

import com.google.protobuf.Message;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.FieldCounter;
import io.kestrel.node.api.HeapLimits;
import java.io.IOException;

/** Parses a client's bytes into a message, so that whatever is wrong with them becomes an Invalid answer. */
public final class RequestParser {
    /** Twice the limit on an append's events, which leaves room for framing and for its condition. */
    private static final int LARGEST_REQUEST_BYTES = 2 * Limits.APPEND_BYTES;

    private RequestParser() {}

    /** Charges for what it builds, and for the model that is made from that. */
    @SuppressWarnings("unchecked") // A message's parser makes messages of its own type.
    public static <M extends Message> M parse(M prototype, byte[] bytes, int offset, int length, Charge charge) {
        if (!HeapLimits.hasRoomFor(length)) throw WireSizeEstimator.verdict(prototype, bytes, offset, length);
        if (length > LARGEST_REQUEST_BYTES) {
            throw InvalidRequestException.tooLarge(
                    "request",
                    "is %d bytes, but an append may hold %d; split it".formatted(length, Limits.APPEND_BYTES));
        }
        try {
            // In a small request, whoever reads the message says better what is wrong with a field, and may not mind.
            boolean strict = length > AdmissionControl.LARGE_REQUEST_BYTES;
            long heldBytes = FieldCounter.heldBytes(prototype.getDescriptorForType(), bytes, offset, length, strict);
            if (!charge.tryGrow(heldBytes))
                throw HeapLimits.refusalOf(charge, heldBytes, AdmissionControl.overloaded());
            return (M) prototype.getParserForType().parseFrom(bytes, offset, length);
        } catch (IOException e) {
            throw malformed(prototype, e);
        }
    }

    static InvalidRequestException malformed(Message prototype, IOException cause) {
        return InvalidRequestException.malformed(
                "request",
                "is not a valid %s; encode it with this server's .proto files, with text as UTF-8. %s"
                        .formatted(prototype.getDescriptorForType().getFullName(), cause.getMessage()));
    }
}
