package io.kestrel.node.tree;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.state.LocalState;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A node's part in the tree of read replicas, whether it is a voter at a root or a replica further down. */
public final class ReplicaTree implements AutoCloseable {
    private static final int MOST_KNOWN_BY_A_VOTER = 1024;

    private final PeerNetwork network;
    private final Member self;
    private final FeedSource source;
    private final Feeder feeder;
    private final FleetPeak peak = new FleetPeak();
    private final KnownReplicas known;

    /** Null on a read replica. */
    private final @Nullable FleetPeakFile peakFile;

    /**
     * @param agreed whether neither healing nor the archive has anything against this node's log
     * @param isBehindArchive whether the archive has proved to this voter that the cluster has lost entries
     */
    public ReplicaTree(
            NodeConfig config,
            PeerNetwork network,
            LocalState state,
            Consensus consensus,
            ReadIndex readIndex,
            BooleanSupplier agreed,
            BooleanSupplier isBehindArchive) {
        this.network = network;
        self = network.self();
        source = consensus instanceof ReadReplica replica
                ? replica.treePosition()
                : new VoterFeedSource(network, state.log(), consensus, readIndex::get);
        feeder = new Feeder(
                self,
                config.tree(),
                source,
                consensus,
                () -> consensus.confirmed() && agreed.getAsBoolean(),
                state.readiness()::isReady,
                Runtime.getRuntime().maxMemory() / 16,
                config.onFatal());
        known = new KnownReplicas(self.voter() ? MOST_KNOWN_BY_A_VOTER : 2 * SubtreeSummary.SAMPLE_SIZE);
        peakFile = source instanceof VoterFeedSource root ? new FleetPeakFile(config, root.peak, known) : null;
        if (peakFile != null) peakFile.start();
        if (consensus instanceof ReadReplica replica) replica.passOnThrough(feeder);
        if (source instanceof VoterFeedSource root) root.serveSummary(feeder::subtree);
        if (self.voter()) new FirstBatch(network, state.log()).serve(() -> consensus.leader() != null);
        network.serve(
                PeerServices.IS_BEHIND_ARCHIVE,
                _ -> CompletableFuture.completedFuture(new byte[] {(byte) (isBehindArchive.getAsBoolean() ? 1 : 0)}));
        feeder.start();
        network.serve(PeerServices.FEED, request -> feeder.answer(FeedRequest.decode(request)));
    }

    public void onApplied(long index) {
        // A read replica's follower speaks up itself, once for a whole delivery.
        if (self.voter()) feeder.onApplied(index);
    }

    /** A few read replicas that are ready, drawn anew from time to time so that clients spread over all of them. */
    public List<Member> someReplicas() {
        return source.fleet(feeder.subtree()).sample().stream()
                .sorted(Comparator.comparing(Member::id))
                .toList();
    }

    public Map<String, Object> details() {
        Map<String, Object> details = new LinkedHashMap<>();
        SubtreeSummary fleet = source.fleet(feeder.subtree());
        known.note(fleet, System.nanoTime());
        long mostAtOnce = source instanceof VoterFeedSource root
                ? root.mostReplicasLately(feeder.subtree())
                : peak.note(fleet.replicas(), System.nanoTime());
        details.put("replicas", fleet.replicas());
        details.put("replicasLately", Math.max(mostAtOnce, known.size()));
        details.put(
                "absentReplicas",
                known.absent().stream()
                        .map(one -> Map.of("id", one.id(), "grpc", one.grpcAddress(), "peer", one.peerAddress()))
                        .toList());
        if (peakFile != null) peakFile.onCounted();
        details.put("depth", source.depth());
        if (!self.zone().isEmpty()) details.put("zone", self.zone());
        details.put("peerBytesSent", network.sentBytes());
        if (source instanceof TreePosition treePosition) {
            if (treePosition.parent() instanceof Member parent) details.put("parent", parent.id());
            details.put("lagEvents", treePosition.lagEvents());
            details.put("stalenessMillis", treePosition.stalenessMillis());
            details.put("moves", treePosition.moves());
        }
        Map<String, String> children = new TreeMap<>();
        feeder.children().forEach(child -> children.put(child.id(), child.grpcAddress()));
        details.put("children", children);
        details.put("knownAddresses", feeder.knownAddresses());
        return details;
    }

    @Override
    public void close() {
        feeder.close();
        if (peakFile != null) peakFile.close();
    }
}
