package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.Credentials;
import io.kestrel.client.NodeHandle;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.TreeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What each node says about itself: those at the given addresses, and the members that they know.
 *
 * @param answers by gRPC address; empty for a node that did not answer
 * @param given the addresses that the operator named
 */
record ClusterProbe(Map<String, Optional<NodeStatus>> answers, List<String> given) {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration FIRST_TRY = Duration.ofSeconds(1);
    private static final int MOST_AT_ONCE = 64;

    static ClusterProbe of(ConnectOptions connection) {
        return of(connection, connection.timeoutOr(TIMEOUT));
    }

    private static ClusterProbe of(ConnectOptions connection, Duration timeout) {
        Map<String, Optional<NodeStatus>> answers = new LinkedHashMap<>();
        var probe = new ClusterProbe(answers, connection.addresses());
        Credentials credentials = connection.credentials();
        Set<String> vacated = connection.vacated();
        List<String> first = new ArrayList<>(connection.addresses());
        first.forEach(address -> answers.put(address, Optional.empty()));
        first.removeAll(vacated);
        try (ClientRuntime runtime = ClientRuntime.start(1)) {
            answers.putAll(ask(runtime, credentials, first, timeout));
            for (List<String> next = probe.notYetAsked(); !next.isEmpty(); next = probe.notYetAsked())
                answers.putAll(ask(runtime, credentials, next, timeout));
        }
        if (probe.statuses().isEmpty()) {
            throw new CommandFailure(
                    ExitCode.UNAVAILABLE,
                    "No node answers at " + String.join(", ", answers.keySet())
                            + ". Start a cluster with 'kestrel up', or give a node's gRPC address with --connect.");
        }
        return probe;
    }

    /** For a command that must know which cluster is meant. */
    static ClusterProbe ofOneCluster(ConnectOptions connection) {
        return of(connection).requireOneCluster().unlessAStranger(connection);
    }

    /** For a command whose timeout is meant for its work, which must not be spent on one silent node. */
    static ClusterProbe beforeAChange(ConnectOptions connection) {
        Duration timeout = Collections.min(List.of(TIMEOUT, connection.timeoutOr(TIMEOUT)));
        return of(connection, timeout).requireOneCluster().unlessAStranger(connection);
    }

    /** A local cluster's folder says which addresses are its own. */
    ClusterProbe unlessAStranger(ConnectOptions connection) {
        return connection.isLocal() ? this : requireNoLoneStranger();
    }

    /**
     * The history of the cluster at the given addresses, if a node there tells of one. Fails if they lead to two clusters. A
     * silent node gets the longer wait only if no majority has answered.
     */
    static Optional<UUID> historyMeant(List<String> addresses, Credentials credentials, Duration limit) {
        List<String> given = addresses.stream().distinct().toList();
        Duration longest = Collections.min(List.of(TIMEOUT, limit));
        var probe = new ClusterProbe(new LinkedHashMap<>(), given);
        try (ClientRuntime runtime = ClientRuntime.start(1)) {
            for (Duration timeout : List.of(Collections.min(List.of(FIRST_TRY, longest)), longest)) {
                List<String> unheard = given.stream()
                        .filter(address -> probe.answers
                                .getOrDefault(address, Optional.empty())
                                .isEmpty())
                        .toList();
                // A refused token counts as no answer. The command's own call reports it.
                call(runtime, credentials, unheard, timeout)
                        .forEach((address, call) -> probe.answers.put(
                                address,
                                call.exceptionally(_ -> Optional.empty()).join()));
                if (2 * probe.founded(given).size() > given.size()) break;
            }
        }
        return probe.requireOneCluster().requireNoLoneStranger().founded(given).stream()
                .findAny()
                .map(NodeStatus::history);
    }

    private ClusterProbe requireOneCluster() {
        return withoutStrangers()
                .orElseThrow(() -> CommandFailure.invalid(
                        histories() + " Give --connect only addresses of the cluster that you mean."));
    }

    private ClusterProbe requireNoLoneStranger() {
        if (whyItMayBeAStranger() instanceof String doubt) throw new CommandFailure(ExitCode.UNAVAILABLE, doubt);
        return this;
    }

    /**
     * A cluster that has only a minority of the given addresses may be a stranger at the address of a node that is down. It is
     * believed only if one of its own voters could be at one of the others.
     */
    @Nullable
    String whyItMayBeAStranger() {
        List<Member> members = founded(given).stream()
                .flatMap(status -> status.members().stream())
                .toList();
        if (founded(given).isEmpty()) return null;
        Set<String> peers = members.stream().map(Member::peerAddress).collect(Collectors.toSet());
        List<String> others = new ArrayList<>(new LinkedHashSet<>(given));
        // A node with no history yet is that cluster's if it is about to join it.
        List<String> its = others.stream()
                .filter(address -> answers.getOrDefault(address, Optional.empty())
                        .filter(status -> status.history() != null
                                || status.role() == NodeStatus.Role.REPLICA
                                || status.members().stream().anyMatch(member -> peers.contains(member.peerAddress())))
                        .isPresent())
                .toList();
        others.removeAll(its);
        if (others.size() <= its.size()
                || members.stream()
                        .map(Member::grpcAddress)
                        .anyMatch(address -> address.isEmpty() || others.contains(address))) return null;
        return "The cluster at %s has no node at %s, so it may be another. If it is the one that you mean, give --connect only its addresses."
                .formatted(String.join(", ", its), String.join(", ", others));
    }

    /**
     * A node of another cluster may have the address of a member that is down, and its id too. It counts as no answer. Empty
     * if the given addresses leave it open which cluster is meant.
     */
    Optional<ClusterProbe> withoutStrangers() {
        List<NodeStatus> named = founded(given);
        List<NodeStatus> witnesses = named.isEmpty() ? founded(answers.keySet()) : named;
        if (witnesses.isEmpty()) return Optional.of(this);
        return witnesses.stream()
                .map(status -> Objects.requireNonNull(status.history()))
                .filter(history -> prevails(history, witnesses))
                .findAny()
                .map(this::within);
    }

    /** A restore may leave some nodes behind, but those are not ready. */
    private static boolean prevails(UUID history, List<NodeStatus> witnesses) {
        List<NodeStatus> others = witnesses.stream()
                .filter(status -> !history.equals(status.history()))
                .toList();
        return 2 * others.size() < witnesses.size() && others.stream().noneMatch(NodeStatus::ready);
    }

    private ClusterProbe within(UUID history) {
        Map<String, Optional<NodeStatus>> own = new LinkedHashMap<>(answers);
        own.replaceAll(
                (_, answer) -> answer.filter(status -> status.history() == null || history.equals(status.history())));
        return new ClusterProbe(own, given);
    }

    private List<NodeStatus> founded(Collection<String> addresses) {
        return addresses.stream()
                .distinct()
                .flatMap(address -> answers.getOrDefault(address, Optional.empty()).stream())
                .filter(status -> status.history() != null)
                .toList();
    }

    /** Who has which history, or nothing if all have the same. */
    String histories() {
        Map<UUID, List<String>> holders = new LinkedHashMap<>();
        answers.forEach((address, answer) -> answer.map(NodeStatus::history)
                .ifPresent(history ->
                        holders.computeIfAbsent(history, _ -> new ArrayList<>()).add(address)));
        if (holders.size() < 2) return "";
        return holders.entrySet().stream()
                .map(holder -> holder.getKey() + " at " + String.join(", ", holder.getValue()))
                .collect(Collectors.joining("; ", "The nodes have different histories: ", "."));
    }

    /** No node knows all read replicas, so they are found by walking down their tree. */
    private List<String> notYetAsked() {
        Set<String> heard = statuses().stream().map(NodeStatus::node).collect(Collectors.toSet());
        Map<String, String> named = new LinkedHashMap<>();
        voters().forEach(voter -> named.put(voter.id(), voter.grpcAddress()));
        statuses().forEach(status -> named.putAll(TreeStatus.of(status).children()));
        named.keySet().removeAll(heard);
        return named.values().stream()
                .filter(address -> !address.isEmpty() && !answers.containsKey(address))
                .distinct()
                .limit(MOST_AT_ONCE)
                .toList();
    }

    /** The read replicas that answered, shallowest first. */
    List<NodeStatus> replicas() {
        return statuses().stream()
                .filter(status -> status.role() == NodeStatus.Role.REPLICA)
                .sorted(Comparator.comparingLong(
                                (NodeStatus status) -> TreeStatus.of(status).depth())
                        .thenComparing(NodeStatus::node))
                .toList();
    }

    /** In events. The nodes were asked at slightly different times, so it is rough. */
    long lagOf(NodeStatus status) {
        return Math.max(
                0, bestInformed().orElse(status).head().value() - status.head().value());
    }

    List<NodeStatus> statuses() {
        return answers.values().stream().flatMap(Optional::stream).toList();
    }

    Optional<NodeStatus> statusOf(String id) {
        return statuses().stream().filter(status -> status.node().equals(id)).findAny();
    }

    Optional<String> addressOf(String id) {
        return answers.entrySet().stream()
                .filter(answer -> answer.getValue()
                        .filter(status -> status.node().equals(id))
                        .isPresent())
                .map(Map.Entry::getKey)
                .findAny();
    }

    /** The node whose word counts most: the newest leader if there is one. */
    Optional<NodeStatus> bestInformed() {
        return statuses().stream()
                .max(Comparator.comparing((NodeStatus status) -> status.role() != NodeStatus.Role.REPLICA)
                        .thenComparing(NodeStatus::ready)
                        .thenComparingLong(NodeStatus::term)
                        .thenComparing(status -> status.role() == NodeStatus.Role.LEADER));
    }

    List<Member> voters() {
        return bestInformed().map(NodeStatus::members).orElse(List.of()).stream()
                .filter(Member::voter)
                .map(this::withAddresses)
                .toList();
    }

    /** A node that has restarted knows no client addresses for a member that has been down since. Another node may. */
    private Member withAddresses(Member member) {
        if (!member.grpcAddress().isEmpty()) return member;
        return statuses().stream()
                .flatMap(status -> status.members().stream())
                .filter(known ->
                        known.id().equals(member.id()) && !known.grpcAddress().isEmpty())
                .findAny()
                .orElse(member);
    }

    boolean hasLeader() {
        return statuses().stream().anyMatch(status -> status.ready() && status.role() == NodeStatus.Role.LEADER);
    }

    private static Map<String, Optional<NodeStatus>> ask(
            ClientRuntime runtime, Credentials credentials, List<String> addresses, Duration timeout) {
        Map<String, Optional<NodeStatus>> answers = new LinkedHashMap<>();
        call(runtime, credentials, addresses, timeout).forEach((address, call) -> answers.put(address, call.join()));
        return answers;
    }

    private static Map<String, CompletableFuture<Optional<NodeStatus>>> call(
            ClientRuntime runtime, Credentials credentials, List<String> addresses, Duration timeout) {
        Map<String, CompletableFuture<Optional<NodeStatus>>> calls = new LinkedHashMap<>();
        for (String address : addresses) {
            NodeHandle node = NodeHandle.open(runtime, address, credentials);
            calls.put(address, node.status(timeout).handle((status, failure) -> {
                node.close();
                // A node that turns the token away has answered, and what it said is what the operator needs to hear.
                if (failure != null && failure.getCause() instanceof InvalidRequestException denial) throw denial;
                return Optional.ofNullable(status);
            }));
        }
        return calls;
    }
}
