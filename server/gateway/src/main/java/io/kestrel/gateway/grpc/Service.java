package io.kestrel.gateway.grpc;

import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoFileDescriptorSupplier;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Call;
import io.kestrel.node.api.Subscription;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds the methods of one gRPC service. */
public final class Service {
    private final ServiceDescriptor descriptor;
    private final AdmissionControl admission;
    private final Function<RuntimeException, StatusRuntimeException> toStatus;
    private final Map<String, Method> methods = new HashMap<>();

    /** Begins a call whose token has passed. What it throws ends the call. */
    interface Method {
        GrpcStream.Listener start(GrpcStream stream, Http2Headers headers, Permit permit);
    }

    public interface Unary<Q, A> {
        A answer(Q request, Call call);
    }

    public interface Streaming<Q, A> {
        void answer(Q request, Call call, Out<A> out);
    }

    public interface Out<A> extends Consumer<A> {
        /** Tells the client that its call is under way. The first message does that too. */
        void open();

        /** Ends the call with this outcome, when it comes. */
        <R> void when(CompletableFuture<R> outcome, Function<R, A> toWire);

        /** Sends live events as the messages of {@code Store.Subscribe}. */
        Subscription.Shortcut liveDeliveries();

        /** Whether the client has said that it can unpack an {@code EventBlock}. */
        boolean acceptsBlocks();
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

    /**
     * For a method that never blocks, and so needs no thread. It answers through {@link Out#when}.
     *
     * @param onFailure for a method whose answer has room for a failure
     */
    <Q extends Message, A> Service async(
            MethodDescriptor<Q, A> method, Streaming<Q, A> body, @Nullable Function<RuntimeException, A> onFailure) {
        return bind(method, body, false, onFailure);
    }

    public <Q extends Message, A> Service streaming(MethodDescriptor<Q, A> method, Streaming<Q, A> body) {
        return bind(method, body, true, null);
    }

    Service raw(MethodDescriptor<?, ?> method, Method handler) {
        methods.put(method.getFullMethodName(), handler);
        return this;
    }

    String name() {
        return descriptor.getName();
    }

    FileDescriptor file() {
        return ((ProtoFileDescriptorSupplier) Objects.requireNonNull(descriptor.getSchemaDescriptor()))
                .getFileDescriptor();
    }

    Map<String, Method> methods() {
        return methods;
    }

    private <Q extends Message, A> Service bind(
            MethodDescriptor<Q, A> method,
            Streaming<Q, A> body,
            boolean blocks,
            @Nullable Function<RuntimeException, A> onFailure) {
        var handler = new OneRequest.Handler<>(method, body, blocks, onFailure, toStatus);
        return raw(method, (stream, headers, permit) -> new OneRequest<>(handler, stream, headers, permit, admission));
    }
}
