package io.kestrel.client;

import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells a restored cluster from an address of another one. Both answer that they have another history, but beside a stray the
 * client's own voters are still there, though they may have no leader. Read replicas prove nothing: they outlive a restore.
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

    /** Asks the other nodes, once for all the calls that this one has turned away. It completes on the loop. */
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
        CompletableFuture<Boolean> verdict = askTheOthers(foreign);
        verdict.thenAccept(stray -> {
            verdicts.put(foreign, verdict);
            long tookMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos);
            if (stray || tookMillis < QUICK_MILLIS) after(KEEP_MILLIS, () -> verdicts.remove(foreign));
            else after(KEEP_MILLIS - tookMillis, () -> judgeAgain(foreign));
        });
        return verdict;
    }

    private void judgeAgain(Node foreign) {
        if (route.isClosed() || !route.nodes().contains(foreign)) verdicts.remove(foreign);
        else judge(foreign);
    }

    private void after(long millis, Runnable task) {
        route.loop.eventLoop.schedule(task, Math.max(0, millis), TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Boolean> askTheOthers(Node foreign) {
        CompletableFuture<Boolean> verdict = new CompletableFuture<>();
        Set<String> ownVoters = new HashSet<>();
        List<CompletableFuture<Void>> answers = new ArrayList<>();
        for (Node other : route.nodes()) {
            if (other.equals(foreign)) continue;
            answers.add(Unary.status(route, other, STATUS_TIMEOUT).thenAccept(status -> {
                if (!isOwnVoter(status)) return;
                ownVoters.add(status.node());
                if (outweigh(ownVoters.size(), voters(status), foreign)) verdict.complete(true);
            }));
        }
        CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .whenComplete((all, failure) -> verdict.complete(false));
        return verdict;
    }

    private boolean isOwnVoter(NodeStatus status) {
        return status.history() != null
                && status.history().equals(route.history())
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
