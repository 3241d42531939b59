package io.kestrel.consensus.simulation;

import io.kestrel.consensus.rejoin.Campaign;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import java.util.HashSet;
import java.util.Set;

/** Carries the messages of rejoin rules 8 and 9, as the adapter around JRaft does. */
final class StandInFloors {
    private final NodeProcess process;
    private final SimulatedCluster cluster;
    private final Set<String> askedForFloor = new HashSet<>();
    private final Set<String> askedAboutBarrier = new HashSet<>();

    StandInFloors(NodeProcess process, SimulatedCluster cluster) {
        this.process = process;
        this.cluster = cluster;
    }

    void tick() {
        if (process.rejoin.floorToAsk(process.raft.term(), process.raft.voters(), process.nanos())
                instanceof Campaign.FloorRequest request)
            request.laggards().forEach(laggard -> askForFloor(laggard, request.floor()));
        if (process.rejoin.awaitsOwnBarrier()) process.peers().forEach(this::askAboutOwnBarrier);
    }

    private void askForFloor(String peer, LogPoint floor) {
        if (!askedForFloor.add(peer)) return;
        cluster.network.<Incarnation>call(
                process,
                peer,
                (laggard, reply) -> {
                    Incarnation before = laggard.rejoin.incarnation();
                    if (laggard.raft.term() <= floor.term()) take(laggard, floor, () -> reply.accept(before));
                },
                from -> {
                    askedForFloor.remove(peer);
                    if (from != null)
                        process.raft.release(process.rejoin.onFloor(peer, from, floor, process.raft.voters()));
                });
    }

    private void askAboutOwnBarrier(String peer) {
        if (!askedAboutBarrier.add(peer)) return;
        long boot = process.rejoin.incarnation().boot();
        cluster.network.<LogPoint>call(
                process, peer, (asked, reply) -> reply.accept(asked.rejoin.committedBarrierOf(boot)), barrier -> {
                    askedAboutBarrier.remove(peer);
                    if (barrier != null && process.rejoin.awaitsOwnBarrier())
                        take(process, barrier, () -> process.onHeardOfOwnBarrier(barrier));
                });
    }

    private static void take(NodeProcess laggard, LogPoint floor, Runnable onStored) {
        laggard.raft.hearOf(floor.term());
        laggard.rejoin.raiseFloor(floor);
        laggard.sync(() -> {
            laggard.store(laggard.machine.disk.withFloor(floor));
            onStored.run();
        });
    }
}
