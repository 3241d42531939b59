package io.kestrel.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.kestrel.model.NodeStatus;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.StatusWire;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Calls that send one message. */
final class Unary {
    private Unary() {}

    static <Q, A> ClientCall<Q, A> start(
            Node node, MethodDescriptor<Q, A> method, CallOptions options, Q request, ClientCall.Listener<A> listener) {
        ClientCall<Q, A> call = node.newCall(method, options);
        call.start(listener, new Metadata());
        call.sendMessage(request);
        call.halfClose();
        return call;
    }

    /** One attempt. It must be made on the loop, and completes there. */
    static <Q, A> CompletableFuture<A> call(
            Route route, Node node, MethodDescriptor<Q, A> method, Q request, Duration timeout) {
        if (route.isClosed()) return CompletableFuture.failedFuture(Failures.unavailable(Route.CLOSED));
        CompletableFuture<A> answer = new CompletableFuture<>();
        ClientCall.Listener<A> listener = new ClientCall.Listener<>() {
            @Override
            public void onMessage(A message) {
                route.loop.later(() -> {
                    node.answered();
                    answer.complete(message);
                });
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                boolean queued = route.loop.later(() -> {
                    if (!answer.isDone()) answer.completeExceptionally(Failures.of(node, status, trailers));
                });
                if (!queued) answer.completeExceptionally(Failures.unavailable(Route.CLOSED));
            }
        };
        start(
                        node,
                        method,
                        CallOptions.DEFAULT.withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS),
                        request,
                        listener)
                .request(1);
        return answer;
    }

    static CompletableFuture<NodeStatus> status(Route route, Node node, Duration timeout) {
        return call(route, node, AdminGrpc.getStatusMethod(), AdminWire.StatusRequest.getDefaultInstance(), timeout)
                .thenApply(StatusWire::fromWire);
    }
}
