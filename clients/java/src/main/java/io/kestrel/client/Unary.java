package io.kestrel.client;

import com.google.protobuf.MessageLite;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.kestrel.client.transport.Stream;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.NodeStatus;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.StatusWire;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Calls that send one message and get one. */
final class Unary {
    private static final AdminWire.StatusRequest STATUS = AdminWire.StatusRequest.getDefaultInstance();

    private Unary() {}

    /** One attempt, which only a node of the client's history serves. It must be made on the loop, and completes there. */
    static <Q extends MessageLite, A> CompletableFuture<A> call(
            Route route, Node node, MethodDescriptor<Q, A> method, Q request, Duration timeout) {
        return call(route, node, method, request, timeout, false);
    }

    /** For a call that can be made again elsewhere. It fails early if the node answers not even a ping. */
    static <Q extends MessageLite, A> CompletableFuture<A> callUnlessSilent(
            Route route, Node node, MethodDescriptor<Q, A> method, Q request, Duration timeout) {
        return call(route, node, method, request, timeout, true);
    }

    /** An answer, and the history that its positions are of. */
    record Answered<A>(A answer, Lineage lineage) {}

    /**
     * As {@link #callUnlessSilent}, for a request or an answer with positions.
     *
     * @param request makes it for the history that it goes to
     */
    static <Q extends MessageLite, A> CompletableFuture<Answered<A>> callWithPositions(
            Route route, Node node, MethodDescriptor<Q, A> method, Function<Lineage, Q> request, Duration timeout) {
        if (route.hasLineage()) return answered(route, node, method, request, timeout, true);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Duration forStatus = route.nodes().size() > 1 ? timeout.dividedBy(3) : timeout;
        return (route.discovery() == null ? status(route, node, forStatus) : ownStatus(route, node, forStatus))
                .thenCompose(status -> {
                    route.learn(status);
                    if (!route.hasLineage())
                        throw Objects.requireNonNullElseGet(
                                route.obstacleToLineage(),
                                () -> Failures.unavailable(status.node() + " is not ready: " + status.waitingFor()));
                    Duration left = Duration.ofNanos(deadlineNanos - System.nanoTime());
                    return answered(route, node, method, request, left, true);
                });
    }

    private static <Q extends MessageLite, A> CompletableFuture<A> call(
            Route route, Node node, MethodDescriptor<Q, A> method, Q request, Duration timeout, boolean leavesSilence) {
        if (route.discovery() == null) return pinned(route, node, method, request, timeout, leavesSilence);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        // Until the cluster is found, no node is pinged.
        Duration forStatus = leavesSilence && route.nodes().size() > 1 ? timeout.dividedBy(3) : timeout;
        return ownStatus(route, node, forStatus).thenCompose(status -> {
            Duration left = Duration.ofNanos(deadlineNanos - System.nanoTime());
            return route.discovery() == null
                    ? pinned(route, node, method, request, left, leavesSilence)
                    : call(route, node, status.history(), method, request, left, leavesSilence);
        });
    }

    private static <Q extends MessageLite, A> CompletableFuture<A> pinned(
            Route route, Node node, MethodDescriptor<Q, A> method, Q request, Duration timeout, boolean leavesSilence) {
        return answered(route, node, method, any -> request, timeout, leavesSilence)
                .thenApply(Answered::answer);
    }

    /** A node that turns a call away for its history has not acted on it, so it is made again if the client has moved on. */
    private static <Q extends MessageLite, A> CompletableFuture<Answered<A>> answered(
            Route route,
            Node node,
            MethodDescriptor<Q, A> method,
            Function<Lineage, Q> request,
            Duration timeout,
            boolean leavesSilence) {
        Invalid objection = route.pin.objectionToCalls();
        if (objection != null) return CompletableFuture.failedFuture(new InvalidRequestException(objection));
        UUID history = route.history();
        Lineage lineage = route.pin.lineage();
        Q made;
        try {
            made = request.apply(lineage);
        } catch (InvalidRequestException lost) {
            return CompletableFuture.failedFuture(lost);
        }
        return call(route, node, history, method, made, timeout, leavesSilence)
                .thenApply(answer -> new Answered<>(answer, lineage))
                .exceptionallyCompose(failure -> {
                    if (!Failures.isOtherHistory(failure)) return CompletableFuture.failedFuture(failure);
                    route.avoid(node);
                    return route.isStray(node)
                            .thenCompose(stray -> route.pin.isPinned(history)
                                    ? CompletableFuture.failedFuture(stray ? Failures.ofAStray(node) : failure)
                                    : answered(route, node, method, request, timeout, leavesSilence));
                });
    }

    /** Of any node, whatever its history. */
    static CompletableFuture<NodeStatus> status(Route route, Node node, Duration timeout) {
        return call(route, node, null, AdminGrpc.getStatusMethod(), STATUS, timeout, false)
                .thenApply(status -> Handouts.of(StatusWire.fromWire(status)));
    }

    /** Of a node of the client's history or, while no node is ready, of its cluster. */
    static CompletableFuture<NodeStatus> ownStatus(Route route, Node node, Duration timeout) {
        Discovery discovery = route.discovery();
        if (discovery == null)
            return pinned(route, node, AdminGrpc.getStatusMethod(), STATUS, timeout, false)
                    .thenApply(status -> Handouts.of(StatusWire.fromWire(status)))
                    .thenApply(status -> {
                        // The client may have moved on meanwhile.
                        if (status.history() == null
                                || route.pin.accepts(status.history().toString())) return status;
                        throw Failures.ofAStray(node);
                    });
        return status(route, node, timeout).thenCompose(status -> {
            CompletableFuture<Void> round = discovery.nextRound();
            discovery.heard(node, status);
            return round.thenCompose(heard -> {
                if (discovery.isDone()) return ownStatus(route, node, timeout);
                if (discovery.admits(status)) return CompletableFuture.completedFuture(status);
                throw Objects.requireNonNullElseGet(discovery.obstacle(), () -> Failures.ofAStray(node));
            });
        });
    }

    private static <Q extends MessageLite, A> CompletableFuture<A> call(
            Route route,
            Node node,
            @Nullable UUID history,
            MethodDescriptor<Q, A> method,
            Q request,
            Duration timeout,
            boolean leavesSilence) {
        if (route.isClosed()) return CompletableFuture.failedFuture(Failures.unavailable(Route.CLOSED));
        CompletableFuture<A> answer = new CompletableFuture<>();
        Runnable giveUp =
                () -> answer.completeExceptionally(Failures.unavailable(node.address + " did not answer in time"));
        var watch = new SilenceWatch(route, node, () -> {
            route.avoid(node);
            giveUp.run();
        });
        Stream.Listener listener = new Stream.Listener() {
            @Override
            public void onProgress() {
                watch.onProgress();
            }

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
        Stream stream = node.call(method, history, timeout, listener);
        stream.sendOnly(request.toByteArray());
        Future<?> timer = route.loop.eventLoop.schedule(giveUp, timeout.toNanos(), TimeUnit.NANOSECONDS);
        Future<?> pings = leavesSilence ? watch.start() : null;
        answer.whenComplete((value, failure) -> {
            timer.cancel(false);
            if (pings != null) pings.cancel(false);
            if (failure != null) stream.cancel();
        });
        return answer;
    }
}
