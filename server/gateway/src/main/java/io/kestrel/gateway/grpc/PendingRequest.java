package io.kestrel.gateway.grpc;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Numbering;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limits;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.AnswerSize;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.Caller;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.RepliesMessage;
import io.kestrel.protocol.loop.Tick;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request on an Exchange stream, from its arrival to its reply. The node's threads only leave the outcome here;
 * the connection's event loop turns it into a reply.
 */
final class PendingRequest implements BiConsumer<Object, Throwable> {
    private final long client;
    private final Charge charge;
    private final AdmissionControl admission;
    private final Consumer<PendingRequest> onDone;
    private long id;
    private long arrivalNanos;
    private long answerBytes;
    private boolean admitted;
    private @Nullable UUID pinned;
    private boolean isAppend;
    private boolean lone;
    private int members;
    private Map<Integer, String> madeKeys = Map.of();
    private @Nullable Object result;
    private @Nullable Throwable failure;

    PendingRequest(long client, Charge charge, AdmissionControl admission, Consumer<PendingRequest> onDone) {
        this.client = client;
        this.charge = charge;
        this.admission = admission;
        this.onDone = onDone;
    }

    /** Decodes it and hands it to the store. Returns true if it has its outcome already, and then never calls {@code onDone}. */
    boolean submit(RequestsReader.Slice bytes, @Nullable UUID pinned, Permit permit, long arrivalNanos) {
        this.arrivalNanos = arrivalNanos;
        CompletableFuture<?> outcome;
        try {
            admission.requireHistory(pinned);
            this.pinned = pinned;
            admission.admit();
            admitted = true;
            permit.token().spendRequest();
            ExchangeRequest request = bytes.decode(charge);
            if (request.ask() instanceof ExchangeRequest.Flat(FlatGroup flat)
                    && !admission.cursors().hasOnlyPositions(pinned, flat)) request = bytes.parse(charge);
            boolean appends = request.ask().writes();
            permit.require(appends ? Grant.APPEND : Grant.READ);
            id = request.id();
            if (appends) admission.store().leftGateway(arrivalNanos);
            outcome = ask(
                    request,
                    permit,
                    new Caller(
                            client,
                            arrivalNanos + timeoutNanos(request),
                            charge,
                            permit.token().name(),
                            request.order()));
            isAppend = appends;
        } catch (RuntimeException e) {
            id = bytes.id();
            failure = e;
            return true;
        }
        if (outcome.state() != Future.State.SUCCESS) {
            outcome.whenComplete(this);
            return false;
        }
        record(outcome.resultNow(), null);
        return true;
    }

    /** About what the events in its answer take. */
    long answerBytes() {
        return answerBytes;
    }

    /** On the event loop. */
    void release() {
        if (result instanceof List<?> answers && answers.getFirst() instanceof AppendResult.Committed)
            Tick.ofThisThread().committed(System.nanoTime() - arrivalNanos);
        if (admitted) admission.markAnswered();
        charge.release();
    }

    /** Throws only if the request has not reached the store. */
    private CompletableFuture<?> ask(ExchangeRequest request, Permit permit, Caller caller) {
        return switch (request.ask()) {
            case ExchangeRequest.Flat(FlatGroup group) -> {
                lone = group.isLone();
                members = group.members();
                yield append(group, permit, caller);
            }
            case ExchangeRequest.Appending appending -> {
                Group group = appending.group();
                if (appending.lone()) Limits.validate(group.members().getFirst());
                else Limits.validate(group);
                noteMembers(appending);
                FlatGroup flat = FlatGroup.of(group);
                yield admission.cursors().hasOnlyPositions(pinned, flat)
                        ? append(flat, permit, caller)
                        : appendAsSent(group, flat, permit, caller);
            }
            case ExchangeRequest.Abandoning(String key) -> {
                Limits.validateKey(key);
                Group group = Group.abandoning(key);
                noteMembers(new ExchangeRequest.Appending(group, true, Set.of()));
                yield append(FlatGroup.of(group), permit, caller);
            }
            case ExchangeRequest.Reading(Read read) -> {
                Numbering numbering = numbering();
                CompletableFuture<ReadResult> answer = admission.read(numbering.read(read), numbering, permit, caller);
                admission.sampler().read(permit.token().name(), read.selections());
                yield answer;
            }
            case ExchangeRequest.LookingUp(String key, Consistency consistency) ->
                admission.lookUp(key, numbering().consistency(consistency), permit, caller);
        };
    }

    private CompletableFuture<List<AppendResult>> append(FlatGroup group, Permit permit, Caller caller) {
        admission.sampler().append(permit.token().name(), group);
        return admission.append(group, permit, caller);
    }

    private CompletableFuture<List<AppendResult>> appendAsSent(
            Group group, FlatGroup flat, Permit permit, Caller caller) {
        admission.sampler().append(permit.token().name(), flat);
        return admission.appendAsSent(group, numbering(), permit, caller);
    }

    private Numbering numbering() {
        return admission.cursors().numbering(pinned);
    }

    @Override
    public void accept(@Nullable Object outcome, @Nullable Throwable error) {
        record(outcome, error);
        onDone.accept(this);
    }

    /** An answer is charged as soon as it exists, since it may wait for the event loop and then for its reader. */
    @SuppressWarnings("unchecked") // The only list among the outcomes is that of a group's answers.
    private void record(@Nullable Object outcome, @Nullable Throwable error) {
        failure = error;
        result = outcome;
        // A read can be refused, but an append's answer stands.
        if (outcome instanceof List<?> answers) {
            List<AppendResult> kept = AnswerSize.charge(charge, (List<AppendResult>) answers);
            result = kept;
            answerBytes = AnswerSize.ofAppends(kept);
        } else if (outcome instanceof ReadResult read) {
            answerBytes = AnswerSize.of(read);
            if (AnswerSize.tryCharge(charge, answerBytes)) return;
            failure = AdmissionControl.noRoomForAnswer(charge, answerBytes);
            answerBytes = 0;
            result = null;
        }
    }

    void writeReply(RepliesMessage message) {
        if (lone
                && madeKeys.isEmpty()
                && result instanceof List<?> answers
                && answers.getFirst() instanceof AppendResult.Committed committed) message.add(id, committed);
        else if (isAppend) message.add(appendReply());
        else if (result instanceof ReadResult read) message.add(id, read);
        else if (result instanceof KeyLookup lookup)
            message.add(Wire.Reply.newBuilder()
                    .setId(id)
                    .setLookUp(ToWire.keyLookup(lookup))
                    .build());
        else message.add(rejection(id, Objects.requireNonNull(failure)));
    }

    private Wire.Reply rejection(long id, Throwable failure) {
        var reply = Wire.Reply.newBuilder().setId(id);
        RuntimeException reason = AdmissionControl.explain(failure);
        admission.countIfShed(reason);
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

    private Wire.Reply appendReply() {
        List<?> answers = failure == null
                ? (List<?>) Objects.requireNonNull(result)
                : Collections.nCopies(members, AdmissionControl.unknownAfter(failure));
        var reply = Wire.Reply.newBuilder().setId(id);
        if (lone) return reply.setAppend(answer(answers, 0)).build();
        var group = Wire.GroupResult.newBuilder();
        for (int i = 0; i < members; i++) group.addResults(answer(answers, i));
        return reply.setGroup(group).build();
    }

    private Wire.AppendResult answer(List<?> answers, int member) {
        AppendResult answer = (AppendResult) answers.get(member);
        Wire.AppendResult wire = ToWire.appendResult(answer);
        String key = madeKeys.get(member);
        return key == null ? wire : wire.toBuilder().setKey(key).build();
    }

    private static long timeoutNanos(ExchangeRequest request) {
        long millis = request.timeoutMillis();
        if (millis == 0) return AdmissionControl.DEFAULT_TIMEOUT.toNanos();
        return Math.min(TimeUnit.MILLISECONDS.toNanos(millis), AdmissionControl.LONGEST_TIMEOUT.toNanos());
    }
}
