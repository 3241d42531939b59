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
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Calls that send one message and get one. */
final class Unary {
    private Unary() {}

    /** One attempt, which only a node of the client's history serves. It must be made on the loop, and completes there. */
    static <Q extends MessageLite, A> CompletableFuture<A> call(
            Route route, Node node, MethodDescriptor<Q, A> method, Q request, Duration timeout) {
        return call(route, node, route.history(), method, request, timeout);
    }

    /** Of any node, whatever its history. */
    static CompletableFuture<NodeStatus> status(Route route, Node node, Duration timeout) {
        return status(route, node, null, timeout);
    }

    /** Of a node of the client's history. A client that has none yet takes this node's, if it is ready. */
    static CompletableFuture<NodeStatus> ownStatus(Route route, Node node, Duration timeout) {
        return status(route, node, route.history(), timeout).thenApply(status -> {
            UUID heard = status.history();
            boolean counts = status.ready() || route.history() != null;
            // Another node may have pinned the client meanwhile.
            if (heard != null && counts && !route.acceptHistory(heard.toString())) throw Failures.ofAStray(node);
            return status;
        });
    }

    private static CompletableFuture<NodeStatus> status(
            Route route, Node node, @Nullable UUID history, Duration timeout) {
        return call(
                        route,
                        node,
                        history,
                        AdminGrpc.getStatusMethod(),
                        AdminWire.StatusRequest.getDefaultInstance(),
                        timeout)
                .thenApply(StatusWire::fromWire);
    }

    static <Q extends MessageLite, A> CompletableFuture<A> call(
            Route route,
            Node node,
            @Nullable UUID history,
            MethodDescriptor<Q, A> method,
            Q request,
            Duration timeout) {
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
                    if (!answer.isDone()) fail(answer, route, node, Failures.of(node, status, trailers));
                });
                if (!queued) answer.completeExceptionally(Failures.unavailable(Route.CLOSED));
            }
        };
        Stream stream = node.call(method, history, timeout, listener);
        stream.sendOnly(request.toByteArray());
        Runnable giveUp = () -> {
            stream.cancel();
            answer.completeExceptionally(Failures.unavailable(node.address + " did not answer in time"));
        };
        Future<?> timer = route.loop.eventLoop.schedule(giveUp, timeout.toNanos(), TimeUnit.NANOSECONDS);
        answer.whenComplete((value, failure) -> timer.cancel(false));
        return answer;
    }

    private static void fail(CompletableFuture<?> answer, Route route, Node node, RuntimeException failure) {
        if (!Failures.isOtherHistory(failure)) {
            answer.completeExceptionally(failure);
            return;
        }
        route.avoid(node);
        route.isStray(node)
                .thenAccept(stray -> answer.completeExceptionally(stray ? Failures.ofAStray(node) : failure));
    }
}
