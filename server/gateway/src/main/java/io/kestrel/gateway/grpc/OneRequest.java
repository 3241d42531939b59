package io.kestrel.gateway.grpc;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.kestrel.gateway.access.AuditedArguments;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Call;
import io.kestrel.gateway.call.FairScheduler;
import io.kestrel.gateway.call.VitalCalls;
import io.kestrel.model.Causes;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.LoadShedder;
import io.kestrel.node.api.Subscription;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.direct.AppliedTerm;
import io.kestrel.protocol.direct.Encoded;
import io.kestrel.protocol.direct.PageCodec;
import io.netty.handler.codec.http2.Http2Headers;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A call with one request, and one answer or a stream of them. It waits for its connection's turn like any other request. */
final class OneRequest<Q extends Message, A> implements GrpcStream.Listener, Service.Out<A> {
    /**
     * @param blocks if not, it answers through {@link #when}
     * @param onFailure for a method whose answer has room for a failure
     * @param whenShed made once, since making them costs about as much as answering a small read
     */
    record Handler<Q extends Message, A>(
            MethodDescriptor<Q, A> method,
            Service.Streaming<Q, A> body,
            boolean blocks,
            @Nullable Function<RuntimeException, A> onFailure,
            Function<RuntimeException, StatusRuntimeException> toStatus,
            Http2Headers whenShed) {
        Handler(
                MethodDescriptor<Q, A> method,
                Service.Streaming<Q, A> body,
                boolean blocks,
                @Nullable Function<RuntimeException, A> onFailure,
                Function<RuntimeException, StatusRuntimeException> toStatus) {
            this(
                    method,
                    body,
                    blocks,
                    onFailure,
                    toStatus,
                    GrpcHeaders.trailers(toStatus.apply(AdmissionControl.waitedTooLong()), true));
        }

        /** Only an append's answer has room for a failure. */
        boolean writes() {
            return onFailure != null;
        }

        Q prototype() {
            return Objects.requireNonNull(
                    ((MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller()).getMessagePrototype());
        }
    }

    private final Handler<Q, A> handler;
    private final GrpcStream stream;
    private final Permit permit;
    private final AdmissionControl admission;
    private final @Nullable UUID pinned;
    private final Duration timeout;
    private final boolean acceptsBlocks;
    private final DeliveryRound round;
    private @Nullable Call call;
    private volatile Charge charge = Charge.NONE;
    private boolean received;
    private boolean opened;
    /** Whether it has been answered, or found invalid. */
    private volatile boolean isSettled;

    OneRequest(
            Handler<Q, A> handler, GrpcStream stream, Http2Headers headers, Permit permit, AdmissionControl admission) {
        this.handler = handler;
        this.stream = stream;
        this.permit = permit;
        this.admission = admission;
        this.pinned = GrpcHeaders.pinnedHistory(headers);
        this.timeout = GrpcHeaders.timeout(headers);
        this.acceptsBlocks = headers.contains(PageCodec.ACCEPT_BLOCKS, PageCodec.ZSTD, false);
        this.round = DeliveryRound.of(stream.connection().channel.eventLoop());
    }

    @Override
    public void onMessage(byte[] bytes, Charge arrived) {
        if (received) {
            arrived.release();
            return;
        }
        received = true;
        charge = arrived;
        Call started = new Call(admission, stream.client(), permit, timeout, stream::isReady, arrived);
        call = started;
        LoadShedder shedder = stream.lane().shedder();
        long stamp = shedder.onArrival(System.nanoTime());
        // The queue holds the request too, even if the client cancels it.
        arrived.retain();
        stream.lane().add(() -> {
            FairScheduler.Lane lane = stream.lane();
            if (!started.hasEnded())
                begin(
                        started,
                        bytes,
                        shedder.shedsCall(stamp, lane.tasksWaiting(), lane.othersWaiting(), handler.writes())
                                && !VitalCalls.include(permit.call()));
            arrived.release();
            return false;
        });
    }

    @Override
    public MessageReader.Skipper onNoRoom(int length) {
        if (received) return MessageReader.Skipper.IGNORE;
        received = true;
        // The sender of a large one is told by a status, which also makes it stop sending.
        if (length > AdmissionControl.LARGE_REQUEST_BYTES) end(AdmissionControl.overloaded());
        else fail(AdmissionControl.overloaded());
        return MessageReader.Skipper.IGNORE;
    }

    @Override
    public void onHalfClose() {
        if (!received) fail(InvalidRequestException.malformed("request", "is missing; send one message"));
    }

    @Override
    public void onSent() {
        if (call != null && stream.isReady()) call.wake();
    }

    @Override
    public boolean awaitsAnswer() {
        return call != null && stream.heldBytes() == 0;
    }

    @Override
    public void onEnd() {
        if (call != null) call.end();
        if (!isSettled && VitalCalls.isConfirmation(permit.call()))
            VitalCalls.reportUnheardWorker(admission, permit.token());
    }

    @Override
    public void open() {
        if (opened) return;
        opened = true;
        UUID history = admission.store().history();
        stream.onLoop(() -> stream.sendHeaders(history));
    }

    @Override
    public void accept(A answer) {
        isSettled = true;
        open();
        Encoded message = Encoded.from(handler.method().streamResponse(answer));
        if (AppliedTerm.isInAnswersOf(handler.method()))
            message = AppliedTerm.addTo(message, admission.store().appliedTerm());
        // The pages of a stream have charges of their own.
        if (handler.method().getType().serverSendsOneMessage()) charge.resize(charge.bytes() + message.bytes().length);
        stream.send(message);
    }

    @Override
    public <R> void when(CompletableFuture<R> outcome, Function<R, A> toWire) {
        outcome.whenComplete((result, failure) -> stream.onLoop(() -> {
            if (failure != null) {
                fail(AdmissionControl.explain(failure));
                return;
            }
            accept(toWire.apply(result));
            stream.close(GrpcServer.OK);
        }));
    }

    @Override
    public Subscription.Shortcut liveDeliveries() {
        return new LiveDeliveries(stream, round, admission.store());
    }

    @Override
    public boolean acceptsBlocks() {
        return acceptsBlocks;
    }

    private void begin(Call started, byte[] bytes, boolean shed) {
        if (shed && handler.onFailure() == null) {
            admission.countShed();
            stream.abort(handler.whenShed());
            return;
        }
        try {
            if (shed) throw AdmissionControl.waitedTooLong();
            started.admit();
            if (handler.blocks() || bytes.length > AdmissionControl.LARGE_REQUEST_BYTES)
                started.start(() -> serve(started, bytes), this::fail);
            else serve(started, bytes);
        } catch (InvalidRequestException | UnavailableException e) {
            fail(e);
        }
    }

    private void serve(Call started, byte[] bytes) {
        try {
            started.requireHistory(pinned);
            Q request = bytes.length > AdmissionControl.LARGE_REQUEST_BYTES
                    ? admission.decodeLarge(() -> parse(bytes))
                    : parse(bytes);
            permit.audited(
                    () -> AuditedArguments.of(request), () -> handler.body().answer(request, started, this));
        } catch (RuntimeException e) {
            fail(e);
            return;
        }
        if (handler.blocks()) stream.onLoop(() -> stream.close(GrpcServer.OK));
    }

    private Q parse(byte[] bytes) {
        Q request = RequestParser.parse(handler.prototype(), bytes, 0, bytes.length, charge);
        // Other protocols' clients may be newer than our copy of their .proto files.
        if (handler.method().getFullMethodName().startsWith("kestrel.")) FromWire.requireKnownFields(request);
        return request;
    }

    private void fail(RuntimeException failure) {
        if (handler.onFailure() == null) {
            end(failure);
            return;
        }
        admission.countIfShed(failure);
        accept(handler.onFailure().apply(failure));
        stream.onLoop(() -> stream.close(GrpcServer.OK));
    }

    /** What the client has not taken is dropped, since a page that has been given up is no longer charged. */
    private void end(RuntimeException failure) {
        if (Causes.unwrap(failure) instanceof InvalidRequestException) isSettled = true;
        admission.countIfShed(failure);
        StatusRuntimeException status = handler.toStatus().apply(failure);
        stream.onLoop(() -> stream.abort(status));
    }
}
