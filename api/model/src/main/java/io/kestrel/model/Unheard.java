package io.kestrel.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The addresses of a list that gave no answer, and that the cluster that did has never known. The cluster that is meant may be
 * paused or restarting there, while a rehearsal or an unrelated one runs at another of them.
 *
 * @param silent how many of them let the request wait, and did not turn the connection away
 * @param held how many of the list are the answering cluster's
 * @param voters how many the answering cluster has
 * @param unplaced how many of its nodes may be among {@code addresses}, under a name that it does not know
 * @param besideAReplica a list that has one read replica is likely to have more
 */
public record Unheard(
        List<String> addresses,
        int silent,
        int held,
        int voters,
        int unplaced,
        boolean besideAReplica,
        boolean besideARehearsal) {
    /**
     * @param answers of one cluster, by {@link HostAddress}
     * @param silent likewise
     */
    public static Unheard among(Collection<String> list, Map<String, NodeStatus> answers, Set<String> silent) {
        List<NodeStatus> nodes =
                answers.values().stream().filter(node -> node.history() != null).toList();
        List<Member> members =
                nodes.stream().flatMap(node -> node.members().stream()).toList();
        Set<String> listed = members.stream().map(Member::grpcAddress).collect(Collectors.toSet());
        List<String> unheard = new ArrayList<>();
        List<String> held = new ArrayList<>();
        for (String address : list) {
            // A host that turns the connection away does not count: localhost often lists one.
            List<String> hosts = hostsOf(address, answers.keySet());
            if (listed.contains(address)) held.add(address);
            else if (hosts.isEmpty()) (answers.containsKey(address) ? held : unheard).add(address);
            else {
                held.addAll(hosts);
                unheard.addAll(hostsOf(address, silent));
            }
        }
        nodes.forEach(node -> unheard.removeAll(knownTo(node)));
        boolean hasOtherNames = !listed.containsAll(held);
        Set<String> unplaced =
                members.stream().filter(Member::voter).map(Member::id).collect(Collectors.toSet());
        for (Member member : members) {
            if (hasOtherNames
                    ? list.contains(member.grpcAddress())
                    : !member.grpcAddress().isEmpty()) unplaced.remove(member.id());
        }
        nodes.forEach(node -> unplaced.remove(node.node()));
        long replicas = nodes.stream()
                .flatMap(node -> knownTo(node).stream())
                .distinct()
                .filter(address -> hasOtherNames && !list.contains(address))
                .filter(address -> members.stream()
                        .noneMatch(
                                member -> member.voter() && member.grpcAddress().equals(address)))
                .count();
        return new Unheard(
                unheard,
                (int) unheard.stream().filter(silent::contains).count(),
                held.size(),
                (int) members.stream()
                        .filter(Member::voter)
                        .map(Member::id)
                        .distinct()
                        .count(),
                unplaced.size() + (int) replicas,
                nodes.stream().anyMatch(node -> node.role() == NodeStatus.Role.REPLICA),
                nodes.stream().flatMap(node -> node.ancestors().stream()).anyMatch(each -> !each.sameCluster()));
    }

    /** For a list with no id: why the cluster that answered cannot be taken for the one that is meant. */
    public Optional<String> doubtAbout(ClusterId answering) {
        // A paused node is silent, while a stale address usually refuses.
        int silentStrangers = addresses.size() <= unplaced ? 0 : silent;
        // A list that was written for a rehearsal would have all of its voters before it had any stranger.
        boolean isAnothersList = addresses.size() > unplaced && held < voters;
        boolean doubtful = besideARehearsal
                ? silentStrangers > 0 || isAnothersList || addresses.size() >= held
                : !besideAReplica && silentStrangers > held;
        if (addresses.isEmpty() || !doubtful) return Optional.empty();
        return Optional.of(
                "there is no answer from %s, where the cluster %s has no member, so another may be meant. If not, write %s@ before the addresses"
                        .formatted(String.join(", ", addresses), answering, answering));
    }

    /** For a list with an id, at which only another cluster answered: whether its own is worth waiting for. */
    public boolean mayHideTheNamedCluster() {
        return silent > 0 || addresses.size() > held;
    }

    /** Those of its present and former members, read replicas among them. */
    private static List<String> knownTo(NodeStatus node) {
        return node.details().get("tree") instanceof Map<?, ?> tree
                        && tree.get("knownAddresses") instanceof List<?> known
                ? known.stream().map(String::valueOf).toList()
                : List.of();
    }

    private static List<String> hostsOf(String address, Set<String> all) {
        return all.stream()
                .filter(host -> !host.equals(address)
                        && HostAddress.parse(host).address().equals(address))
                .toList();
    }
}
