package io.kestrel.consensus;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.raft.AddressBook;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.rejoin.Rejoin;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks peers for their {@link Report}s, and keeps the latest from each. */
final class Canvass {
    private record Answered(Report report, long askedNanos, long tookNanos) {}

    private final PeerNetwork network;
    private final AddressBook addresses;
    private final Duration timeout;
    private final Supplier<Report> own;
    private final Map<String, Answered> answers = new ConcurrentHashMap<>();
    private final Rejoin<?> rejoin;
    private final Set<String> waiting = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Report lastCaller;
    private volatile Runnable onDoubt = () -> {};

    Canvass(PeerNetwork network, AddressBook addresses, Duration timeout, Supplier<Report> own, Rejoin<?> rejoin) {
        this.rejoin = rejoin;
        this.network = network;
        this.addresses = addresses;
        this.timeout = timeout;
        this.own = own;
    }

    /** @param onDoubt is told when a peer turns out to have lost its leader, so that no election waits for a tick */
    void serve(Runnable onDoubt) {
        this.onDoubt = onDoubt;
        network.serve(ConsensusServices.PEER_STATUS, request -> {
            Report caller = Report.parse(request);
            if (caller.history() != null) lastCaller = caller;
            return CompletableFuture.completedFuture(own.get().toBytes());
        });
    }

    void ask(Collection<String> peers) {
        for (String peer : peers) {
            String address = addresses.of(peer);
            if (address == null || peer.equals(network.self().id()) || !waiting.add(peer)) continue;
            long asked = System.nanoTime();
            askAt(address).whenComplete((report, _) -> {
                if (report != null && report.id().equals(peer)) {
                    rejoin.onPeerHeard(peer, report.incarnation());
                    Answered before = answers.put(peer, new Answered(report, asked, System.nanoTime() - asked));
                    if (report.wantsLeader() && (before == null || !before.report.wantsLeader())) onDoubt.run();
                } else {
                    answers.remove(peer);
                }
                waiting.remove(peer);
            });
        }
    }

    /** Keeps open the connections that this node would need as leader or to a new one, so that a failover makes none. */
    void keepConnected(Collection<String> peers) {
        for (String peer : peers) {
            String address = addresses.of(peer);
            if (address == null || peer.equals(network.self().id())) continue;
            network.call(address, Lane.ENTRIES, ConsensusServices.NOTHING, new byte[0], timeout);
            network.call(address, Lane.CALLS, ConsensusServices.NOTHING, new byte[0], timeout);
        }
    }

    CompletableFuture<Report> askAt(String address) {
        return network.call(
                        address,
                        Lane.CONTROL,
                        ConsensusServices.PEER_STATUS,
                        own.get().toBytes(),
                        timeout)
                .thenApply(Report::parse);
    }

    /** The latest reports, by node id, without those of peers that have since failed to answer. */
    Map<String, Report> latest() {
        return askedSince(System.nanoTime() - TimeUnit.MINUTES.toNanos(1));
    }

    Map<String, Report> askedSince(long nanos) {
        Map<String, Report> reports = new TreeMap<>();
        answers.forEach((peer, answer) -> {
            if (answer.askedNanos - nanos >= 0) reports.put(peer, answer.report);
        });
        return reports;
    }

    boolean lastAnsweredWithin(String peer, long limitNanos) {
        return answers.get(peer) instanceof Answered last && last.tookNanos <= limitNanos;
    }

    /** The last node with a history that asked this one. A node that is about to be added may know of no other. */
    @Nullable
    Report lastCaller() {
        return lastCaller;
    }
}
