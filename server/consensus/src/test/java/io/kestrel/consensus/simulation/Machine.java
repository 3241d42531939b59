package io.kestrel.consensus.simulation;

import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One node's machine: its disk, its memory, whatever ails it, and the process that runs there, if one does. */
final class Machine {
    record Seal(Disk disk, LogPoint sealedAt) {}

    final String id;
    Disk disk;

    @Nullable
    Seal seal;

    @Nullable
    NodeProcess process;

    /** Its writes do not return. */
    boolean diskStalled;

    boolean diskFull;

    /** As while it rebuilds its index. */
    boolean cannotServe;

    /** It is ready, but the appends that it takes go nowhere. */
    boolean sequencerStuck;

    /** As with a wrong MTU: all that it sends arrives, except sales. */
    boolean dropsLargePackets;

    /** Added to each sync. */
    long slowDiskNanos;

    /** Added to all that it sends. */
    long extraDelayNanos;

    private final SimulatedCluster cluster;

    Machine(String id, Disk disk, SimulatedCluster cluster) {
        this.id = id;
        this.disk = disk;
        this.cluster = cluster;
    }

    NodeProcess running() {
        return Objects.requireNonNull(process, id + " is down");
    }

    void start() {
        if (process == null) process = new NodeProcess(this, cluster);
    }

    /** The kernel closes its connections, and keeps the seal. */
    void kill() {
        process = null;
        cluster.network.closeConnectionsOf(this);
    }

    /** Nobody is told, and the seal is gone. */
    void cutPower() {
        process = null;
        seal = null;
    }

    void cure() {
        diskStalled = false;
        diskFull = false;
        cannotServe = false;
        sequencerStuck = false;
        dropsLargePackets = false;
        slowDiskNanos = 0;
        extraDelayNanos = 0;
        if (process != null) process.resume();
    }

    boolean leads() {
        return process != null && process.leads();
    }

    Health health() {
        return running().core.status().health();
    }

    boolean isConfirmed() {
        return process != null && process.rejoin.standing() == Standing.CONFIRMED;
    }

    @Override
    public String toString() {
        return process == null ? id + " is down" : process.toString();
    }
}
