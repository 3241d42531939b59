package io.kestrel.node;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.index.DamagedIndexException;
import io.kestrel.log.SegmentLog;
import io.kestrel.node.commit.Appends;
import io.kestrel.node.read.FreshHeads;
import io.kestrel.node.read.Reads;
import io.kestrel.node.read.Subscriptions;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.state.Indexer;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.state.Readiness;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.Workers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node. It puts the parts together, and takes them apart again in the opposite order. */
public final class KestrelNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KestrelNode.class);

    /** Where a node's committed entries come from. */
    interface Ordering {
        Consensus open(ConsensusOptions options, SegmentLog log, PeerNetwork network, Consumer<Throwable> onFatal);
    }

    private final Deque<AutoCloseable> parts;
    private final Consensus consensus;
    private final LocalState state;
    private final EventStore store;

    /** @throws StartupException with a message that says what to do */
    public static KestrelNode start(NodeConfig config) {
        return start(config, Consensus::open);
    }

    static KestrelNode start(NodeConfig config, Ordering ordering) {
        Deque<AutoCloseable> parts = new ArrayDeque<>();
        try {
            return new KestrelNode(config, ordering, parts);
        } catch (RuntimeException failure) {
            closeAll(parts);
            throw failure;
        }
    }

    private KestrelNode(NodeConfig config, Ordering ordering, Deque<AutoCloseable> parts) {
        this.parts = parts;
        NodeSize size = config.size();
        Consensus.checkFolder(config.folder(), config.peer().cluster(), config.id());
        own(FolderLock.acquire(config.folder()));
        PeerNetwork network = own(PeerNetwork.open(config.peer()));
        SegmentLog log = own(SegmentLog.open(config.folder().resolve("log"), size.log()));
        consensus = own(ordering.open(config.consensus(), log, network, config.onFatal()));

        Workers workers = own(Workers.start(
                size.workerThreads(), size.mostQueuedCalls(), new Failures(this::onDamage), config.onFatal()));
        AppliedLog applied =
                new AppliedLog(log, log.chainAt(consensus.bootIndex()), consensus::durableIndex, size.recentBytes());
        IndexedLog indexed = new IndexedLog(workers.deadlines());
        Indexer indexer = own(new Indexer(
                config.folder().resolve("index"),
                size.index(),
                size.log().origin(),
                applied,
                indexed,
                workers.failures(),
                config.onFatal()));
        Readiness readiness = new Readiness(consensus::confirmed, applied, indexed);
        state = new LocalState(log, applied, indexer, indexed, readiness);

        FreshHeads freshHeads = new FreshHeads(config.id(), consensus, network, applied, workers.deadlines());
        Appends appends =
                own(new Appends(size.commit(), config.clock(), consensus, network, state, freshHeads, workers));
        Reads reads = new Reads(readiness, applied, indexed, freshHeads, workers.reads(), workers.failures());
        Subscriptions subscriptions = own(new Subscriptions(
                readiness, applied, indexed, workers.failures(), size.subscriptionPace(), config.onFatal()));
        store = new NodeStore(
                appends,
                reads,
                subscriptions,
                consensus,
                new StatusReport(config.id(), consensus, state, appends, subscriptions));

        indexer.start();
        consensus.start(new Applier(state, appends));
    }

    public EventStore store() {
        return store;
    }

    public Administration administration() {
        return new NodeAdministration(consensus);
    }

    LocalState state() {
        return state;
    }

    /** A polite stop: refuses new calls, hands leadership over, and answers every call in progress. */
    @Override
    public synchronized void close() {
        state.readiness().stop();
        if (parts.remove(consensus)) parts.addFirst(consensus);
        closeAll(parts);
    }

    private void onDamage(RuntimeException damage) {
        if (damage instanceof DamagedIndexException) state.indexer().rebuild(String.valueOf(damage.getMessage()));
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.addFirst(part);
        return part;
    }

    private static void closeAll(Deque<AutoCloseable> parts) {
        while (parts.pollFirst() instanceof AutoCloseable part) {
            try {
                part.close();
            } catch (Exception failure) {
                LOG.warn(
                        "{} did not stop cleanly. Nothing acknowledged is lost.",
                        part.getClass().getSimpleName(),
                        failure);
            }
        }
    }
}
