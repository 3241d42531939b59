package io.kestrel.client;

import io.kestrel.model.AddressList;
import io.kestrel.model.ClusterId;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Decides what it means that a node has another history. If that is an earlier or a later one of the client's own cluster, the
 * node's ancestors say. Otherwise it is a restored cluster or an address of another one. Beside a stray address the client's own
 * voters are still there, though they may have no leader, or be paused. Read replicas prove nothing: they outlive a restore.
 */
final class Strays {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final int KEEP_MILLIS = 1_000;
    private static final int QUICK_MILLIS = 50;

    private final Route route;
    private final Map<Node, CompletableFuture<Boolean>> verdicts = new HashMap<>();

    Strays(Route route) {
        this.route = route;
    }

    /** Whether to pass the node over. It is asked once for all the calls that the node has turned away. It completes on the loop. */
    CompletableFuture<Boolean> include(Node foreign) {
        CompletableFuture<Boolean> known = verdicts.get(foreign);
        if (known != null) return known;
        CompletableFuture<Boolean> verdict = judge(foreign);
        verdicts.put(foreign, verdict);
        return verdict;
    }

    /**
     * Beside a lost machine it takes longer than a short call lasts to find a restore, and an old finding must not be believed. So
     * that one is made again and again, until a voter of the client's own is back.
     */
    private CompletableFuture<Boolean> judge(Node foreign) {
        long beganNanos = System.nanoTime();
        CompletableFuture<Boolean> verdict = Unary.status(route, foreign, STATUS_TIMEOUT)
                .thenCompose(status -> judge(foreign, status))
                .exceptionally(unanswered -> true);
        verdict.thenAccept(stray -> {
            verdicts.put(foreign, verdict);
            long tookMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos);
            if (stray || tookMillis < QUICK_MILLIS) after(KEEP_MILLIS, () -> verdicts.remove(foreign));
            else after(KEEP_MILLIS - tookMillis, () -> judgeAgain(foreign));
        });
        return verdict;
    }

    private CompletableFuture<Boolean> judge(Node foreign, NodeStatus status) {
        route.learn(status);
        if (!status.ready() || route.pin.isPinned(status.history()) || route.pin.hasLeft(status.history()))
            return CompletableFuture.completedFuture(true);
        // The cluster has gone on, and the client may not follow.
        if (new ClusterId(Objects.requireNonNull(route.history())).includes(status))
            return CompletableFuture.completedFuture(false);
        return askTheOthers(foreign, status);
    }

    private void judgeAgain(Node foreign) {
        if (route.isClosed() || !route.nodes().contains(foreign)) verdicts.remove(foreign);
        else judge(foreign);
    }

    private void after(long millis, Runnable task) {
        route.loop.eventLoop.schedule(task, Math.max(0, millis), TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Boolean> askTheOthers(Node foreign, NodeStatus its) {
        Map<String, NodeStatus> heard = new HashMap<>(Map.of(foreign.address, its));
        CompletableFuture<Boolean> verdict = new CompletableFuture<>();
        Set<String> ownVoters = new HashSet<>();
        List<CompletableFuture<Void>> answers = new ArrayList<>();
        for (Node other : route.nodes()) {
            if (other.equals(foreign)) continue;
            answers.add(Unary.status(route, other, STATUS_TIMEOUT).thenAccept(status -> {
                route.learn(status);
                heard.put(other.address, status);
                if (!isOwnVoter(status)) return;
                ownVoters.add(status.node());
                if (outweigh(ownVoters.size(), voters(status), foreign)) verdict.complete(true);
            }));
        }
        CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .whenComplete((all, failure) -> verdict.complete(mayBeAway(heard)));
        return verdict;
    }

    /** Whether the client's own voters may only be paused or restarting, since no other cluster has taken most of their addresses. */
    private boolean mayBeAway(Map<String, NodeStatus> heard) {
        Map<String, NodeStatus> strangers = new HashMap<>(heard);
        strangers.values().removeIf(new ClusterId(Objects.requireNonNull(route.history()))::includes);
        List<String> voters = route.nodes().stream()
                .filter(node -> node.member && node.voter)
                .map(node -> node.address)
                .toList();
        if (!voters.isEmpty()) return AddressList.mayBeAway(voters, strangers, Set.of());
        // Before it has heard its cluster, only a rehearsal is a sign that this still runs.
        boolean rehearses = strangers.values().stream()
                .flatMap(node -> node.ancestors().stream())
                .anyMatch(each -> !each.sameCluster());
        List<String> all = route.nodes().stream().map(node -> node.address).toList();
        return rehearses && AddressList.mayBeAway(all, strangers, Set.copyOf(all));
    }

    private boolean isOwnVoter(NodeStatus status) {
        return new ClusterId(Objects.requireNonNull(route.history())).includes(status)
                && voters(status).stream().anyMatch(voter -> voter.id().equals(status.node()));
    }

    /** A restore may leave a voter behind, so it takes a majority to outweigh the word of one of their own addresses. */
    private static boolean outweigh(int ownVoters, List<Member> voters, Node foreign) {
        return ownVoters > voters.size() / 2
                || voters.stream().noneMatch(voter -> voter.grpcAddress().equals(foreign.address));
    }

    private static List<Member> voters(NodeStatus status) {
        return status.members().stream().filter(Member::voter).toList();
    }
}
