package io.kestrel.node;

import io.kestrel.archive.ArchiveEnd;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.consensus.CatchUpPromise;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.ArchiveGate;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.archive.ArchiveVerdict;
import io.kestrel.node.archive.Archiver;
import io.kestrel.node.archive.LossGuard;
import io.kestrel.node.archive.ReplacedArchive;
import io.kestrel.node.clock.ClusterClock;
import io.kestrel.node.commit.Appends;
import io.kestrel.node.config.ArchiveOptions;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.consumer.ConsumerMonitor;
import io.kestrel.node.consumer.Dealer;
import io.kestrel.node.consumer.NodeConsumers;
import io.kestrel.node.copy.FileCatchUp;
import io.kestrel.node.copy.FileService;
import io.kestrel.node.copy.IncomingIndex;
import io.kestrel.node.copy.VerifiedSegments;
import io.kestrel.node.disk.DiskUpkeep;
import io.kestrel.node.heal.Healing;
import io.kestrel.node.heal.Incidents;
import io.kestrel.node.heal.OwnerlessLog;
import io.kestrel.node.heal.Resync;
import io.kestrel.node.oldlog.LogKeeper;
import io.kestrel.node.oldlog.OldLogService;
import io.kestrel.node.previous.FormatGate;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.read.Reads;
import io.kestrel.node.read.Subscriptions;
import io.kestrel.node.salvage.CutSuffixes;
import io.kestrel.node.sample.CallSampler;
import io.kestrel.node.spare.SpareDuty;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.state.Indexer;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.state.Readiness;
import io.kestrel.node.tree.ReadReplica;
import io.kestrel.node.tree.ReplicaFile;
import io.kestrel.node.tree.ReplicaTree;
import io.kestrel.node.watch.CallCounters;
import io.kestrel.node.watch.ClockSkewMonitor;
import io.kestrel.node.watch.ColdIndexWatch;
import io.kestrel.node.watch.ServingWatch;
import io.kestrel.node.watch.StatusCollector;
import io.kestrel.node.watch.TopCollector;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Workers;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copy of the store at work. It puts the parts together, and takes them apart again in the opposite order. */
final class NodeRuntime implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRuntime.class);

    private final Deque<AutoCloseable> parts;
    private final PeerNetwork network;
    private final Consensus consensus;
    private final Healing healing;
    private final Workers workers;
    private final LocalState state;
    private final NodeStore store;
    private final StatusCollector survey;
    private final TopCollector top;

    /** @param restart asks for this runtime to be replaced, and does not block */
    static NodeRuntime start(
            NodeConfig config,
            KestrelNode.Ordering ordering,
            MemoryAccount memory,
            CallSampler sampler,
            Incidents incidents,
            IncomingIndex incomingIndex,
            Consumer<Restart> restart,
            Restart cause) {
        Deque<AutoCloseable> parts = new ArrayDeque<>();
        try {
            return new NodeRuntime(config, ordering, memory, sampler, incidents, incomingIndex, restart, cause, parts);
        } catch (RuntimeException failure) {
            closeAll(parts);
            throw failure;
        }
    }

    private NodeRuntime(
            NodeConfig config,
            KestrelNode.Ordering ordering,
            MemoryAccount memory,
            CallSampler sampler,
            Incidents incidents,
            IncomingIndex incomingIndex,
            Consumer<Restart> restart,
            Restart cause,
            Deque<AutoCloseable> parts) {
        this.parts = parts;
        NodeSize size = config.size();

        VerifiedSegments installed = cause instanceof Restart.SegmentsCopied copied
                        && copied.segments().install(config, incidents)
                ? copied.segments()
                : null;
        network = own(PeerNetwork.open(config.peer().withReplicaRights(ReplicaCalls::include)));
        boolean follows = config.tree().isReadReplica();
        SegmentLog log = own(SegmentLog.open(config.folder().resolve("log"), size.log()));
        log.backgroundFailure().thenAccept(config.onFatal());
        if (installed != null) installed.complete(config, log);
        if (cause instanceof Restart.None && !follows) OwnerlessLog.requireToFitIndex(config, log);
        CutSuffixes cuts = own(new CutSuffixes(config.folder(), log, config.onFatal()));
        if (cause instanceof Restart.SetAside suffix) setAside(config, log, cuts, suffix);
        if (cause instanceof Restart.SkipTo skip) LogKeeper.skip(config, log, skip.start());
        boolean trusted =
                cause instanceof Restart.NewHistory(HistoryChange change) && enter(change, config, log, cuts, network);
        Resync resync = resyncBy(restart);
        ArchiveOptions archiving = config.archive();
        ObjectStore archive =
                archiving == null ? null : own(archiving.location().open());
        // Before any peer is answered.
        var verdict = new ArchiveVerdict(
                config,
                DataFolder.inspect(config.folder(), config.peer().cluster(), config.id())
                        .history(),
                cause instanceof Restart.NewHistory(HistoryChange entered) && entered.trusted());
        healing = own(
                new Healing(config, log, network, archive, verdict::lostEnd, verdict::provesALoss, incidents, resync));
        consensus = own(healing.onceReadable(() -> follows
                ? new ReadReplica(config, log, network, incidents, resync)
                : ordering.open(config.consensus(), log, network, config.onFatal())));
        if (verdict.lostEnd() != null) consensus.withdrawWithItsFloor();
        else if (verdict.provesALoss()) consensus.withdraw();
        if (trusted) consensus.countFromBase();
        if (cause instanceof Restart.SegmentsCopied copied && copied.promise() instanceof CatchUpPromise promise)
            consensus.resume(promise);
        ChainHead bootHead = healing.onceReadable(() -> log.chainAt(consensus.bootIndex()));

        workers = own(Workers.start(
                NodeEnvironment.SYSTEM, size.workerThreads(), new Failures(this::onDamage), config.onFatal()));
        AppliedLog applied = new AppliedLog(log, bootHead, consensus::durableIndex, size.recentBytes());
        IndexedLog indexed = new IndexedLog(workers.deadlines(), workers.answers());
        Indexer indexer = own(new Indexer(
                config.folder().resolve("index"),
                size.index(),
                size.log().origin(),
                applied,
                indexed,
                consensus::confirmed,
                () -> Indexer.flushPhase(config.id(), consensus.members()),
                workers.failures(),
                config.onFatal()));
        LogKeeper keeper = consensus instanceof ReadReplica replica && LogKeeper.isNeeded(config, log)
                ? own(new LogKeeper(
                        config,
                        log,
                        replica,
                        network,
                        archive,
                        indexer::reached,
                        cause instanceof Restart.SkipTo,
                        start -> restart.accept(new Restart.SkipTo(start))))
                : null;
        BooleanSupplier isUndisputed =
                () -> healing.isAgreed() && verdict.allowsServing() && (keeper == null || keeper.allowsServing());
        Readiness readiness = new Readiness(
                consensus::confirmed,
                isUndisputed,
                new FormatGate(consensus, network)::waitingFor,
                consensus::entriesBehind,
                applied,
                indexed);
        state = new LocalState(log, applied, indexer, indexed, readiness);

        ReadIndex readIndex =
                new ReadIndex(config.id(), consensus, network, verdict::allowsServing, applied, workers.deadlines());
        ClusterClock clock = own(new ClusterClock(
                config.clock(), config.delayNanos(), config.folder(), applied, consensus, network, config.onFatal()));
        Appends appends = own(new Appends(
                size.commit(), clock, consensus, network, state, readIndex, workers, memory, healing::isIndexDisputed));
        Reads reads = new Reads(readiness, applied, indexed, readIndex, workers);
        Subscriptions subscriptions = own(new Subscriptions(
                readiness,
                applied,
                indexed,
                workers.reads(),
                workers.failures(),
                size.subscriptionPace(),
                config.onFatal()));
        ReplicaTree tree = own(new ReplicaTree(
                config, network, state, consensus, readIndex, isUndisputed, () -> verdict.lostEnd() != null));
        own(new OldLogService(log, consensus, readiness::hasSoundLog, network));
        CallCounters traffic = new CallCounters();
        BooleanSupplier beingCopied = follows
                ? () -> false
                : own(new FileService(
                        config.folder(), state, consensus, network, traffic.usualWaits(), config.onFatal()))
                        ::isGivingSegments;
        DiskUpkeep disk = own(new DiskUpkeep(config, state, consensus, beingCopied));
        Runnable onNewVerdict = () -> restart.accept(new Restart.NewVerdict());
        LossGuard guard = follows
                ? null
                : own(new LossGuard(
                        config,
                        verdict,
                        log,
                        consensus,
                        network,
                        readIndex,
                        healing::isAgreed,
                        healing::survey,
                        onNewVerdict));
        Archiver archiver = archiving == null || archive == null || guard == null
                ? null
                : own(new Archiver(config, archiving, archive, state, consensus, guard));
        FileCatchUp fileCatchUp = own(new FileCatchUp(
                config,
                state,
                consensus,
                network,
                readIndex,
                archive,
                incidents,
                incomingIndex,
                segments -> restart.accept(new Restart.SegmentsCopied(segments, null))));
        ServingWatch serving = own(new ServingWatch(state, consensus, readIndex, config.onFatal()));
        if (!follows) own(new ColdIndexWatch(state, consensus, network, config.onFatal()));
        SpareDuty spare = config.tree().spare()
                ? own(new SpareDuty(
                        config,
                        network,
                        consensus,
                        state,
                        healing::isBackedByAMajority,
                        invitation -> restart.accept(new Restart.Invited(invitation)),
                        () -> restart.accept(new Restart.Unneeded())))
                : null;
        var clockSkew = new ClockSkewMonitor(config.clock(), bootHead.timestampMillis());
        var dealing = new Dealer.Host(consensus, state, workers);
        ConsumerMonitor consumers = own(new ConsumerMonitor(state, config.clock()::millis, workers));
        store = new NodeStore(
                appends,
                reads,
                subscriptions,
                new NodeConsumers(dealing, network, () -> appends.dealer(dealing), reads, consumers),
                consensus,
                new StatusReport(
                        config.id(),
                        config.peer().sockets(),
                        consensus,
                        tree,
                        healing,
                        state,
                        appends,
                        subscriptions,
                        consumers,
                        traffic,
                        CatchUpGauge.of(state, readIndex),
                        fileCatchUp,
                        archiver == null ? null : archiver.health(),
                        verdict,
                        guard,
                        cuts,
                        disk,
                        keeper,
                        spare,
                        serving,
                        clock,
                        clockSkew),
                traffic,
                memory,
                sampler);
        top = new TopCollector(network, sampler, store::status);
        survey = new StatusCollector(network, store::status);

        indexer.start();
        if (guard != null)
            consensus.beginHistoriesOnlyIf(
                    () -> !guard.awaitsTheEnd() && healing.keepsItsLog(guard.lackedEnd()),
                    () -> (verdict.lostEnd() instanceof ArchiveEnd lost ? lost : guard.lackedEnd())
                                    instanceof ArchiveEnd end
                            ? end.lastListed().chain()
                            : null);
        BooleanSupplier mayStand = () -> !healing.isDisputed() && (guard == null || guard.mayStand());
        ArchiveGate gate = guard == null ? ArchiveGate.OPEN : guard.gate();
        consensus.start(new Applier(state, appends, tree, mayStand, gate, cuts, clockSkew, restart));
        cuts.watch(readiness::hasSoundLog);
        if (!follows) clock.start();
        healing.watch(consensus, indexer, verdict::lastListed, () -> guard != null && guard.mayYetGiveAVerdict());
        fileCatchUp.start();
        if (guard != null) guard.start();
        if (!follows) own(new ReplacedArchive(config, consensus)).start();
        if (archiver != null) archiver.start();
        disk.start();
        if (keeper != null) keeper.start();
        if (spare != null) spare.start();
        serving.start();
    }

    NodeStore store() {
        return store;
    }

    TopCollector top() {
        return top;
    }

    StatusCollector survey() {
        return survey;
    }

    Consensus consensus() {
        return consensus;
    }

    Healing healing() {
        return healing;
    }

    LocalState state() {
        return state;
    }

    PeerNetwork network() {
        return network;
    }

    Workers workers() {
        return workers;
    }

    /** A polite stop: refuses new calls, hands leadership over, and answers every call in progress. */
    @Override
    public synchronized void close() {
        state.readiness().stop();
        if (parts.remove(consensus)) parts.addFirst(consensus);
        closeAll(parts);
    }

    /** Returns whether the voter is to count from the base. */
    private static boolean enter(
            HistoryChange change, NodeConfig config, SegmentLog log, CutSuffixes cuts, PeerNetwork network) {
        if (config.tree().isReadReplica()) {
            ReplicaFile.inspect(config).enter(change, log);
            return false;
        }
        if (change.cutAfter() < log.lastIndex()) cuts.keepBeyondFork(change.cutAfter(), change.crossesALoss());
        return Consensus.changeHistory(change, config.consensus(), log, network);
    }

    private static void setAside(NodeConfig config, SegmentLog log, CutSuffixes cuts, Restart.SetAside suffix) {
        // Or it would prove the disk old, and bind the node to the very entries that are given up.
        Runnable removeSeals = () -> config.consensus().seals().removeSealsOf(config.folder());
        cuts.moveAfter(Math.max(suffix.afterIndex(), log.start().index()), suffix.committedIndex(), removeSeals);
        removeSeals.run();
        boolean lostBefore = log.recovery().mayHaveLostAcknowledgedData();
        log.setAsideAfter(suffix.afterIndex());
        if (!suffix.mayLoseCommits() && !lostBefore) log.forgetLoss();
    }

    private static Resync resyncBy(Consumer<Restart> restart) {
        return new Resync() {
            @Override
            public void refetchAfter(long index) {
                restart.accept(new Restart.SetAside(index, true, 0));
            }

            @Override
            public void discardAfter(long index) {
                restart.accept(new Restart.SetAside(index, false, 0));
            }
        };
    }

    private void onDamage(RuntimeException damage) {
        if (damage instanceof DamagedIndexException) state.indexer().rebuild(String.valueOf(damage.getMessage()));
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.addFirst(part);
        return part;
    }

    /** @throws UncheckedIOException once all are closed, if a write or sync failed meanwhile */
    static void closeAll(Deque<AutoCloseable> parts) {
        UncheckedIOException fatal = null;
        while (parts.pollFirst() instanceof AutoCloseable part) {
            try {
                part.close();
            } catch (Exception failure) {
                if (fatal == null && failure instanceof UncheckedIOException io && Disk.hasFailed(io)) fatal = io;
                LOG.warn(
                        "{} did not stop cleanly. Nothing acknowledged is lost.",
                        part.getClass().getSimpleName(),
                        failure);
            }
        }
        if (fatal != null) throw fatal;
    }
}
