package io.kestrel.lab.cli.simulation;

import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.clock.LogClock;
import io.kestrel.node.commit.Appends;
import io.kestrel.node.delay.DelayHost;
import io.kestrel.node.delay.ElapsedWatch;
import io.kestrel.node.delay.previous.OutageWatch;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.state.Indexer;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.state.Readiness;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.Workers;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The real path of an append, wired as a node wires it, between models of the log, the indexer and the network. */
final class Node implements CommitListener, LogClock {

    final Machine machine;
    final SeededProcess process;
    final Network.Port port;
    final ModelConsensus consensus;
    final ModelIndexer indexer;
    final MemoryAccount memory;
    final LocalState state;
    final Appends appends;

    private final World world;
    private final DelayHost delays;

    Node(World world, Network network, ModelLog log, Machine machine) {
        this.world = world;
        this.machine = machine;
        process = new SeededProcess(world, machine.toString());
        port = network.new Port(machine, process);
        consensus = new ModelConsensus(world, log, machine, process);
        memory = new MemoryAccount(world.plan.accountBytes(), 16 << 20);

        Workers workers = Workers.start(process, 8, new Failures(process::fail), process::fail);
        var applied = new AppliedLog(world.disk, ChainHead.EMPTY, consensus::durableIndex, 1L << 40);
        var indexed = new IndexedLog(workers.deadlines(), workers.answers());
        var readiness =
                new Readiness(consensus::confirmed, () -> true, () -> null, consensus::entriesBehind, applied, indexed);
        indexer = new ModelIndexer(world, machine, process, applied, indexed);
        var neverStarted = new Indexer(
                Path.of("unused"),
                IndexOptions.SMALL,
                ChainHead.EMPTY,
                applied,
                indexed,
                () -> true,
                () -> 0,
                workers.failures(),
                process::fail);
        state = new LocalState(world.disk, applied, neverStarted, indexed, readiness, indexer);

        var noOutages = new OutageWatch(() -> 0, () -> 0);
        noOutages.onMajorityHeard(0);
        delays = new DelayHost(
                new ElapsedWatch(process::nanoTime),
                () -> Math.max(world.time.wallMillis(), applied.head().timestampMillis()),
                consensus::writableFormat,
                noOutages);
        var readIndex = new ReadIndex(machine.member.id(), consensus, port, () -> true, applied, workers.deadlines());
        appends = new Appends(
                world.plan.tuning(), this, consensus, port, state, readIndex, workers, memory, indexer::isDisputed);
        consensus.start(this);
    }

    @Override
    public void onApply(long index, long term, byte @Nullable [] batch) {
        if (batch == null) return;
        state.applied().terms().aboutToApply(term);
        if (state.applied().apply(index, appends.batchOf(batch))) indexer.onApplied();
        else world.count("log: a batch did not chain");
        world.tell(() -> "  " + machine + " has applied entry " + index + ", through position "
                + state.applied().head().position() + ", stamped at "
                + state.applied().head().timestampMillis() % 1_000_000 + " ms");
        appends.onBatch(state.applied().head());
    }

    @Override
    public void onLeaderStart(long term) {
        world.tell(() -> machine + " starts to lead term " + term);
        appends.onLeaderStart(term);
    }

    @Override
    public void onLeaderStop() {
        world.tell(() -> machine + " stops leading");
        appends.onLeaderStop();
    }

    @Override
    public boolean canServeAppends() {
        return state.readiness().couldLead() && !appends.shouldLetAnotherLead();
    }

    @Override
    public void onHistoryChange(HistoryChange change) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long millis() {
        process.mayBePreempted();
        return world.time.wallMillis();
    }

    @Override
    public boolean hasBeenCompared() {
        return true;
    }

    @Override
    public DelayHost forDelays() {
        return delays;
    }
}
