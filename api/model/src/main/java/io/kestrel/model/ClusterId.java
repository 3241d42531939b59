package io.kestrel.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Names a cluster by a history that it has or had. The name lasts through a vouch, an accepted loss and a restore whose
 * parent was declared dead. A rehearsal is another cluster.
 */
public record ClusterId(UUID history) {
    /** The cluster's first history, which is the same for all of its nodes. Empty for a node that has none yet. */
    public static Optional<ClusterId> of(NodeStatus node) {
        UUID first = node.history();
        for (Ancestor ancestor : node.ancestors()) {
            if (ancestor.sameCluster()) first = ancestor.history();
        }
        return Optional.ofNullable(first).map(ClusterId::new);
    }

    /** A node of an earlier release lists no ancestors, so another that has or had its history speaks for it. */
    private static Optional<ClusterId> of(NodeStatus node, Collection<NodeStatus> all) {
        UUID history = node.history();
        if (history == null) return Optional.empty();
        return all.stream()
                .filter(new ClusterId(history)::includes)
                .max(Comparator.comparingInt(other -> other.ancestors().size()))
                .flatMap(ClusterId::of);
    }

    /**
     * The one cluster that these nodes are of, if any of them has a history.
     *
     * @param nodes by {@link HostAddress}
     * @throws InvalidRequestException if they are of several
     */
    public static Optional<ClusterId> ofAll(Map<String, NodeStatus> nodes) {
        Map<ClusterId, List<HostAddress>> addresses = new LinkedHashMap<>();
        nodes.forEach((address, node) -> {
            if (nodes.values().stream().noneMatch(other -> hasLeftBehind(other, node)))
                of(node, nodes.values())
                        .ifPresent(cluster -> addresses
                                .computeIfAbsent(cluster, first -> new ArrayList<>())
                                .add(HostAddress.parse(address)));
        });
        if (addresses.size() < 2) return addresses.keySet().stream().findAny();
        List<String> lists = addresses.entrySet().stream()
                .map(cluster -> cluster.getKey() + "@" + HostAddress.describe(cluster.getValue()))
                .toList();
        throw InvalidRequestException.malformed(
                "addresses",
                lists.stream()
                        .collect(Collectors.joining(
                                " and ", "lead to different clusters: ", ". Give the one that you mean, written so")));
    }

    /** Read replicas outlive a restore. One that has stopped serving is no sign that its own cluster is still there. */
    private static boolean hasLeftBehind(NodeStatus later, NodeStatus node) {
        return node.role() == NodeStatus.Role.REPLICA
                && !node.ready()
                && later.ancestors().stream().anyMatch(each -> each.history().equals(node.history()));
    }

    public boolean includes(NodeStatus node) {
        return history.equals(node.history())
                || Ancestor.named(history, node.ancestors())
                        .filter(Ancestor::sameCluster)
                        .isPresent();
    }

    /** Also if the node is in an earlier history of this cluster, as one of the others shows. */
    public boolean includes(NodeStatus node, Collection<NodeStatus> others) {
        UUID own = node.history();
        return includes(node)
                || (own != null && others.stream().filter(this::includes).anyMatch(new ClusterId(own)::includes));
    }

    @Override
    public String toString() {
        return history.toString();
    }
}
