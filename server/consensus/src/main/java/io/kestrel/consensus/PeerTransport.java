package io.kestrel.consensus;

import io.kestrel.consensus.core.CoreTransport;
import io.kestrel.consensus.core.Heartbeat;
import io.kestrel.consensus.core.HeartbeatResponse;
import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.peer.PeerCallException;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.raft.Raft;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries the core's heartbeats and questions. */
record PeerTransport(VoterContext context, StepRunner steps, Supplier<PeerStatus> ownStatus) implements CoreTransport {
    /** More than a jumbo frame holds, and random so that it is sent as it is. */
    private static final byte[] PROBE = new byte[10_000];

    static {
        new SplittableRandom(0).nextBytes(PROBE);
    }

    @Override
    public Collection<String> peers() {
        Set<String> ids = context.addresses().ids(context.network());
        ids.remove(context.id());
        return ids;
    }

    @Override
    public void send(Heartbeat heartbeat, Consumer<@Nullable HeartbeatResponse> onResponse) {
        steps.afterwards(() -> call(
                        context.addresses().of(heartbeat.addressee()), ConsensusServices.HEARTBEAT, heartbeat.toBytes())
                .thenApply(HeartbeatResponse::parse)
                .whenComplete((response, _) -> steps.run(() -> onResponse.accept(response))));
    }

    @Override
    public void announce(Heartbeat heartbeat) {
        steps.afterwards(() -> {
            if (context.addresses().of(heartbeat.addressee()) instanceof String address)
                context.network().tell(address, Lane.CONTROL, ConsensusServices.HEARTBEAT, heartbeat.toBytes());
        });
    }

    @Override
    public void askStatus(String peer, Consumer<@Nullable PeerStatus> onStatus) {
        steps.afterwards(() -> askStatusAt(context.addressOf(peer))
                .whenComplete((status, _) -> steps.run(() -> onStatus.accept(status))));
    }

    /** No entries go from a follower to its leader, so that lane is free. Every release refuses this call, which is an answer. */
    @Override
    public void probe(String leader, Consumer<Boolean> onAnswered) {
        sendProbe(leader, ConsensusServices.NOTHING, onAnswered);
    }

    /** An earlier release refuses it, which shows at least that it arrived. */
    @Override
    public void echo(String peer, Consumer<Boolean> onAnswered) {
        sendProbe(peer, ConsensusServices.ECHO, onAnswered);
    }

    private void sendProbe(String peer, int service, Consumer<Boolean> onAnswered) {
        steps.afterwards(() -> call(context.addressOf(peer), Lane.ENTRIES, service, PROBE)
                .whenComplete((_, failure) ->
                        steps.run(() -> onAnswered.accept(failure == null || PeerCallException.wasRefused(failure)))));
    }

    /** Not from within a step. The question carries this node's status, from which an empty node hears of the history. */
    CompletableFuture<PeerStatus> askStatusAt(@Nullable String address) {
        return call(address, ConsensusServices.PEER_STATUS, ownStatus.get().toBytes())
                .thenApply(PeerStatus::parse);
    }

    /** Keeps open the connections that this node would need as leader or to a new one, so that a failover makes none. */
    void keepConnected(Collection<String> peers) {
        for (String peer : peers) {
            String address = context.addresses().of(peer);
            if (address == null || peer.equals(context.id())) continue;
            context.network().call(address, Lane.ENTRIES, ConsensusServices.NOTHING, new byte[0], timeout());
            context.network().call(address, Lane.CALLS, ConsensusServices.NOTHING, new byte[0], timeout());
        }
    }

    private CompletableFuture<byte[]> call(@Nullable String address, int service, byte[] request) {
        return call(address, Lane.CONTROL, service, request);
    }

    private CompletableFuture<byte[]> call(@Nullable String address, Lane lane, int service, byte[] request) {
        return address == null
                ? CompletableFuture.failedFuture(Raft.unavailable("no address is known"))
                : context.network().call(address, lane, service, request, timeout());
    }

    private Duration timeout() {
        return context.options().electionTimeout().multipliedBy(2);
    }
}
