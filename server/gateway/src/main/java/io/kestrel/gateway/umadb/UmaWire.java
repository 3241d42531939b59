package io.kestrel.gateway.umadb;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Cursors;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.ToWire;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Maps UmaDB's messages to the model and back. */
final class UmaWire {
    private static final Metadata.Key<Uma.ErrorResponse> DETAILS = Metadata.Key.of(
            "grpc-status-details-bin", ProtoUtils.metadataMarshaller(Uma.ErrorResponse.getDefaultInstance()));

    private UmaWire() {}

    static Query query(Uma.Query wire) {
        FromWire.requireKnownFields(wire);
        wire.getItemsList().forEach(FromWire::requireKnownFields);
        Query query = new Query(wire.getItemsList().stream()
                .map(item -> new Query.Item(item.getTypesList(), item.getTagsList()))
                .toList());
        Limits.validate(query);
        return query;
    }

    static Clause clause(Uma.AppendCondition wire) {
        FromWire.requireKnownFields(wire);
        return Clause.noneAfter(
                query(wire.getFailIfEventsMatch()), FromWire.position("condition.after", wire.getAfter()));
    }

    static Event event(Uma.Event wire) {
        FromWire.requireKnownFields(wire);
        Limits.validateMetadataCount(wire.getMetadataCount());
        Map<String, String> metadata = new HashMap<>();
        for (Uma.Event.Entry entry : wire.getMetadataList()) {
            FromWire.requireKnownFields(entry);
            if (metadata.put(entry.getKey(), entry.getValue()) != null) {
                throw InvalidRequestException.malformed("metadata", "repeats a name; give each entry its own");
            }
        }
        if (isReserved(wire.getEventType())
                || wire.getTagsList().stream().anyMatch(UmaWire::isReserved)
                || metadata.containsKey(Tracking.RESERVED)) {
            throw InvalidRequestException.malformed(
                    "events", "uses a name that begins with " + Tracking.RESERVED + "; choose another");
        }
        return new Event(
                wire.getEventType(),
                wire.getTagsList(),
                Data.wrap(wire.getData().toByteArray()),
                FromWire.uuid("uuid", wire.getUuid()),
                metadata);
    }

    static Uma.SequencedEvent sequenced(StoredEvent stored, Cursors cursors) {
        Event event = stored.event();
        var wire = Uma.SequencedEvent.newBuilder().setPosition(cursors.cursorOf(stored.position()));
        var body = wire.getEventBuilder()
                .setEventType(event.type())
                .setData(UnsafeByteOperations.unsafeWrap(event.data().sharedArray()))
                .setUuid(ToWire.uuid(event.id()));
        for (String tag : event.tags()) {
            if (!isReserved(tag)) body.addTags(tag);
        }
        new TreeMap<>(event.metadata()).forEach((name, value) -> {
            if (!name.equals(Tracking.RESERVED))
                body.addMetadataBuilder().setKey(name).setValue(value);
        });
        Tracking tracking = Tracking.on(event);
        if (tracking != null)
            wire.getTrackingInfoBuilder().setSource(tracking.source()).setPosition(tracking.position());
        return wire.build();
    }

    static StatusRuntimeException integrityError(String message) {
        return error(Status.FAILED_PRECONDITION, Uma.ErrorResponse.Kind.INTEGRITY, message);
    }

    /** Not an integrity error, on which a client would read again and retry for ever. */
    static StatusRuntimeException declined(AppendResult.Declined answer) {
        return error(
                Status.INVALID_ARGUMENT,
                Uma.ErrorResponse.Kind.INVALID_ARGUMENT,
                "declined: " + answer.explanation()
                        + (answer.duplicate()
                                ? "; this very request was declined before, so give its events new UUIDs to try again"
                                : ""));
    }

    static StatusRuntimeException unknown(String reason, String key) {
        return error(
                Status.UNKNOWN,
                Uma.ErrorResponse.Kind.IO,
                "the append may or may not commit (" + reason + "); its key is " + key);
    }

    static StatusRuntimeException toStatus(RuntimeException failure) {
        if (failure instanceof StatusRuntimeException status) return status;
        RuntimeException reason = AdmissionControl.explain(failure);
        // As for too small a grant.
        if (reason instanceof InvalidRequestException invalid
                && invalid.answer().kind() == AppendResult.Invalid.Kind.FORBIDDEN) return CallErrors.toStatus(invalid);
        String message = String.valueOf(reason.getMessage());
        return reason instanceof InvalidRequestException
                ? error(Status.INVALID_ARGUMENT, Uma.ErrorResponse.Kind.INVALID_ARGUMENT, message)
                : error(Status.UNAVAILABLE, Uma.ErrorResponse.Kind.IO, message);
    }

    private static StatusRuntimeException error(Status status, Uma.ErrorResponse.Kind kind, String message) {
        var trailers = new Metadata();
        trailers.put(
                DETAILS,
                Uma.ErrorResponse.newBuilder().setKind(kind).setMessage(message).build());
        return status.withDescription(message).asRuntimeException(trailers);
    }

    private static boolean isReserved(String name) {
        return name.startsWith(Tracking.RESERVED);
    }
}
