package io.kestrel.consensus.simulation;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.CoreHost;
import io.kestrel.consensus.core.CoreTransport;
import io.kestrel.consensus.core.Environment;
import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.core.Heartbeat;
import io.kestrel.consensus.core.HeartbeatResponse;
import io.kestrel.consensus.core.PeerPoller;
import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.core.Spare;
import io.kestrel.consensus.core.VoterCore;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Candidacy;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.MembershipNotes;
import io.kestrel.consensus.rejoin.Rejoin;
import io.kestrel.consensus.rejoin.SealEvidence;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.UnsealedStart;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.slow.Diagnosis;
import io.kestrel.log.io.PendingReads;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a node, from its start to its death. It wires the real state machines as a node does. */
final class NodeProcess implements CoreHost, CoreTransport {
    static final long TICK_NANOS = 10 * Scheduler.MILLISECOND;
    private static final long DISK_STALL_LIMIT_NANOS = 2000 * Scheduler.MILLISECOND;

    final Machine machine;
    final Rejoin<StandInRaft.Reply> rejoin;
    final StandInRaft raft;
    final VoterCore core;

    @Nullable
    LinkWatch links;

    private final SimulatedCluster cluster;
    private final long startedMillis;
    private final int committedBeforeStart;
    private final List<Runnable> whilePaused = new ArrayList<>();
    private final List<Runnable> awaitingSync = new ArrayList<>();
    private final Map<Spare, Long> sparesHeardNanos = new LinkedHashMap<>();
    private LogPoint committed;
    private boolean paused;
    private long awakeNanos;
    private long writeBeganNanos;
    private long salesSequenced;
    private long hungRead = PendingReads.NONE;
    private boolean salesWait;
    private boolean confirming;

    NodeProcess(Machine machine, SimulatedCluster cluster) {
        this.machine = machine;
        this.cluster = cluster;
        committedBeforeStart = cluster.checker.committedCount();
        startedMillis = cluster.time.nowNanos() / Scheduler.MILLISECOND;
        Standing standing = machine.disk.lostData() && !cluster.has(Bug.EMPTY_DISKS_VOTE)
                ? Standing.LOST_DATA
                : Standing.UNCONFIRMED;
        rejoin = new Rejoin<>(machine.id, new Incarnation(cluster.time.nextSerial(), standing), cluster.quorum);
        if (machine.seal != null && !machine.disk.isNoOlderThan(machine.seal.disk())) {
            if (!cluster.has(Bug.PROOF_OF_AN_OLD_DISK_IS_DROPPED))
                machine.disk = machine.disk.boundBy(machine.seal.disk(), machine.seal.committed(), machine.id);
            machine.seal = null;
        } else if (machine.seal != null && machine.seal.committed().isAfter(Entry.endOf(machine.disk.log()))) {
            machine.disk = machine.disk.withFloor(machine.seal.committed());
        }
        rejoin.setCandidacy(new Candidacy(machine.logStatus, Set.of()));
        rejoin.recall(machine.disk.forgotten());
        raft = new StandInRaft(this, cluster);
        committed = machine.seal == null ? LogPoint.START : machine.seal.committed();
        if (machine.seal != null && machine.seal.outweighsMark()) rejoin.onLaggardsSealMatched(machine.seal.sealedAt());
        if (machine.seal != null) rejoin.onSealMatched(machine.seal.sealedAt());
        var env = new Environment(machine.id, cluster.electionTimeoutNanos, cluster.quorum, rejoin, raft, this, this);
        core = new VoterCore(env, new PeerPoller(this, rejoin, this::nanos));
        after(cluster.random.nextLong(1, TICK_NANOS), this::tick);
    }

    private void tick() {
        awakeNanos += TICK_NANOS;
        if (!machine.readsHang) hungRead = PendingReads.NONE;
        // It would only make the many runs without a slow link longer.
        if (links == null && cluster.machines.stream().anyMatch(each -> each.extraDelayNanos > 0))
            links = new LinkWatch(this, cluster);
        if (links != null) links.tick();
        core.tick();
        raft.tick();
        if (rejoin.hasForfeited()) {
            startAfresh();
            return;
        }
        if (!confirming && rejoin.isDueConfirmation(raft.durableIndex())) {
            confirming = true;
            after(cluster.syncNanos(), this::confirm);
        }
        after(TICK_NANOS, this::tick);
    }

    private void startAfresh() {
        cluster.note(machine.id + " starts afresh");
        if (rejoin.standing() == Standing.LOST_DATA) machine.disk = machine.disk.marked();
        machine.kill();
        machine.seal = null;
        machine.start();
    }

    private void confirm() {
        if (rejoin.hasForfeited()) return;
        cluster.checker.onConfirmed(machine, committedBeforeStart);
        machine.logStatus = Candidacy.Log.ADOPTED;
        rejoin.setCandidacy(Candidacy.ORDINARY);
        rejoin.raiseTo(Standing.CONFIRMED);
        store(machine.disk.whole());
    }

    /** Runs one step now, or after a pause, or never if this process has died. */
    void run(Runnable step) {
        if (equals(machine.frozen) || (paused && equals(machine.process))) whilePaused.add(step);
        else if (equals(machine.process)) step.run();
    }

    void after(long delayNanos, Runnable step) {
        cluster.time.after(delayNanos, () -> run(step));
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        whilePaused.forEach(step -> after(0, step));
        whilePaused.clear();
    }

    /** Runs {@code write} once the disk gets to it. A crash before then loses it. */
    void sync(Runnable write) {
        awaitingSync.add(write);
        if (awaitingSync.size() > 1) return;
        writeBeganNanos = awakeNanos;
        after(cluster.syncNanos() + machine.slowDiskNanos, this::finishSync);
    }

    private void finishSync() {
        if (machine.diskStalled || machine.diskFull) {
            after(TICK_NANOS, this::finishSync);
            return;
        }
        List<Runnable> writes = List.copyOf(awaitingSync);
        awaitingSync.clear();
        writes.forEach(Runnable::run);
    }

    void onHeardOfOwnBarrier(LogPoint barrier) {
        LogPoint point = machine.seal == null ? barrier : LogPoint.later(machine.seal.sealedAt(), barrier);
        if (rejoin.mayCount()) machine.seal = new Machine.Seal(machine.disk, point, committed);
        rejoin.raiseTo(Standing.CATCHING_UP, barrier);
    }

    /** A confirmed process renews its seal, and any other keeps up the one that it has. */
    void store(Disk next) {
        machine.disk = next;
        if (rejoin.hasForfeited()) machine.seal = null;
        else if (rejoin.standing() == Standing.CONFIRMED)
            machine.seal = new Machine.Seal(next, Entry.endOf(next.log()), committed);
        else if (machine.seal != null) machine.seal = new Machine.Seal(next, machine.seal.sealedAt(), committed);
    }

    void onCommitted(LogPoint entry) {
        committed = LogPoint.later(committed, entry);
        store(machine.disk);
    }

    boolean leads() {
        return raft.leadingTerm() != 0 && raft.leadingTerm() != core.resignedTerm();
    }

    /** A client's append. It is refused unless this node leads and is ready. */
    void sell() {
        if (!raft.isInOffice()
                || !raft.hasStarted(raft.term())
                || !machine.isConfirmed()
                || machine.cannotServe
                || machine.uncallable
                || machine.getsNoLargePackets
                || machine.diskFull) return;
        if (machine.readsHang) {
            hungRead = Math.min(hungRead, awakeNanos);
            return;
        }
        salesWait = machine.sequencerStuck;
        if (salesWait) return;
        salesSequenced++;
        raft.proposeSale();
    }

    /** A client's fresh read. */
    void read(Consumer<Completion> onEnd) {
        int owed = cluster.checker.committedCount();
        boolean[] answered = {false};
        core.readIndex(result -> {
            if (answered[0]) throw new AssertionError("a read was answered twice");
            answered[0] = true;
            if (result instanceof Completion.Succeeded(long index)) cluster.checker.onRead(machine.id, index, owed);
            onEnd.accept(result);
        });
    }

    /**
     * Stands for a plain vouch and the step into its history, after which a process answers for every earlier start of its
     * node. No history id fences anyone here, so more must hold than in a real cluster. A node that knows of a loss refuses.
     */
    void vouch() {
        LogPoint since = raft.lastEntry();
        for (Machine each : cluster.machines) {
            if (each.process != null
                    && each.process.rejoin.unsealedStarts().get(machine.id) instanceof UnsealedStart start)
                since = LogPoint.later(since, start.at());
        }
        if (rejoin.standing() != Standing.LOST_DATA) rejoin.raiseTo(Standing.VOUCHED, since);
    }

    @Override
    public long nanos() {
        return awakeNanos;
    }

    @Override
    public Health diskHealth() {
        if (pendingWriteNanos() > DISK_STALL_LIMIT_NANOS) return Health.STALLED;
        return machine.diskFull ? Health.IMPAIRED : Health.FIT;
    }

    @Override
    public long pendingWriteNanos() {
        return awaitingSync.isEmpty() ? 0 : awakeNanos - writeBeganNanos;
    }

    @Override
    public long oldestPendingRead() {
        return hungRead;
    }

    @Override
    public long sequencerCpuNanos() {
        return machine.starved ? nanos() / 10 : nanos();
    }

    @Override
    public boolean isSequencingHugeAppend() {
        return machine.sequencesHugeSale;
    }

    @Override
    public long appliedPosition() {
        return raft.appliedSales;
    }

    @Override
    public boolean canServeAppends() {
        return !machine.cannotServe;
    }

    @Override
    public boolean isCold() {
        return machine.isCold;
    }

    @Override
    public boolean hasAppendsWaiting() {
        return salesWait && machine.sequencerStuck;
    }

    @Override
    public long sequencingProgress() {
        return salesSequenced;
    }

    @Override
    public PeerStatus.Profile profile() {
        Map<String, LogPoint> starts = new TreeMap<>();
        rejoin.unsealedStarts().forEach((node, start) -> starts.put(node, start.at()));
        return new PeerStatus.Profile(
                null, Map.of(), startedMillis, cluster.quorum, new SealEvidence(false, starts, rejoin.forgotten()));
    }

    @Override
    public boolean hasVoted(String node) {
        return cluster.founders.contains(node)
                || raft.log.entries().stream()
                        .limit(raft.appliedIndex())
                        .anyMatch(entry -> entry.voters() instanceof Voters voters && voters.contains(node));
    }

    @Override
    public @Nullable String addedAt(String node) {
        for (Entry entry : raft.log.entries()) {
            if (entry.barrier() instanceof Barrier barrier
                    && barrier.addresses().containsKey(node))
                return barrier.addresses().get(node); // No machine moves.
        }
        return null;
    }

    /** Returns whether the spare is to take a voter's folder. */
    boolean onCalledBy(Spare spare) {
        if (paused) return false;
        sparesHeardNanos.keySet().removeIf(known -> known.id().equals(spare.id()));
        sparesHeardNanos.put(spare, awakeNanos);
        return core.isAdding(spare.id()) || raft.voters().contains(spare.id());
    }

    @Override
    public Diagnosis diagnosis() {
        return links == null ? Diagnosis.NONE : links.diagnosis;
    }

    @Override
    public List<Spare> spares() {
        sparesHeardNanos.values().removeIf(heard -> awakeNanos - heard > 4 * StandInSpare.TURN_NANOS);
        return List.copyOf(sparesHeardNanos.keySet());
    }

    @Override
    public MembershipNotes membershipNotes() {
        return raft.log.notes();
    }

    @Override
    public long replaceAfterNanos() {
        return cluster.replaceAfterNanos;
    }

    @Override
    public String zoneOf(String voter) {
        return cluster.machine(voter).zone;
    }

    @Override
    public boolean isLogDisputed() {
        return false;
    }

    @Override
    public void warn(String message) {
        cluster.note(message);
    }

    @Override
    public Collection<String> peers() {
        return cluster.others(machine).stream().map(other -> other.id).toList();
    }

    @Override
    public void send(Heartbeat heartbeat, Consumer<@Nullable HeartbeatResponse> onResponse) {
        cluster.heartbeats++;
        cluster.network.<HeartbeatResponse>call(
                this,
                heartbeat.addressee(),
                (peer, reply) -> reply.accept(peer.core.onHeartbeat(heartbeat)),
                onResponse);
    }

    @Override
    public void askStatus(String peer, Consumer<@Nullable PeerStatus> onStatus) {
        cluster.polls++;
        PeerStatus own = core.status();
        cluster.network.<PeerStatus>call(
                this,
                peer,
                (asked, reply) -> {
                    asked.core.onAskedForStatusBy(own);
                    reply.accept(asked.core.status());
                },
                onStatus);
    }

    @Override
    public void probe(String leader, Consumer<Boolean> onAnswered) {
        cluster.network.probe(this, cluster.machine(leader), false, onAnswered);
    }

    @Override
    public void echo(String peer, Consumer<Boolean> onAnswered) {
        cluster.network.probe(this, cluster.machine(peer), true, onAnswered);
    }

    @Override
    public String toString() {
        return "%s, %s, commit index %d".formatted(core.status(), raft.role(), raft.commitIndex());
    }
}
