package io.kestrel.gateway.grpc;

import io.kestrel.gateway.door.Desk;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limits;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.Caller;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request on an Exchange stream, from its arrival to its reply. The node's threads only leave the outcome here;
 * the connection's event loop turns it into a reply.
 */
final class Ticket implements BiConsumer<Object, Throwable> {
    private final Consumer<Ticket> onDone;
    private final Wire.Request.CallCase kind;
    private final long id;
    private final long charge;

    private int members = 1;
    private Map<Integer, String> madeKeys = Map.of();
    private @Nullable Object result;
    private @Nullable Throwable failure;

    Ticket(Wire.Request request, long charge, Consumer<Ticket> onDone) {
        this.kind = request.getCallCase();
        this.id = request.getId();
        this.charge = charge;
        this.onDone = onDone;
    }

    long charge() {
        return charge;
    }

    /** Throws only if the request has not reached the store. */
    CompletableFuture<?> submit(Wire.Request request, Desk desk, Caller caller) {
        FromWire.requireKnownFields(request);
        return switch (kind) {
            case APPEND -> {
                Append append = FromWire.append(request.getAppend());
                Limits.validate(append);
                if (request.getAppend().getKey().isEmpty()) madeKeys = Map.of(0, append.key());
                yield desk.append(Group.of(append), caller);
            }
            case GROUP -> {
                Group group = FromWire.group(request.getGroup());
                Limits.validate(group);
                noteMembers(request.getGroup(), group);
                yield desk.append(group, caller);
            }
            case READ -> {
                Read read = FromWire.read(request.getRead());
                Limits.validate(read);
                yield desk.store().read(read, caller);
            }
            case LOOK_UP -> {
                Wire.LookUp lookUp = request.getLookUp();
                FromWire.requireKnownFields(lookUp);
                Limits.validateKey(lookUp.getKey());
                yield desk.store()
                        .lookUp(
                                lookUp.getKey(),
                                FromWire.consistency(lookUp.hasAtLeast(), lookUp.getAtLeast()),
                                caller);
            }
            case CALL_NOT_SET ->
                throw InvalidRequestException.malformed("call", "is missing; set append, group, read or look_up");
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

    Wire.Reply reply() {
        if (isAppend()) return appendReply(true);
        if (failure != null) return rejection(id, failure);
        var reply = Wire.Reply.newBuilder().setId(id);
        if (result instanceof ReadResult read) reply.setRead(ToWire.readResult(read));
        if (result instanceof KeyLookup lookup) reply.setLookUp(ToWire.keyLookup(lookup));
        return reply.build();
    }

    /** For when there is no room for {@link #reply()}. A read can be refused, but an append's answer stands. */
    Wire.Reply shortReply() {
        return isAppend() ? appendReply(false) : rejection(id, Desk.overloaded());
    }

    static Wire.Reply rejection(long id, Throwable failure) {
        var reply = Wire.Reply.newBuilder().setId(id);
        RuntimeException reason = Desk.explain(failure);
        if (reason instanceof InvalidRequestException invalid) reply.setInvalid(ToWire.invalid(invalid.answer()));
        else reply.setRefused(ToWire.refused(((UnavailableException) reason).asRefusal()));
        return reply.build();
    }

    private boolean isAppend() {
        return kind == Wire.Request.CallCase.APPEND || kind == Wire.Request.CallCase.GROUP;
    }

    private void noteMembers(Wire.Group wire, Group group) {
        members = group.members().size();
        madeKeys = new HashMap<>();
        for (int i = 0; i < members; i++) {
            if (wire.getMembers(i).getKey().isEmpty())
                madeKeys.put(i, group.members().get(i).key());
        }
    }

    private Wire.Reply appendReply(boolean withMissed) {
        List<?> answers = failure == null
                ? (List<?>) Objects.requireNonNull(result)
                : Collections.nCopies(members, Desk.unknownAfter(failure));
        var reply = Wire.Reply.newBuilder().setId(id);
        if (kind == Wire.Request.CallCase.APPEND)
            return reply.setAppend(answer(answers, 0, withMissed)).build();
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
