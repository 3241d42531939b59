package io.kestrel.node.watch;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.PeerServices;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.StatusWire;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Asks the other members for their status, so that a browser needs to reach and trust only one node. */
public final class StatusCollector {
    private static final Duration TIMEOUT = Duration.ofMillis(750);
    private static final int MOST_REPLICAS = 8;

    private final PeerNetwork network;
    private final Supplier<NodeStatus> ownStatus;
    private CompletableFuture<List<NodeStatus>> latest = CompletableFuture.completedFuture(List.of());
    private boolean latestHasBegun = true;

    public StatusCollector(PeerNetwork network, Supplier<NodeStatus> ownStatus) {
        this.network = network;
        this.ownStatus = ownStatus;
        network.serve(
                PeerServices.STATUS,
                _ -> CompletableFuture.completedFuture(
                        StatusWire.toWire(ownStatus.get()).toByteArray()));
    }

    /**
     * One survey runs at a time, since forwarded appends wait behind its calls. Callers share the next one to begin, so
     * no answer is older than its call.
     */
    public CompletableFuture<List<NodeStatus>> ask() {
        var turn = new CompletableFuture<Void>();
        CompletableFuture<List<NodeStatus>> before;
        CompletableFuture<List<NodeStatus>> next;
        synchronized (this) {
            if (!latestHasBegun) return latest;
            before = latest;
            next = turn.thenCompose(_ -> begin());
            latest = next;
            latestHasBegun = false;
        }
        // On a thread of its own, or a lone node's surveys would nest on one stack for as long as callers come.
        var _ = before.whenCompleteAsync((_, _) -> turn.complete(null));
        return next;
    }

    private CompletableFuture<List<NodeStatus>> begin() {
        synchronized (this) {
            latestHasBegun = true;
        }
        NodeStatus own = ownStatus.get();
        List<CompletableFuture<Optional<NodeStatus>>> calls = Stream.concat(
                        othersToAsk(own).map(Member::peerAddress), absentReplicas(own))
                .distinct()
                .map(this::statusOf)
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> Stream.concat(Stream.of(own), calls.stream().flatMap(call -> call.join().stream()))
                        .toList());
    }

    static Stream<Member> othersToAsk(NodeStatus own) {
        // Of a larger fleet the members are a random sample, and asking each new one would end in a connection to them
        // all.
        boolean withReplicas = replicasInCluster(own) <= MOST_REPLICAS;
        return own.members().stream()
                .filter(member -> !member.id().equals(own.node())
                        && !member.peerAddress().isEmpty()
                        && (member.voter() || withReplicas));
    }

    /** Their addresses. They may only be catching up, or lack a leader as this node does. */
    private static Stream<String> absentReplicas(NodeStatus own) {
        if (!(own.details().get("tree") instanceof Map<?, ?> tree && tree.get("absentReplicas") instanceof List<?> all))
            return Stream.empty();
        return all.stream()
                .map(each -> (Map<?, ?>) each)
                .filter(replica -> !own.node().equals(replica.get("id")))
                .map(replica -> String.valueOf(replica.get("peer")));
    }

    private static long replicasInCluster(NodeStatus status) {
        return status.details().get("tree") instanceof Map<?, ?> tree && tree.get("replicas") instanceof Number count
                ? count.longValue()
                : 0;
    }

    private CompletableFuture<Optional<NodeStatus>> statusOf(String peerAddress) {
        return network.call(peerAddress, PeerServices.STATUS, new byte[0], TIMEOUT)
                .thenApply(StatusCollector::parse)
                .exceptionally(_ -> Optional.empty());
    }

    private static Optional<NodeStatus> parse(byte[] answer) {
        try {
            return Optional.of(StatusWire.fromWire(AdminWire.NodeStatus.parseFrom(answer)));
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }
}
