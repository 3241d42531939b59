package io.kestrel.consensus.simulation;

import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.rejoin.Candidacy;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One node's machine: its disk, its memory, whatever ails it, and the process that runs there, if one does. */
final class Machine {
    record Seal(Disk disk, LogPoint sealedAt, LogPoint committed) {
        boolean outweighsMark() {
            return disk.lostData();
        }
    }

    final String id;
    Disk disk;

    @Nullable
    Seal seal;

    @Nullable
    NodeProcess process;

    /** A process on another machine, which hangs and has been replaced by this one's. */
    @Nullable
    NodeProcess frozen;

    /** Its command line has {@code --spare}. */
    boolean startsAsSpare;

    /** A read replica runs here, in place of a voter's process. */
    boolean runsAsReplica;

    String zone = "";

    /** Of the disk that it has now. */
    Candidacy.Log logStatus = Candidacy.Log.ADOPTED;

    /** Its log names another owner, so no process starts on it. */
    boolean hasForeignLog;

    private Runnable returnToFrozen = () -> {};

    /** Its writes do not return. */
    boolean diskStalled;

    /** Nor do its reads, of which every sale needs one before it reaches the sequencer. */
    boolean readsHang;

    boolean diskFull;

    /** As behind a firewall: its own calls are answered, but no peer's or client's gets in. */
    boolean uncallable;

    /** Such calls fail at once, and do not time out. */
    boolean refusesCalls;

    /** As while it rebuilds its index. */
    boolean cannotServe;

    boolean isCold;

    /** It is ready, but the appends that it takes go nowhere. */
    boolean sequencerStuck;

    /** That is because one sale is huge, and the machine is slow. */
    boolean sequencesHugeSale;

    /** Its sequencer gets a tenth of a core. */
    boolean starved;

    /** As with a wrong MTU: all that it sends arrives, except sales. */
    boolean dropsLargePackets;

    /** The same, on the way in. */
    boolean getsNoLargePackets;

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
        if (hasForeignLog && !cluster.has(Bug.FOREIGN_LOGS_ARE_ONLY_MARKED)) return;
        if (process != null) return;
        runsAsReplica = startsAsSpare && (disk.isOfASpare() || disk.equals(Disk.EMPTY));
        if (!runsAsReplica) process = new NodeProcess(this, cluster);
    }

    /** The kernel closes its connections, and keeps the seal. */
    void kill() {
        process = null;
        runsAsReplica = false;
        cluster.network.closeConnectionsOf(this);
    }

    /** Nobody is told, and the seal is gone. */
    void cutPower() {
        process = null;
        runsAsReplica = false;
        seal = null;
    }

    /** As a willing voter does once a loss has been accepted. Its log is no later than {@code base}. */
    void enterHistory(LogPoint base, boolean canSeal) {
        kill();
        disk = disk.whole().withFloor(cluster.has(Bug.KEPT_LOG_IS_NO_FLOOR) ? LogPoint.START : base);
        seal = canSeal ? new Seal(disk, base, LogPoint.START) : null;
        start();
        if (!canSeal) running().rejoin.raiseTo(Standing.VOUCHED, base);
    }

    /** The machine hangs, and the node is started on another, with an empty disk. */
    void freezeAndReplace() {
        NodeProcess old = running();
        Disk oldDisk = disk;
        Seal oldSeal = seal;
        frozen = old;
        returnToFrozen = () -> {
            disk = oldDisk;
            seal = oldSeal;
            process = old;
            frozen = null;
            old.resume();
        };
        cutPower();
        disk = Disk.EMPTY;
        start();
    }

    /** The second machine is lost from sight, and the first runs on as if nothing had happened. */
    void wakeFrozen() {
        if (frozen != null) returnToFrozen.run();
    }

    void cure() {
        diskStalled = false;
        readsHang = false;
        diskFull = false;
        uncallable = false;
        cannotServe = false;
        sequencerStuck = false;
        sequencesHugeSale = false;
        starved = false;
        dropsLargePackets = false;
        getsNoLargePackets = false;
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
        return process == null ? id + (runsAsReplica ? " is a spare" : " is down") : process.toString();
    }
}
