package io.kestrel.node.tree;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.history.Descent;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.AgreedFormat;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.log.SegmentLog;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Vouch;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.heal.Incidents;
import io.kestrel.node.heal.Resync;
import io.kestrel.node.work.Unavailable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stands in for consensus on a node that does not vote. What it applies, and all that it knows, comes from its parent. */
public final class ReadReplica implements Consensus {
    /** Room for a few answers, so that writing one overlaps with fetching the next. */
    private static final long LEAST_TAIL_BYTES = 4 << 20;

    private record Running(ReplicaFetcher fetcher, ParentSearch search) {}

    private final NodeConfig config;
    private final SegmentLog log;
    private final PeerNetwork network;
    private final ReplicaFile file;
    private final AgreedFormat format;
    private final ReplicaLog tail;
    private final TreePosition treePosition;
    private final DivergenceResolver divergenceResolver;
    private final long bootIndex;
    private @Nullable Feeder feeder;
    private volatile @Nullable Running running;
    private volatile boolean closed;
    private volatile BooleanSupplier mayFetch = () -> true;

    public ReadReplica(NodeConfig config, SegmentLog log, PeerNetwork network, Incidents incidents, Resync resync) {
        this.config = config;
        this.log = log;
        this.network = network;
        file = ReplicaFile.inspect(config);
        if (file.history() instanceof UUID history) network.setHistory(history);
        format = new AgreedFormat(config.folder(), network);
        tail = new ReplicaLog(
                log, format, Math.max(LEAST_TAIL_BYTES, config.size().recentBytes()), config.onFatal());
        treePosition = new TreePosition(config.id(), tail);
        divergenceResolver = new DivergenceResolver(network, treePosition, incidents, resync);
        bootIndex = log.lastIndex();
        // Nobody was promised that this disk holds anything, so a loss needs no more than fetching it again.
        if (log.recovery().mayHaveLostAcknowledgedData()) log.forgetLoss();
    }

    TreePosition treePosition() {
        return treePosition;
    }

    void passOnThrough(Feeder below) {
        feeder = below;
    }

    /** The peer addresses that it was given, and those of the voters that it last knew. */
    public List<String> contacts() {
        return file.contacts();
    }

    /** Otherwise it takes neither entries nor files. */
    public void fetchOnlyWhile(BooleanSupplier condition) {
        mayFetch = condition;
    }

    /** Whether a parent that is up to date has this very log. */
    public boolean isFollowing() {
        return running instanceof Running parts
                && treePosition.parent() != null
                && treePosition.parentStalenessMillis() < FeedSource.STALE_MILLIS
                && parts.search.whySuperseded() == null
                && treePosition.disputedIndex() == TreePosition.UNDISPUTED;
    }

    /** Whether the folder shuts out the releases from before that format. */
    public boolean hasSavedFormat(int least) {
        return format.current() >= least && format.isSaved();
    }

    @Override
    public long bootIndex() {
        return bootIndex;
    }

    @Override
    public void start(CommitListener listener) {
        Feeder below = Objects.requireNonNull(feeder, "a read replica starts after its tree");
        var fetcher = new ReplicaFetcher(network, tail, treePosition, below, listener, mayFetch, config);
        var search = new ParentSearch(
                network,
                file,
                new FirstBatch(network, log),
                treePosition,
                below,
                divergenceResolver,
                listener::onHistoryChange,
                config.onFatal());
        Descent.serve(
                network,
                file::lineage,
                log,
                Thread.ofPlatform().name("kestrel-descent").daemon()::start);
        treePosition.onChange(() -> {
            fetcher.onPlaceChanged();
            search.onPlaceChanged();
        });
        running = new Running(fetcher, search);
        tail.start();
        fetcher.start();
        search.start();
    }

    @Override
    public boolean confirmed() {
        return !closed
                && running instanceof Running parts
                && parts.fetcher.hasCaughtUp()
                && (treePosition.parent() != null || network.whyIncompatible() == null)
                && parts.search.whySuperseded() == null
                && treePosition.disputedIndex() == TreePosition.UNDISPUTED;
    }

    @Override
    public long durableIndex() {
        return log.lastIndex();
    }

    @Override
    public void pauseFetching(Duration time) {
        if (running instanceof Running parts) parts.fetcher.slowDownFor(time);
    }

    @Override
    public NodeStatus.Role role() {
        return NodeStatus.Role.REPLICA;
    }

    @Override
    public long term() {
        return treePosition.above() instanceof ClusterView clusterView ? clusterView.term() : 0;
    }

    /** Null while this node is out of date, which sends clients elsewhere. */
    @Override
    public @Nullable Member leader() {
        return treePosition.above() instanceof ClusterView clusterView && !isStale() ? clusterView.leader() : null;
    }

    /** As its parent last told of it, even while this node is out of date. Null while it may not fetch. */
    public @Nullable Member leaderHeardOf() {
        return treePosition.above() instanceof ClusterView clusterView && mayFetch.getAsBoolean()
                ? clusterView.leader()
                : null;
    }

    @Override
    public @Nullable Member upstream() {
        return treePosition.parent();
    }

    @Override
    public List<Member> members() {
        return treePosition.above() instanceof ClusterView clusterView ? clusterView.voters() : List.of();
    }

    @Override
    public @Nullable UUID history() {
        return file.history();
    }

    @Override
    public @Nullable Lineage lineage() {
        return file.lineage();
    }

    @Override
    public @Nullable String waitingFor() {
        if (!(running instanceof Running parts)) return "it is recovering its log.";
        if (parts.search.whySuperseded() instanceof String superseded) return superseded;
        if (treePosition.disputedIndex() != TreePosition.UNDISPUTED)
            return "it needs a voter to say whether this node's log is the cluster's, since another node's differs.";
        if (!(treePosition.parent() instanceof Member parent)) {
            if (network.whyIncompatible() instanceof String why) return why;
            return "it has found no member to follow (%s). Check --replica-of and --cluster, and that the voters are running."
                    .formatted(parts.search.lastSetback());
        }
        if (!parts.fetcher.hasCaughtUp()) return "it is catching up with " + parent.id() + ". No action is needed.";
        return leader() == null ? "it hears of no leader from its parent, " + parent.id() + "." : null;
    }

    @Override
    public Map<String, Object> details() {
        return Map.of("bootIndex", bootIndex, "appliedIndex", tail.tip().index(), "durableIndex", durableIndex());
    }

    @Override
    public List<String> mendFiles() {
        return Stream.concat(file.mend().stream(), format.mend().stream()).toList();
    }

    @Override
    public void propose(long term, byte[] batch, Runnable onDropped) {
        throw new IllegalStateException("a read replica never leads");
    }

    @Override
    public int writableFormat() {
        return format.current();
    }

    @Override
    public CompletableFuture<Long> barrier(long term) {
        return CompletableFuture.failedFuture(Unavailable.noLeader());
    }

    @Override
    public CompletableFuture<Long> confirmLeadership() {
        return CompletableFuture.failedFuture(Unavailable.noLeader());
    }

    @Override
    public CompletableFuture<UUID> found() {
        return onlyOnVoters();
    }

    @Override
    public CompletableFuture<Void> addVoter(String id, String peerAddress) {
        return onlyOnVoters();
    }

    @Override
    public CompletableFuture<Void> replaceVoter(String replaced, String id, String peerAddress) {
        return onlyOnVoters();
    }

    @Override
    public CompletableFuture<Void> removeVoter(String id) {
        return onlyOnVoters();
    }

    @Override
    public CompletableFuture<Void> transferLeadership(@Nullable String id) {
        return onlyOnVoters();
    }

    @Override
    public CompletableFuture<Void> vouch(Vouch vouch) {
        return onlyOnVoters();
    }

    @Override
    public void close() {
        closed = true;
        if (running instanceof Running parts) {
            parts.search.close();
            parts.fetcher.close();
        }
        tail.close();
    }

    private boolean isStale() {
        return treePosition.stalenessMillis() >= FeedSource.STALE_MILLIS;
    }

    private <T> CompletableFuture<T> onlyOnVoters() {
        return CompletableFuture.failedFuture(
                InvalidRequestException.malformed("node", config.id() + " is a read replica; ask a voter"));
    }
}
