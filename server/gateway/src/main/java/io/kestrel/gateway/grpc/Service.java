package io.kestrel.gateway.grpc;

import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Call;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.direct.Encoded;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Binds the methods of one gRPC service. Requests arrive as bytes and are parsed here, because gRPC's own parsing would
 * answer bad bytes with an unexplained internal error.
 */
public final class Service {
    /** An answer that leaves at the very deadline arrives after it, so the store is given a little less. */
    private static final Duration LARGEST_DEADLINE_MARGIN = Duration.ofMillis(50);

    private final ServiceDescriptor descriptor;
    private final AdmissionControl admission;
    private final Function<RuntimeException, StatusRuntimeException> toStatus;
    private final List<ServerMethodDefinition<?, ?>> methods = new ArrayList<>();

    public interface Unary<Q, A> {
        A answer(Q request, Call call);
    }

    public interface Streaming<Q, A> {
        void answer(Q request, Call call, Out<A> out);
    }

    public interface Out<A> extends Consumer<A> {
        /** Tells the client that its call is under way. The first message does that too. */
        void open();
    }

    public Service(
            ServiceDescriptor descriptor,
            AdmissionControl admission,
            Function<RuntimeException, StatusRuntimeException> toStatus) {
        this.descriptor = descriptor;
        this.admission = admission;
        this.toStatus = toStatus;
    }

    public <Q extends Message, A> Service unary(MethodDescriptor<Q, A> method, Unary<Q, A> body) {
        return streaming(method, (request, call, out) -> out.accept(body.answer(request, call)));
    }

    /** For a method whose answer has room for a failure. */
    public <Q extends Message, A> Service unary(
            MethodDescriptor<Q, A> method, Unary<Q, A> body, Function<RuntimeException, A> onFailure) {
        return bind(method, (request, call, out) -> out.accept(body.answer(request, call)), onFailure);
    }

    public <Q extends Message, A> Service streaming(MethodDescriptor<Q, A> method, Streaming<Q, A> body) {
        return bind(method, body, null);
    }

    <A> Service raw(MethodDescriptor<?, A> method, ServerCallHandler<byte[], A> handler) {
        methods.add(ServerMethodDefinition.create(
                method.toBuilder(new Bytes(), method.getResponseMarshaller()).build(), handler));
        return this;
    }

    public ServerServiceDefinition build() {
        var rebound = ServiceDescriptor.newBuilder(descriptor.getName())
                .setSchemaDescriptor(descriptor.getSchemaDescriptor());
        methods.forEach(method -> rebound.addMethod(method.getMethodDescriptor()));
        var definition = ServerServiceDefinition.builder(rebound.build());
        methods.forEach(definition::addMethod);
        return definition.build();
    }

    private <Q extends Message, A> Service bind(
            MethodDescriptor<Q, A> method, Streaming<Q, A> body, @Nullable Function<RuntimeException, A> onFailure) {
        Q prototype = Objects.requireNonNull(
                ((MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller()).getMessagePrototype());
        return raw(method, (grpc, headers) -> {
            grpc.request(1);
            return new OneRequest<>(grpc, headers, prototype, body, onFailure);
        });
    }

    private static Duration timeout() {
        Deadline deadline = Context.current().getDeadline();
        if (deadline == null) return AdmissionControl.DEFAULT_TIMEOUT;
        long nanos = Math.max(0, deadline.timeRemaining(TimeUnit.NANOSECONDS));
        return Duration.ofNanos(nanos - Math.min(nanos / 10, LARGEST_DEADLINE_MARGIN.toNanos()));
    }

    private final class OneRequest<Q extends Message, A> extends ServerCall.Listener<byte[]> implements Out<A> {
        private final ServerCall<byte[], A> grpc;
        private final Metadata headers;
        private final Q prototype;
        private final Streaming<Q, A> body;
        private final @Nullable Function<RuntimeException, A> onFailure;
        private final Permit permit = TokenCheck.permit();
        private final Call call;
        private boolean received;
        private boolean sentHeaders;

        OneRequest(
                ServerCall<byte[], A> grpc,
                Metadata headers,
                Q prototype,
                Streaming<Q, A> body,
                @Nullable Function<RuntimeException, A> onFailure) {
            this.grpc = grpc;
            this.headers = headers;
            this.prototype = prototype;
            this.body = body;
            this.onFailure = onFailure;
            this.call = new Call(admission, GrpcServer.clientOf(grpc), permit, timeout(), grpc::isReady);
        }

        @Override
        public void onMessage(byte[] bytes) {
            received = true;
            try {
                call.admit(bytes.length);
            } catch (InvalidRequestException | UnavailableException e) {
                fail(e);
                return;
            }
            call.start(() -> serve(bytes));
        }

        @Override
        public void onHalfClose() {
            if (!received) fail(InvalidRequestException.malformed("request", "is missing; send one message"));
        }

        @Override
        public void onReady() {
            call.wake();
        }

        @Override
        public void onCancel() {
            call.end();
        }

        @Override
        public void onComplete() {
            call.end();
        }

        @Override
        public void open() {
            if (sentHeaders) return;
            sentHeaders = true;
            var metadata = new Metadata();
            UUID history = call.history();
            if (history != null) metadata.put(CallErrors.HISTORY, history.toString());
            grpc.sendHeaders(metadata);
        }

        @Override
        public void accept(A answer) {
            open();
            grpc.sendMessage(answer);
        }

        private void serve(byte[] bytes) {
            try {
                call.requireHistory(GrpcServer.pinnedBy(headers));
                if (!HeapLimits.hasRoomFor(bytes.length))
                    throw WireSizeEstimator.verdict(prototype, bytes, 0, bytes.length);
                Q request = RequestParser.parse(prototype, bytes, 0, bytes.length);
                permit.audited(request::toString, () -> body.answer(request, call, this));
            } catch (RuntimeException e) {
                fail(e);
                return;
            }
            grpc.close(Status.OK, new Metadata());
        }

        private void fail(RuntimeException failure) {
            if (onFailure != null) {
                accept(onFailure.apply(failure));
                grpc.close(Status.OK, new Metadata());
                return;
            }
            StatusRuntimeException status = toStatus.apply(failure);
            grpc.close(status.getStatus(), Objects.requireNonNullElseGet(status.getTrailers(), Metadata::new));
        }
    }

    private static final class Bytes implements MethodDescriptor.Marshaller<byte[]> {
        @Override
        public InputStream stream(byte[] value) {
            return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream stream) {
            return Encoded.readAll(stream);
        }
    }
}
