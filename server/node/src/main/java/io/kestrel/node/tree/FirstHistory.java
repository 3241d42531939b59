package io.kestrel.node.tree;

import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.history.Descent;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.model.ClusterId;
import io.kestrel.model.Member;
import io.kestrel.node.config.TreeOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Which cluster an empty read replica may take for its own. A rehearsal has the name and the certificates of the real cluster, and
 * may run at one of the replica's addresses while the real one is down at the others.
 */
record FirstHistory(TreeOptions options, Map<String, String> named, PeerNetwork network, Duration askLimit) {
    /** Why the replica must not follow the node at this address, or null if it may. It may block. */
    @Nullable
    String objectionTo(String address, ClusterView its) {
        if (options.cluster() instanceof ClusterId meant)
            return isOf(meant, address, its.history()) ? null : address + " is not of the cluster " + meant;
        List<String> given = options.replicaOf();
        List<String> others =
                given.stream().filter(each -> !isAccountedFor(each, its)).toList();
        if (given.size() == 1 || others.isEmpty() || hasMostNamedVoters(its)) return null;
        return "the cluster at %s has no voter at %s, so another may be meant. If not, give --replica-of %s@%s"
                .formatted(address, String.join(", ", others), its.history(), String.join(",", given));
    }

    /** A spare may be given the founders by id, of whom some have been replaced since. Two clusters cannot both have most of them. */
    private boolean hasMostNamedVoters(ClusterView cluster) {
        long found = cluster.voters().stream()
                .filter(voter -> voter.peerAddress().equals(named.get(voter.id())))
                .count();
        return found > named.size() / 2;
    }

    private boolean isOf(ClusterId meant, String address, UUID history) {
        List<UUID> names = new ArrayList<>(List.of(history));
        if (!history.equals(meant.history()))
            new Descent(network, askLimit)
                    .askLineage(address, history, (Lineage shown) -> names.addAll(shown.replaced()));
        return names.contains(meant.history());
    }

    /** An empty replica, this one included, is of no cluster yet. */
    private boolean isAccountedFor(String address, ClusterView cluster) {
        UUID shown = network.historyAt(address);
        return cluster.history().equals(shown)
                || cluster.voters().stream().map(Member::peerAddress).anyMatch(address::equals)
                || address.equals(network.self().peerAddress())
                || (shown == null && network.memberAt(address) instanceof Member there && !there.voter());
    }
}
