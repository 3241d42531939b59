package io.kestrel.client;

import com.google.protobuf.MessageLite;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.kestrel.client.transport.Stream;
import io.kestrel.model.NodeStatus;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.StatusWire;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Calls that send one message and get one. */
final class Unary {
    private Unary() {}

    /** One attempt. It must be made on the loop, and completes there. */
    static <Q extends MessageLite, A> CompletableFuture<A> call(
            Route route, Node node, MethodDescriptor<Q, A> method, Q request, Duration timeout) {
        if (route.isClosed()) return CompletableFuture.failedFuture(Failures.unavailable(Route.CLOSED));
        CompletableFuture<A> answer = new CompletableFuture<>();
        Stream.Listener listener = new Stream.Listener() {
            @Override
            public void onMessage(byte[] message, int length) {
                node.answered();
                answer.complete(method.parseResponse(new ByteArrayInputStream(message, 0, length)));
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                boolean queued = route.loop.later(() -> {
                    if (!answer.isDone()) answer.completeExceptionally(Failures.of(node, status, trailers));
                });
                if (!queued) answer.completeExceptionally(Failures.unavailable(Route.CLOSED));
            }
        };
        Stream stream = node.call(method, timeout, listener);
        stream.sendOnly(request.toByteArray());
        Runnable giveUp = () -> {
            stream.cancel();
            answer.completeExceptionally(Failures.unavailable(node.address + " did not answer in time"));
        };
        Future<?> timer = route.loop.eventLoop.schedule(giveUp, timeout.toNanos(), TimeUnit.NANOSECONDS);
        answer.whenComplete((value, failure) -> timer.cancel(false));
        return answer;
    }

    static CompletableFuture<NodeStatus> status(Route route, Node node, Duration timeout) {
        return call(route, node, AdminGrpc.getStatusMethod(), AdminWire.StatusRequest.getDefaultInstance(), timeout)
                .thenApply(StatusWire::fromWire);
    }
}
