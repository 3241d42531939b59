package io.kestrel.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Verification;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.StatusWire;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What an operator can ask of a cluster. Each call is made once, to the first node that answers, and blocks. It fails
 * with an {@link UnavailableException} if trying again may help, and otherwise an {@link InvalidRequestException}.
 */
public final class Admin {
    private record Answering(Node node, NodeStatus status) {}

    private final Route route;
    private final Duration timeout;

    Admin(Route route, Duration timeout) {
        this.route = route;
        this.timeout = timeout;
    }

    /** Founds a new cluster, whose voters must all be running on empty disks, and returns its history id. */
    public UUID found() {
        return UUID.fromString(ask(AdminGrpc.getInitMethod(), AdminWire.InitRequest.getDefaultInstance())
                .getHistory());
    }

    /** Returns once the new voter has caught up and counts. */
    public void addVoter(String id, String peerAddress) {
        ask(
                AdminGrpc.getAddVoterMethod(),
                AdminWire.AddVoterRequest.newBuilder()
                        .setId(id)
                        .setPeerAddress(peerAddress)
                        .build());
    }

    public void removeVoter(String id) {
        ask(
                AdminGrpc.getRemoveVoterMethod(),
                AdminWire.RemoveVoterRequest.newBuilder().setId(id).build());
    }

    /** Hands leadership to {@code id}, or to the best-placed voter if it is null. */
    public void transferLeadership(@Nullable String id) {
        ask(
                AdminGrpc.getTransferLeaderMethod(),
                AdminWire.TransferLeaderRequest.newBuilder()
                        .setId(id == null ? "" : id)
                        .build());
    }

    /** Vouches that the disk of the node at the client's first address, and no other, holds all it ever acknowledged. */
    public void vouch() {
        vouch(false);
    }

    /** A last resort: vouches even for a node that knows it has lost data. Acknowledged events can be lost for good. */
    public void vouchAcceptingLoss() {
        vouch(true);
    }

    private void vouch(boolean acceptLoss) {
        Loop.await(onLoop(nodes -> Unary.call(
                route,
                nodes.get(0),
                AdminGrpc.getVouchMethod(),
                AdminWire.VouchRequest.newBuilder().setAcceptLoss(acceptLoss).build(),
                timeout)));
    }

    /** Has the node at the client's first address read and check all of its data. Allow time for that. */
    public Verification verify() {
        var request = AdminWire.VerifyRequest.getDefaultInstance();
        AdminWire.Verification found = Loop.await(
                onLoop(nodes -> Unary.call(route, nodes.get(0), AdminGrpc.getVerifyMethod(), request, timeout)));
        return StatusWire.fromWire(found);
    }

    /** For backups: committed batches from the node at the client's first address, beginning with the one that holds {@code position}. */
    public List<byte[]> batches(UUID history, Position position) {
        var request = AdminWire.BatchesRequest.newBuilder()
                .setHistory(history.toString())
                .setPosition(position.value())
                .build();
        AdminWire.BatchPage page = Loop.await(
                onLoop(nodes -> Unary.call(route, nodes.get(0), AdminGrpc.getBatchesMethod(), request, timeout)));
        return page.getBatchesList().stream().map(ByteString::toByteArray).toList();
    }

    CompletableFuture<NodeStatus> status() {
        return onLoop(this::firstToAnswer).thenApply(Answering::status);
    }

    private <Q extends MessageLite, A> A ask(MethodDescriptor<Q, A> method, Q request) {
        return Loop.await(onLoop(nodes ->
                firstToAnswer(nodes).thenCompose(first -> Unary.call(route, first.node(), method, request, timeout))));
    }

    private CompletableFuture<Answering> firstToAnswer(List<Node> nodes) {
        Duration share = timeout.dividedBy(nodes.size());
        CompletableFuture<Answering> first = statusOf(nodes.get(0), share);
        for (Node node : nodes.subList(1, nodes.size()))
            first = first.exceptionallyCompose(failure -> statusOf(node, share));
        return first;
    }

    private CompletableFuture<Answering> statusOf(Node node, Duration within) {
        return Unary.status(route, node, within).thenApply(status -> new Answering(node, status));
    }

    private <T> CompletableFuture<T> onLoop(Function<List<Node>, CompletableFuture<T>> call) {
        CompletableFuture<List<Node>> nodes = new CompletableFuture<>();
        CompletableFuture<T> answer = nodes.thenCompose(call);
        if (!route.loop.later(
                () -> nodes.complete(route.nodes().stream().limit(5).toList()))) {
            nodes.completeExceptionally(Failures.unavailable(Route.CLOSED));
        }
        return answer;
    }
}
