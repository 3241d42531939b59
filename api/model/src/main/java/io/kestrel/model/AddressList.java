package io.kestrel.model;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster is found, and which one is meant: {@code ID@host:port,host:port}. One address may go without the id, and
 * then means whoever listens there.
 *
 * @param cluster if set, a node of any other is never used
 */
public record AddressList(@Nullable ClusterId cluster, List<String> addresses) {
    private static final Pattern ID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern ADDRESS = Pattern.compile("(\\[[0-9a-fA-F:.]+]|[\\w.-]+):\\d{1,5}");

    public AddressList {
        if (addresses.isEmpty()) throw new IllegalArgumentException("give the host:port of at least one node");
        addresses.forEach(AddressList::requireAddress);
        addresses = List.copyOf(new LinkedHashSet<>(addresses));
    }

    /** Takes the list whole, or as a framework has split it at its commas. */
    public static AddressList parse(List<String> parts) {
        ClusterId cluster = null;
        Set<String> addresses = new LinkedHashSet<>();
        for (String part : parts) {
            for (String entry : part.split(",", -1)) {
                int at = entry.indexOf('@');
                addresses.add(entry.substring(at + 1).strip());
                if (at < 0) continue;
                ClusterId named = parseId(entry.substring(0, at).strip());
                if (cluster != null && !cluster.equals(named))
                    throw new IllegalArgumentException("the addresses name two clusters, " + cluster + " and " + named);
                cluster = named;
            }
        }
        return new AddressList(cluster, List.copyOf(addresses));
    }

    private static ClusterId parseId(String text) {
        if (ID.matcher(text).matches()) return new ClusterId(UUID.fromString(text));
        throw new IllegalArgumentException(
                "what stands before the @ is not a cluster's id; 'kestrel status' prints the list with its id");
    }

    public static String requireAddress(String address) {
        if (ADDRESS.matcher(address).matches()) return address;
        throw new IllegalArgumentException("'" + address + "' is not a node's address; write host:port");
    }

    /**
     * The cluster that a list with no id means, if a node that has a history has answered.
     *
     * @param answers by {@link HostAddress}
     * @throws InvalidRequestException if they are of several clusters. Also if the list has several addresses, since the cluster
     *     that is meant may be down at some of them while another answers at the rest.
     */
    public Optional<ClusterId> impliedCluster(Map<String, NodeStatus> answers) {
        Optional<ClusterId> answering = ClusterId.ofAll(answers);
        if (answering.isEmpty() || addresses.size() == 1) return answering;
        throw InvalidRequestException.malformed(
                "addresses",
                "are several, so they need their cluster's id. If you mean the one that answers at %s, give %s"
                        .formatted(
                                HostAddress.describe(answers.entrySet().stream()
                                        .filter(answer -> answer.getValue().history() != null)
                                        .map(Map.Entry::getKey)
                                        .map(HostAddress::parse)
                                        .toList()),
                                new AddressList(answering.get(), addresses)));
    }

    /**
     * Why the cluster that answers at a name with no id is not used: another may be paused at the name's other hosts. This only ever
     * refuses. That it finds nothing is no proof, which only the id gives.
     *
     * @param answers by {@link HostAddress}
     * @param silent the addresses and hosts that let a request wait. One that refuses is no sign: localhost often lists one.
     */
    public static Optional<String> doubtAbout(
            ClusterId answering, Map<String, NodeStatus> answers, Set<String> silent) {
        List<HostAddress> paused = hostsAmong(silent);
        int answered = Math.max(1, hostsAmong(answers.keySet()).size());
        Collection<NodeStatus> nodes = answers.values();
        Set<String> absentVoters = new HashSet<>();
        nodes.forEach(
                node -> node.members().stream().filter(Member::voter).forEach(voter -> absentVoters.add(voter.id())));
        nodes.forEach(node -> absentVoters.remove(node.node()));
        boolean hasStrangers = paused.size() > absentVoters.size();
        boolean rehearses =
                nodes.stream().flatMap(node -> node.ancestors().stream()).anyMatch(each -> !each.sameCluster());
        // A name that lists one read replica is likely to list more.
        boolean doubtful = rehearses
                ? hasStrangers || paused.size() >= answered
                : hasStrangers
                        && paused.size() > answered
                        && nodes.stream().noneMatch(node -> node.role() == NodeStatus.Role.REPLICA);
        if (!doubtful) return Optional.empty();
        return Optional.of(
                "there is no answer from %s, so another cluster may be meant. If not, write %s@ before the name"
                        .formatted(HostAddress.describe(paused), answering));
    }

    private static List<HostAddress> hostsAmong(Set<String> all) {
        return all.stream()
                .sorted()
                .map(HostAddress::parse)
                .filter(host -> host.ip() != null)
                .toList();
    }

    /**
     * Whether a cluster may only be paused or restarting, although others answer at some of its addresses. It decides between a
     * wait and an error, and never which cluster is used.
     *
     * @param strangers what the others said, by {@link HostAddress}
     * @param silent the addresses and hosts that let a request wait, as a paused node does
     */
    public static boolean mayBeAway(List<String> addresses, Map<String, NodeStatus> strangers, Set<String> silent) {
        Set<String> taken = new HashSet<>();
        strangers.forEach((host, node) -> {
            taken.add(HostAddress.parse(host).address());
            node.members().forEach(member -> taken.add(member.grpcAddress()));
        });
        List<String> left =
                addresses.stream().filter(address -> !taken.contains(address)).toList();
        return 2 * left.size() > addresses.size()
                || silent.stream().anyMatch(host -> left.contains(host) || !addresses.contains(host));
    }

    /** The list as a framework would split it at its commas. */
    public List<String> parts() {
        return List.of(toString().split(",", -1));
    }

    @Override
    public String toString() {
        return (cluster == null ? "" : cluster + "@") + String.join(",", addresses);
    }
}
