package io.kestrel.client;

import io.kestrel.model.AddressList;
import io.kestrel.model.Ancestor;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Causes;
import io.kestrel.model.ClusterId;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cluster that a new client is for, before any call is sent. If the addresses name it, the first of its nodes that
 * is ready settles that. Otherwise there must be only one, and every host of its name is heard. All must be of one cluster.
 */
final class Discovery {
    static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

    /** How long a silent address holds up a client whose addresses do not name their cluster. */
    private static final int SILENCE_TICKS = Loop.ticksIn(1_000);

    private final ClusterRoute route;
    private final Members members;
    private final AddressList given;
    private final @Nullable UUID givenHistory;

    private final List<SharedName> names;
    private final Silences silences;
    private final Map<String, NodeStatus> answers = new LinkedHashMap<>();
    private final Map<String, Throwable> failures = new HashMap<>();
    private final Set<String> asking = new HashSet<>();
    private final List<Call<?>> waiting = new ArrayList<>();
    private final List<CompletableFuture<Void>> awaitingARound = new ArrayList<>();
    private long askAtTick;
    private long waitUntilTick = Long.MAX_VALUE;
    private @Nullable ClusterId cluster;
    private @Nullable RuntimeException obstacle;
    private boolean done;

    Discovery(ClusterRoute route, Members members, AddressList given, @Nullable UUID givenHistory) {
        this.route = route;
        this.members = members;
        this.silences = new Silences(route);
        this.given = given;
        this.givenHistory = givenHistory;
        // A history names its cluster too, and goes with every call.
        this.done = given.cluster() == null && givenHistory != null;
        this.names = given.addresses().stream()
                .map(address -> new SharedName(route, address))
                .toList();
    }

    boolean isDone() {
        return done;
    }

    /** Why it is not done, once that is known. An {@link InvalidRequestException} means that waiting will not help. */
    @Nullable
    RuntimeException obstacle() {
        return obstacle;
    }

    void hold(Call<?> call) {
        waiting.add(call);
    }

    /** Completes once the addresses have been heard, even if no node is ready. Fails if they are wrong. */
    CompletableFuture<Void> nextRound() {
        CompletableFuture<Void> round = new CompletableFuture<>();
        if (done) round.complete(null);
        else awaitingARound.add(round);
        return round;
    }

    /** For an operator's call before any node is ready. A node with no history may be about to join. */
    boolean admits(NodeStatus node) {
        return node.history() == null || isOwn(node);
    }

    void tick() {
        if (done || route.loop.ticks() < askAtTick) return;
        askAtTick = route.loop.ticks() + Exchange.PATIENCE_TICKS;
        waiting.removeIf(Call::isDone);
        names.forEach(name -> name.ask(STATUS_TIMEOUT, this::judge));
        members.all().forEach(this::ask);
        if (route.loop.ticks() >= waitUntilTick) judge();
    }

    void close() {
        names.forEach(SharedName::close);
        awaitingARound.forEach(round -> round.completeExceptionally(Failures.unavailable(Route.CLOSED)));
    }

    private void ask(Node node) {
        if (node.isDown() || !asking.add(node.address)) return;
        silences.statusOf(node, STATUS_TIMEOUT).whenComplete((status, failure) -> {
            asking.remove(node.address);
            if (failure == null) {
                heard(node, status);
                return;
            }
            node.tryAnotherHost();
            answers.remove(node.address);
            failures.put(node.address, Causes.unwrap(failure));
            judge();
        });
    }

    void heard(Node node, NodeStatus status) {
        failures.remove(node.address);
        answers.put(node.address, status);
        judge();
        boolean awaitsOthers = cluster == null && obstacle == null;
        if (!done && !(status.ready() && (awaitsOthers || isOwn(status)))) node.tryAnotherHost();
    }

    private void judge() {
        if (done || route.isClosed()) return;
        if (waitUntilTick == Long.MAX_VALUE && (!answers.isEmpty() || denial() != null))
            waitUntilTick = route.loop.ticks() + SILENCE_TICKS;
        boolean allHeard = route.loop.ticks() >= waitUntilTick
                || (names.stream().allMatch(SharedName::isHeard)
                        && given.addresses().stream()
                                .allMatch(seed -> answers.containsKey(seed) || failures.containsKey(seed)));
        if (!allHeard && given.cluster() == null) return;
        try {
            cluster = given.cluster() != null ? given.cluster() : clusterAtTheGivenAddresses();
        } catch (InvalidRequestException unnamed) {
            report(unnamed);
            return;
        }
        if (given.cluster() == null && cluster != null) {
            String doubt = AddressList.doubtAbout(cluster, answersAtTheGivenAddresses(), silent())
                    .orElse(null);
            if (doubt != null) {
                cluster = null;
                report(Failures.unavailable(doubt));
                return;
            }
        }
        List<NodeStatus> own = answers.values().stream().filter(this::isOwn).toList();
        NodeStatus ready = own.stream()
                .filter(node -> node.ready() && own.stream().noneMatch(other -> succeeds(other, node)))
                .findAny()
                .orElse(null);
        if (ready != null) {
            finish(ready);
            return;
        }
        // The voters that a node lists are worth a try, though it is not ready.
        for (NodeStatus node : own) {
            for (Member member : node.members()) {
                if (member.voter() && !member.grpcAddress().isEmpty()) members.at(member.grpcAddress());
            }
        }
        if (allHeard) report(whyNoneServes());
    }

    private Set<String> silent() {
        Set<String> silent = new HashSet<>(silences.among(given.addresses()));
        names.forEach(name -> silent.addAll(name.silent()));
        return silent;
    }

    private Map<String, NodeStatus> answersAtTheGivenAddresses() {
        Map<String, NodeStatus> seeds = new LinkedHashMap<>(answers);
        seeds.keySet().retainAll(given.addresses());
        names.forEach(name -> seeds.putAll(name.answers()));
        return seeds;
    }

    private @Nullable ClusterId clusterAtTheGivenAddresses() {
        Map<String, NodeStatus> seeds = answersAtTheGivenAddresses();
        if (seeds.isEmpty()) return cluster;
        // A read replica that a restore has left behind may still list the voters of the restored cluster.
        boolean onlyStoppedReplicas =
                seeds.values().stream().allMatch(node -> node.role() == NodeStatus.Role.REPLICA && !node.ready());
        if (onlyStoppedReplicas) seeds.putAll(answers);
        return given.impliedCluster(seeds).orElse(null);
    }

    private boolean isOwn(NodeStatus node) {
        return cluster != null
                && cluster.includes(node, answers.values())
                && (givenHistory == null
                        || givenHistory.equals(node.history())
                        || Ancestor.named(givenHistory, node.ancestors()).isPresent());
    }

    private static boolean succeeds(NodeStatus later, NodeStatus node) {
        return later.ready()
                && later.ancestors().stream().anyMatch(each -> each.history().equals(node.history()));
    }

    private RuntimeException whyNoneServes() {
        for (NodeStatus node : answers.values()) {
            if (admits(node)) return Failures.unavailable(node.node() + " is not ready: " + node.waitingFor());
        }
        if (names.stream().flatMap(name -> name.answers().values().stream()).anyMatch(this::isOwn))
            return Failures.unavailable("the connection has yet to reach a host of the cluster " + cluster);
        RuntimeException denial = denial();
        if (denial != null) return denial;
        for (Map.Entry<String, NodeStatus> answer : answers.entrySet()) {
            NodeStatus node = answer.getValue();
            if (!node.ready()) continue;
            String why = "no node of the cluster %s%s answers. %s is of the cluster %s, and has the history %s"
                    .formatted(
                            cluster,
                            givenHistory == null ? "" : " with the history " + givenHistory,
                            answer.getKey(),
                            ClusterId.of(node).orElse(null),
                            node.history());
            return AddressList.mayBeAway(given.addresses(), answersAtTheGivenAddresses(), silent())
                    ? Failures.unavailable(why)
                    : new InvalidRequestException(new Invalid(Invalid.Kind.OTHER_HISTORY, "addresses", why));
        }
        return Failures.unavailable(failures.values().stream()
                .map(Throwable::getMessage)
                .filter(Objects::nonNull)
                .findAny()
                .orElse("no node of the cluster can be reached"));
    }

    /** As when a node turns the token away. */
    private @Nullable RuntimeException denial() {
        for (Throwable failure : failures.values()) {
            if (failure instanceof InvalidRequestException invalid) return invalid;
        }
        return null;
    }

    private void report(RuntimeException why) {
        obstacle = why;
        if (why instanceof InvalidRequestException invalid) {
            take(waiting).forEach(call -> route.turnAway(call, invalid.answer()));
            take(awaitingARound).forEach(round -> round.completeExceptionally(invalid));
        } else {
            waiting.forEach(call -> call.setBack(String.valueOf(why.getMessage())));
            take(awaitingARound).forEach(round -> round.complete(null));
        }
    }

    private void finish(NodeStatus ready) {
        done = true;
        obstacle = null;
        names.forEach(SharedName::close);
        for (Node node : members.all()) {
            NodeStatus status = answers.get(node.address);
            if (status == null || !status.ready() || !Objects.equals(status.history(), ready.history()))
                node.shun(status == null ? Exchange.PATIENCE_TICKS : Node.SHUN_TICKS);
        }
        members.adopt(ready);
        answers.clear();
        take(waiting).stream().filter(call -> !call.isDone()).forEach(route::dispatch);
        take(awaitingARound).forEach(round -> round.complete(null));
        List.copyOf(route.feeds).forEach(Feed::startOver);
    }

    /** What is completed may at once add another. */
    private static <T> List<T> take(List<T> all) {
        List<T> taken = List.copyOf(all);
        all.clear();
        return taken;
    }
}
