package io.kestrel.node;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.SegmentLog;
import io.kestrel.node.api.Administration;
import io.kestrel.node.api.EventStore;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.heal.Incidents;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.tree.ReplicaFile;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * One running node. It holds the data folder, and runs an {@link NodeRuntime} on it. Raft cannot take back what it has
 * applied, so when healing must set part of the log aside, the node replaces its assembly with a fresh one.
 */
public final class KestrelNode implements AutoCloseable {
    /** Where a node's committed entries come from. */
    interface Ordering {
        Consensus open(ConsensusOptions options, SegmentLog log, PeerNetwork network, Consumer<Throwable> onFatal);
    }

    private final NodeConfig config;
    private final Ordering ordering;
    private final FolderLock lock;
    private final Incidents incidents = new Incidents();
    private final AtomicBoolean replacing = new AtomicBoolean();
    private volatile NodeRuntime assembly;
    private boolean closed;

    /** @throws StartupException with a message that says what to do */
    public static KestrelNode start(NodeConfig config) {
        return start(config, Consensus::open);
    }

    static KestrelNode start(NodeConfig config, Ordering ordering) {
        return new KestrelNode(config, ordering);
    }

    private KestrelNode(NodeConfig config, Ordering ordering) {
        this.config = config;
        this.ordering = ordering;
        FormatFile.inspect(config.folder(), config.peer().versions().newestFormat());
        Consensus.checkFolder(config.folder(), config.peer().cluster(), config.id());
        ReplicaFile.inspect(config);
        lock = DiskFullRetry.awaitFor(config.folder(), () -> FolderLock.acquire(config.folder()));
        try {
            synchronized (this) {
                assembly = assemble(Long.MAX_VALUE);
            }
        } catch (RuntimeException failure) {
            NodeRuntime.closeAll(new ArrayDeque<>(List.of(lock)));
            throw failure;
        }
    }

    public EventStore store() {
        return new CurrentStore(() -> assembly.store());
    }

    public Administration administration() {
        return new NodeAdministration(() -> assembly, config.folder());
    }

    LocalState state() {
        return assembly.state();
    }

    /** A polite stop: hands leadership over, refuses new calls, and answers every call in progress. */
    @Override
    public synchronized void close() {
        closed = true;
        assembly.consensus().retire();
        assembly.close();
        NodeRuntime.closeAll(new ArrayDeque<>(List.of(lock)));
    }

    private NodeRuntime assemble(long keepThroughIndex) {
        return DiskFullRetry.awaitFor(
                config.folder(),
                () -> NodeRuntime.start(config, ordering, incidents, this::refetchAfter, keepThroughIndex));
    }

    private void refetchAfter(long index) {
        if (!replacing.compareAndSet(false, true)) return;
        Thread.ofPlatform().name("kestrel-refetch").start(() -> reassemble(index));
    }

    private synchronized void reassemble(long keepThroughIndex) {
        if (closed) return;
        try {
            assembly.close();
            replacing.set(false);
            incidents.suffixSetAside();
            assembly = assemble(keepThroughIndex);
        } catch (RuntimeException failure) {
            config.onFatal().accept(failure);
        }
    }
}
