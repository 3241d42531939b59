package io.kestrel.consensus.raft;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.rejoin.Campaign.FloorRequest;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Rejoin;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Carries the messages of rejoin rules 8 and 9, which let a laggard count long before it has the log. A leader asks it to
 * promise a floor, and it asks every peer whether its barrier has committed. {@link Rejoin} decides.
 */
final class FloorExchange {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private record Call(String peer, int service) {}

    private final Raft raft;
    private final Rejoin<RaftReply> rejoin;
    private final RaftSender sender;
    private final PeerNetwork network;
    private final AddressBook addresses;
    private final Executor pool;
    private final Set<Call> unanswered = ConcurrentHashMap.newKeySet();
    /** A stalled disk must hold up one thread, and not one for each request. */
    private final Semaphore storing = new Semaphore(1);

    private long lastTickNanos = System.nanoTime();

    FloorExchange(Raft raft, RaftSender sender, PeerNetwork network, AddressBook addresses, Executor pool) {
        this.raft = raft;
        this.rejoin = raft.rejoin;
        this.sender = sender;
        this.network = network;
        this.addresses = addresses;
        this.pool = pool;
    }

    void serve() {
        network.serveWithinHistory(ConsensusServices.FLOOR, request -> onFloorRequest(new Decoder(request)));
        network.serveWithinHistory(ConsensusServices.COMMITTED_BARRIER, request -> {
            LogPoint barrier = rejoin.committedBarrierOf(new Decoder(request).number());
            return CompletableFuture.completedFuture(
                    barrier == null
                            ? new byte[0]
                            : barrier.writeTo(new Encoder()).toBytes());
        });
    }

    void stopServing() {
        network.stopServing(ConsensusServices.FLOOR);
        network.stopServing(ConsensusServices.COMMITTED_BARRIER);
    }

    /** For one thread. It does not block. */
    void tick() {
        long now = System.nanoTime();
        if (now - lastTickNanos < INTERVAL_NANOS) return;
        lastTickNanos = now;
        if (rejoin.floorToAsk(raft.term(), raft.recentVoters(), now) instanceof FloorRequest request)
            request.laggards().forEach(laggard -> askForFloor(laggard, request.floor()));
        if (rejoin.awaitsOwnBarrier()) addresses.ids(network).forEach(this::askAboutOwnBarrier);
    }

    private void askForFloor(String peer, LogPoint floor) {
        call(
                new Call(peer, ConsensusServices.FLOOR),
                floor.writeTo(new Encoder().text(peer).text(network.self().id())),
                reply -> sender.release(rejoin.onFloor(peer, Incarnation.readFrom(reply), floor, raft.voters())));
    }

    private CompletableFuture<byte[]> onFloorRequest(Decoder request) {
        String self = network.self().id();
        // If two addresses lead to one node, it must not be counted twice.
        if (!request.text().equals(self)) throw new MalformedException("this is " + self);
        // A floor that no log reaches would keep this node from voting for good, so it takes none from a stranger.
        String leader = request.text();
        if (leader.equals(self) || addresses.of(leader, network) == null)
            throw new MalformedException("the leader is unknown");
        Incarnation before = rejoin.incarnation();
        return take(LogPoint.readFrom(request), false)
                .thenApply(_ -> before.writeTo(new Encoder()).toBytes());
    }

    private void askAboutOwnBarrier(String peer) {
        call(
                new Call(peer, ConsensusServices.COMMITTED_BARRIER),
                new Encoder().number(rejoin.incarnation().boot()),
                reply -> {
                    if (!reply.hasMore() || !rejoin.awaitsOwnBarrier()) return;
                    LogPoint barrier = LogPoint.readFrom(reply);
                    take(barrier, true).thenRun(() -> raft.onHeardOfOwnBarrier(barrier));
                });
    }

    private CompletableFuture<Void> take(LogPoint floor, boolean committed) {
        if (!storing.tryAcquire()) return CompletableFuture.failedFuture(Raft.unavailable("this voter is busy"));
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        if (!raft.takeFloor(floor, committed)) throw Raft.unavailable("this voter cannot promise that");
                    } finally {
                        storing.release();
                    }
                },
                pool);
    }

    /** A call that fails is simply made again at a later tick. */
    private void call(Call call, Encoder request, Consumer<Decoder> onReply) {
        String address = addresses.of(call.peer, network);
        if (address == null || call.peer.equals(network.self().id()) || !unanswered.add(call)) return;
        network.call(address, Lane.CONTROL, call.service, request.toBytes(), raft.voteTimeout())
                .thenAcceptAsync(reply -> onReply.accept(new Decoder(reply)), pool)
                .whenComplete((_, _) -> unanswered.remove(call));
    }
}
