package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.Credentials;
import io.kestrel.client.NodeHandle;
import io.kestrel.model.AddressList;
import io.kestrel.model.ClusterId;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.TreeStatus;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What each node of one cluster says about itself: those at the given addresses, and the members that they know. A node of
 * another cluster may have the address of a member that is down, and its id too. It counts as no answer.
 *
 * @param cluster the one that was named or found, if any
 * @param answers by gRPC address; empty for a node that did not answer
 * @param strangers the nodes of other clusters, by gRPC address
 * @param excuses what each node said that answered with no status, by gRPC address
 * @param refusal why it is not known which cluster is meant, or why that one is not there
 * @param mayPass whether that rests on addresses that gave no answer
 */
record ClusterProbe(
        @Nullable ClusterId cluster,
        Map<String, Optional<NodeStatus>> answers,
        Map<String, NodeStatus> strangers,
        Map<String, String> excuses,
        @Nullable String refusal,
        boolean mayPass) {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MOST_AT_ONCE = 64;

    /** For a command that acts on what it finds. */
    static ClusterProbe ofOneCluster(ConnectOptions connection) {
        return of(connection, connection.running(), connection.timeoutOr(TIMEOUT))
                .unlessRefused();
    }

    /**
     * For a command whose timeout is meant for its work, which must not be spent on one silent node.
     *
     * @param found the cluster that the command has found so far, to which it keeps
     */
    static ClusterProbe beforeAChange(ConnectOptions connection, @Nullable ClusterId found) {
        Duration timeout = Collections.min(List.of(TIMEOUT, connection.timeoutOr(TIMEOUT)));
        AddressList given = connection.running();
        return of(connection, found == null ? given : new AddressList(found, given.addresses()), timeout)
                .unlessRefused();
    }

    /** For {@code status}, which is how an operator learns the id. */
    static ClusterProbe ofWhoeverAnswers(ConnectOptions connection) {
        return of(
                connection.running(),
                false,
                connection.addresses(),
                connection.credentials(),
                connection.timeoutOr(TIMEOUT));
    }

    /** The cluster that has just been founded there, whatever the addresses named before. */
    static AddressList addressListOf(ConnectOptions connection, UUID history) {
        var named = new AddressList(new ClusterId(history), connection.running().addresses());
        try {
            return of(connection, named, TIMEOUT).addressList().orElse(named);
        } catch (CommandFailure unanswered) {
            return named;
        }
    }

    private static ClusterProbe of(ConnectOptions connection, AddressList given, Duration timeout) {
        return of(given, connection.needsId(), connection.addresses(), connection.credentials(), timeout);
    }

    static ClusterProbe of(AddressList given, Credentials credentials) {
        return of(given, true, given.addresses(), credentials, TIMEOUT);
    }

    /** @param listed includes the given addresses. The others are shown, but not asked. */
    private static ClusterProbe of(
            AddressList given, boolean needsId, List<String> listed, Credentials credentials, Duration timeout) {
        Map<String, Optional<NodeStatus>> answers = new LinkedHashMap<>();
        listed.forEach(address -> answers.put(address, Optional.empty()));
        ClusterId cluster = given.cluster();
        Set<String> silent = ConcurrentHashMap.newKeySet();
        Map<String, String> excuses = new ConcurrentSkipListMap<>();
        ClusterProbe probe;
        try (ClientRuntime runtime = ClientRuntime.start(1)) {
            List<String> next = given.addresses();
            var hosts = askEachHost(runtime, credentials, next, timeout);
            do {
                answers.putAll(ask(runtime, credentials, next, timeout, silent, excuses));
                try {
                    if (cluster == null) {
                        Map<String, NodeStatus> all = withHosts(answers, hosts, silent);
                        cluster = (needsId ? given.impliedCluster(all) : ClusterId.ofAll(all)).orElse(null);
                        if (cluster != null
                                && AddressList.doubtAbout(cluster, all, silent).orElse(null) instanceof String doubt)
                            return new ClusterProbe(
                                    null,
                                    answers,
                                    Map.of(),
                                    excuses,
                                    "The address names no cluster, and " + doubt + ".",
                                    true);
                    }
                } catch (InvalidRequestException unnamed) {
                    return new ClusterProbe(
                            null,
                            answers,
                            Map.of(),
                            excuses,
                            "The addresses " + unnamed.answer().message() + ".",
                            false);
                }
                probe = within(
                        cluster,
                        answers,
                        excuses,
                        () -> AddressList.mayBeAway(given.addresses(), withHosts(answers, hosts, silent), silent));
                next = probe.refusal == null ? probe.notYetAsked() : probe.votersBehind(hosts);
            } while (!next.isEmpty());
        }
        if (heard(answers).isEmpty()) {
            if (!excuses.isEmpty()) throw new CommandFailure(ExitCode.UNAVAILABLE, String.join(" ", probe.notes()));
            throw new CommandFailure(
                    ExitCode.UNAVAILABLE,
                    "No node answers at " + String.join(", ", answers.keySet())
                            + ". Start a cluster with 'kestrel up', or give a node's gRPC address with --connect.");
        }
        return probe;
    }

    /** Waits for the hosts, and adds those that say nothing to {@code silent}. */
    private static Map<String, NodeStatus> withHosts(
            Map<String, Optional<NodeStatus>> answers,
            List<CompletableFuture<Map<String, Optional<NodeStatus>>>> hosts,
            Set<String> silent) {
        Map<String, NodeStatus> all = heard(answers);
        for (var ofAName : hosts)
            ofAName.join()
                    .forEach((host, answer) ->
                            answer.ifPresentOrElse(status -> all.put(host, status), () -> silent.add(host)));
        return all;
    }

    /** A node with no history may be about to join. */
    private static ClusterProbe within(
            @Nullable ClusterId cluster,
            Map<String, Optional<NodeStatus>> answers,
            Map<String, String> excuses,
            BooleanSupplier mayBeAway) {
        Map<String, NodeStatus> all = heard(answers);
        Map<String, NodeStatus> strangers = new LinkedHashMap<>(all);
        strangers
                .values()
                .removeIf(node -> node.history() == null || cluster == null || cluster.includes(node, all.values()));
        Map<String, Optional<NodeStatus>> own = new LinkedHashMap<>(answers);
        strangers.keySet().forEach(address -> own.put(address, Optional.empty()));
        boolean onlyStrangers = !strangers.isEmpty() && strangers.size() == all.size();
        return new ClusterProbe(
                cluster,
                own,
                strangers,
                excuses,
                onlyStrangers ? "No node of the cluster " + cluster + " answers." : null,
                onlyStrangers && mayBeAway.getAsBoolean());
    }

    private static Map<String, NodeStatus> heard(Map<String, Optional<NodeStatus>> answers) {
        Map<String, NodeStatus> heard = new LinkedHashMap<>();
        answers.forEach((address, answer) -> answer.ifPresent(status -> heard.put(address, status)));
        return heard;
    }

    ClusterProbe unlessRefused() {
        if (refusal != null)
            throw new CommandFailure(mayPass ? ExitCode.UNAVAILABLE : ExitCode.INVALID, String.join(" ", notes()));
        return this;
    }

    /** What an operator should know of the nodes that are not where, or what, they should be. */
    List<String> notes() {
        List<String> notes = new ArrayList<>();
        if (refusal != null) notes.add(refusal);
        excuses.forEach((address, why) -> notes.add("%s runs, but gives no status: %s.".formatted(address, why)));
        strangers.forEach((address, node) -> notes.add("%s is of another cluster, %s."
                .formatted(address, ClusterId.of(node).orElseThrow())));
        Map<UUID, List<String>> holders = new LinkedHashMap<>();
        heard(answers).forEach((address, node) -> {
            if (node.history() != null)
                holders.computeIfAbsent(node.history(), _ -> new ArrayList<>()).add(address);
        });
        if (refusal == null && holders.size() > 1)
            notes.add(holders.entrySet().stream()
                    .map(holder -> holder.getKey() + " at " + String.join(", ", holder.getValue()))
                    .collect(Collectors.joining("; ", "The nodes have different histories: ", ".")));
        return notes;
    }

    /** The voters, under the cluster's name. Empty until it is founded. */
    Optional<AddressList> addressList() {
        if (refusal != null) return Optional.empty();
        List<String> voters = voters().stream()
                .map(voter ->
                        voter.grpcAddress().isEmpty() ? addressOf(voter.id()).orElse("") : voter.grpcAddress())
                .filter(address -> !address.isEmpty())
                .toList();
        return ClusterId.ofAll(heard(answers))
                .map(cluster -> new AddressList(
                        cluster, voters.isEmpty() ? List.copyOf(heard(answers).keySet()) : voters));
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

    /** Only strangers have answered, but another host of a name may be of this cluster. */
    private List<String> votersBehind(List<CompletableFuture<Map<String, Optional<NodeStatus>>>> hosts) {
        return hosts.stream()
                .flatMap(ofAName -> heard(ofAName.join()).values().stream())
                .filter(host -> cluster != null && cluster.includes(host))
                .flatMap(host -> host.members().stream())
                .filter(Member::voter)
                .map(Member::grpcAddress)
                .filter(address -> !address.isEmpty() && !answers.containsKey(address))
                .distinct()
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

    /** The runtime closes the handles. */
    private static List<CompletableFuture<Map<String, Optional<NodeStatus>>>> askEachHost(
            ClientRuntime runtime, Credentials credentials, List<String> addresses, Duration timeout) {
        return addresses.stream()
                .map(address -> NodeHandle.open(runtime, address, credentials).statusOfEachHost(timeout))
                .toList();
    }

    private static Map<String, Optional<NodeStatus>> ask(
            ClientRuntime runtime,
            Credentials credentials,
            List<String> addresses,
            Duration timeout,
            Set<String> silent,
            Map<String, String> excuses) {
        long askedNanos = System.nanoTime();
        Map<String, CompletableFuture<Optional<NodeStatus>>> calls = new LinkedHashMap<>();
        for (String address : addresses) {
            NodeHandle node = NodeHandle.open(runtime, address, credentials);
            calls.put(address, node.status(timeout).handle((status, failure) -> {
                node.close();
                // A node that turns the token away has answered, and what it said is what the operator needs to hear.
                if (failure != null && failure.getCause() instanceof InvalidRequestException denial) throw denial;
                // Only a node says when to try again.
                if (failure != null
                        && failure.getCause() instanceof UnavailableException refused
                        && refused.retryAfter().isPositive())
                    excuses.put(address, EventFormat.printable(String.valueOf(refused.getMessage())));
                if (failure != null && System.nanoTime() - askedNanos > timeout.toNanos() / 2) silent.add(address);
                return Optional.ofNullable(status);
            }));
        }
        Map<String, Optional<NodeStatus>> answers = new LinkedHashMap<>();
        calls.forEach((address, call) -> answers.put(address, call.join()));
        return answers;
    }
}
