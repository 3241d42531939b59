package io.kestrel.gateway.grpc;

import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limits;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.RepliesMessage;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request on an Exchange stream, from its arrival to its reply. The node's threads only leave the outcome here;
 * the connection's event loop turns it into a reply.
 */
final class PendingRequest implements BiConsumer<Object, Throwable> {
    private final Consumer<PendingRequest> onDone;
    private final long id;
    private final long charge;
    private final boolean isAppend;
    private boolean lone;
    private int members;
    private Map<Integer, String> madeKeys = Map.of();
    private @Nullable Object result;
    private @Nullable Throwable failure;

    PendingRequest(ExchangeRequest request, long charge, Consumer<PendingRequest> onDone) {
        this.id = request.id();
        this.isAppend = request.ask().writes();
        this.charge = charge;
        this.onDone = onDone;
    }

    long charge() {
        return charge;
    }

    /** Throws only if the request has not reached the store. */
    CompletableFuture<?> submit(ExchangeRequest request, AdmissionControl admission, Caller caller) {
        return switch (request.ask()) {
            case ExchangeRequest.Appending appending -> {
                Group group = appending.group();
                if (appending.lone()) Limits.validate(group.members().getFirst());
                else Limits.validate(group);
                noteMembers(appending);
                yield admission.append(group, caller);
            }
            case ExchangeRequest.Abandoning(String key) -> {
                Limits.validateKey(key);
                Group group = Group.abandoning(key);
                noteMembers(new ExchangeRequest.Appending(group, true, Set.of()));
                yield admission.append(group, caller);
            }
            case ExchangeRequest.Reading(Read read) -> {
                Limits.validate(read);
                yield admission.store().read(read, caller);
            }
            case ExchangeRequest.LookingUp(String key, Consistency consistency) -> {
                Limits.validateKey(key);
                yield admission.store().lookUp(key, consistency, caller);
            }
        };
    }

    @Override
    public void accept(@Nullable Object outcome, @Nullable Throwable error) {
        record(outcome, error);
        onDone.accept(this);
    }

    void record(@Nullable Object outcome, @Nullable Throwable error) {
        result = outcome;
        failure = error;
    }

    void writeReply(RepliesMessage message) {
        if (lone
                && madeKeys.isEmpty()
                && result instanceof List<?> answers
                && answers.getFirst() instanceof AppendResult.Committed committed) message.add(id, committed);
        else if (isAppend) message.add(appendReply(true));
        else if (result instanceof ReadResult read) message.add(id, read);
        else if (result instanceof KeyLookup lookup)
            message.add(Wire.Reply.newBuilder()
                    .setId(id)
                    .setLookUp(ToWire.keyLookup(lookup))
                    .build());
        else message.add(rejection(id, Objects.requireNonNull(failure)));
    }

    /** For when there is no room for the whole reply. A read can be refused, but an append's answer stands. */
    Wire.Reply shortReply() {
        return isAppend ? appendReply(false) : rejection(id, AdmissionControl.overloaded());
    }

    static Wire.Reply rejection(long id, Throwable failure) {
        var reply = Wire.Reply.newBuilder().setId(id);
        RuntimeException reason = AdmissionControl.explain(failure);
        if (reason instanceof InvalidRequestException invalid) reply.setInvalid(ToWire.invalid(invalid.answer()));
        else reply.setRefused(ToWire.refused(((UnavailableException) reason).asRefusal()));
        return reply.build();
    }

    private void noteMembers(ExchangeRequest.Appending appending) {
        lone = appending.lone();
        members = appending.group().members().size();
        if (appending.keyless().isEmpty()) return;
        madeKeys = new HashMap<>();
        for (int member : appending.keyless())
            madeKeys.put(member, appending.group().members().get(member).key());
    }

    private Wire.Reply appendReply(boolean withMissed) {
        List<?> answers = failure == null
                ? (List<?>) Objects.requireNonNull(result)
                : Collections.nCopies(members, AdmissionControl.unknownAfter(failure));
        var reply = Wire.Reply.newBuilder().setId(id);
        if (lone) return reply.setAppend(answer(answers, 0, withMissed)).build();
        var group = Wire.GroupResult.newBuilder();
        for (int i = 0; i < members; i++) group.addResults(answer(answers, i, withMissed));
        return reply.setGroup(group).build();
    }

    private Wire.AppendResult answer(List<?> answers, int member, boolean withMissed) {
        AppendResult answer = (AppendResult) answers.get(member);
        if (!withMissed && answer instanceof AppendResult.Conflict conflict && conflict.missed() != null) {
            answer = new AppendResult.Conflict(
                    conflict.cause(),
                    new AppendResult.Missed(List.of(), conflict.missed().head(), true));
        }
        Wire.AppendResult wire = ToWire.appendResult(answer);
        String key = madeKeys.get(member);
        return key == null ? wire : wire.toBuilder().setKey(key).build();
    }
}
