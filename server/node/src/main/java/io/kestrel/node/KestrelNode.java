package io.kestrel.node;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.Invitation;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.consensus.folder.ImportMark;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.io.HeapTooSmallException;
import io.kestrel.model.StartupException;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Administration;
import io.kestrel.node.api.EventStore;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.copy.IncomingIndex;
import io.kestrel.node.heal.Healing;
import io.kestrel.node.heal.Incidents;
import io.kestrel.node.oldlog.LogKeeper;
import io.kestrel.node.sample.CallSampler;
import io.kestrel.node.spare.SpareFolder;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.tree.ReplicaFile;
import io.kestrel.node.work.CarrierWatchdog;
import io.kestrel.node.work.Workers;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One running node. It holds the data folder, and runs an {@link NodeRuntime} on it. Raft cannot take back what it has
 * applied, and no call may span two histories. So when healing must set part of the log aside, or the history changes,
 * the node replaces its runtime with a fresh one.
 */
public final class KestrelNode implements AutoCloseable {
    /** Where a node's committed entries come from. */
    interface Ordering {
        Consensus open(ConsensusOptions options, SegmentLog log, PeerNetwork network, Consumer<Throwable> onFatal);
    }

    private final NodeConfig asGiven;

    /** Differs from that only while a spare has a voter's folder. */
    private volatile NodeConfig config;

    private final Ordering ordering;
    private final FolderLock lock;
    private final IncomingIndex incomingIndex;
    private final Incidents incidents = new Incidents();
    private final MemoryAccount memory = HeapLimits.newAccount();
    private final CallSampler sampler = new CallSampler();
    private final AtomicBoolean replacing = new AtomicBoolean();
    private volatile NodeRuntime runtime;
    private volatile @Nullable String whyItStoodDown;
    private boolean closed;

    /** @throws StartupException with a message that says what to do */
    public static KestrelNode start(NodeConfig config) {
        return start(config, Consensus::open);
    }

    static KestrelNode start(NodeConfig config, Ordering ordering) {
        CarrierWatchdog.start();
        return new KestrelNode(config, ordering);
    }

    private KestrelNode(NodeConfig given, Ordering ordering) {
        asGiven = given.withOnFatal(failure -> {
            if (HeapTooSmallException.behind(failure) instanceof HeapTooSmallException small) standDown(small);
            else given.onFatal().accept(failure);
        });
        config = SpareFolder.roleOf(asGiven);
        this.ordering = ordering;
        incomingIndex = new IncomingIndex(config);
        FormatFile.inspect(config.folder(), config.peer().versions().newestFormat());
        Consensus.checkFolder(config.folder(), config.peer().cluster(), config.id());
        ReplicaFile.inspect(config);
        if (config.tree().isReadReplica() && new ImportMark(config.folder()).exists()) {
            throw new StartupException(config.folder()
                    + " holds an import, which only voters can start from. Give a read replica an empty folder.");
        }
        LogKeeper.requireWholeLogOfAVoter(config);
        FolderLock.requireFree(config.folder());
        requireOwnHistory(config);
        lock = DiskFullRetry.awaitFor(config.folder(), () -> FolderLock.acquire(config.folder()));
        try {
            FolderSync.atStart(config);
            SpareFolder.undoUnfinishedJoining(config);
            DiskFullRetry.awaitFor(config.folder(), this::mendRestoreMark);
            synchronized (this) {
                runtime = assemble(new Restart.None());
            }
        } catch (RuntimeException failure) {
            NodeRuntime.closeAll(new ArrayDeque<>(List.of(lock)));
            throw failure;
        }
    }

    public EventStore store() {
        return new CurrentStore(() -> runtime.store(), () -> whyItStoodDown);
    }

    public Administration administration() {
        return new NodeAdministration(() -> runtime, config.folder());
    }

    LocalState state() {
        return runtime.state();
    }

    Healing healing() {
        return runtime.healing();
    }

    Workers workers() {
        return runtime.workers();
    }

    /** A polite stop: hands leadership over, refuses new calls, and answers every call in progress. */
    @Override
    public synchronized void close() {
        closed = true;
        runtime.consensus().retire();
        try {
            runtime.close();
        } catch (UncheckedIOException failure) {
            config.onFatal().accept(failure);
        } finally {
            NodeRuntime.closeAll(new ArrayDeque<>(List.of(incomingIndex, lock)));
        }
    }

    /** Before the lock is taken, since that writes to the folder. */
    private static void requireOwnHistory(NodeConfig config) {
        try (PeerNetwork network = PeerNetwork.open(config.peer().withReplicaRights(ReplicaCalls::include))) {
            if (config.tree().isReadReplica()) ReplicaFile.inspect(config).checkHistory(network);
            else Consensus.checkFolder(config.consensus(), network);
        }
    }

    private RestoreMark mendRestoreMark() {
        var mark = new RestoreMark(config.folder());
        mark.mend(DataFolder.inspect(config.folder(), config.peer().cluster(), config.id())
                        .history()
                != null);
        return mark;
    }

    private NodeRuntime assemble(Restart cause) {
        return DiskFullRetry.awaitFor(
                config.folder(),
                () -> NodeRuntime.start(
                        config, ordering, memory, sampler, incidents, incomingIndex, this::restart, cause));
    }

    /** If it ended, it would only be started again with the same heap. So it leaves its cluster, and goes on saying why. */
    private void standDown(HeapTooSmallException reason) {
        whyItStoodDown = "it needs a larger heap. " + reason.getMessage();
        Thread.ofPlatform().name("kestrel-stand-down").start(this::closeRuntime);
    }

    private synchronized void closeRuntime() {
        // It is null if the start has failed meanwhile.
        if (runtime != null) runtime.close();
    }

    /** A cause that comes while another is being dealt with is dropped. The fresh runtime finds it again. */
    private void restart(Restart cause) {
        if (!replacing.compareAndSet(false, true)) return;
        Thread.ofPlatform().name("kestrel-restart").start(() -> reassemble(cause));
    }

    private synchronized void reassemble(Restart cause) {
        if (closed || whyItStoodDown != null) return;
        try {
            runtime.close();
            replacing.set(false);
            // The log may never reach it now.
            if (!(cause instanceof Restart.SegmentsCopied)) incomingIndex.drop();
            if (cause instanceof Restart.SetAside) incidents.suffixSetAside();
            if (cause instanceof Restart.Invited(Invitation invitation))
                config = DiskFullRetry.awaitFor(config.folder(), () -> SpareFolder.join(config, invitation));
            if (cause instanceof Restart.Unneeded)
                config = DiskFullRetry.awaitFor(config.folder(), () -> SpareFolder.leave(asGiven, runtime.consensus()));
            runtime = assemble(cause.after(runtime.consensus()));
        } catch (RuntimeException failure) {
            config.onFatal().accept(failure);
        }
    }
}
