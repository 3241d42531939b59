package io.kestrel.client.decision;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Keys;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;

/**
 * Runs a client's decisions. Those that would conflict with each other queue in one {@link Lane}, which sends them as a
 * group, and a crowd on one large limit passes a {@link Gate}. All others run side by side. Applications reach it through
 * the client's {@code decide}.
 *
 * <p>Confined to one thread: the one behind {@code loop}.
 */
public final class Decider {
    private final Store store;
    private final Executor loop;
    private final Rests rests;
    private final int mostPending;
    private final Map<Query, Lane> lanes = new HashMap<>();
    private final Map<Query, Gate> gates = new HashMap<>();

    /** A decision alone in its lane needs no watching: its read or append has the same deadline as it has. */
    private final Set<Lane> sharedLanes = new HashSet<>();

    private int pending;

    public Decider(Store store, Executor loop, ScheduledExecutorService timer, int mostPending) {
        this.rests = new Rests(loop, timer);
        this.store = store;
        this.loop = loop;
        this.mostPending = mostPending;
    }

    public <R> void decide(Decision<R> decision, long deadlineNanos, CompletableFuture<Outcome<R>> outcome) {
        Pending<R> call = new Pending<>(decision, deadlineNanos, outcome);
        if (pending >= mostPending) {
            call.fail(new AppendResult.Refused(
                    "this client already has " + pending + " decisions under way", Duration.ofMillis(100)));
            return;
        }
        pending++;
        Decision.Bound<R> large = decision.largeLimit();
        if (large == null) {
            join(call, decision.exclusiveQueries());
            return;
        }
        gates.computeIfAbsent(large.limit().taken(), limited -> new Gate(limited, rests, this::passed))
                .arrive(call);
    }

    /** For a decision that was never begun. It keeps its key, with which its caller may be settling an earlier Unknown. */
    public static <R> Outcome<R> refused(Decision<R> decision, AppendResult.Refused why) {
        return new Outcome.Failed<>(why, decision.key != null ? decision.key : Keys.next(), 0);
    }

    /** Answers those whose deadline has passed while they were waiting for others. */
    public void expire(long nowNanos) {
        if (sharedLanes.isEmpty() && gates.isEmpty()) return;
        gates.values().removeIf(gate -> gate.isIdle(nowNanos));
        // Answers run the caller's code, which may decide again, so they wait until the walk is over.
        Stream.concat(
                        sharedLanes.stream().flatMap(Lane::calls),
                        gates.values().stream().flatMap(gate -> gate.waiting.stream()))
                .filter(call -> nowNanos - call.deadlineNanos >= 0 && !call.outcome.isDone())
                .toList()
                .forEach(call -> call.abandon("the deadline passed before the decision was settled"));
    }

    /** The client is closing, so that whatever waits should now fail quickly. */
    public void close() {
        rests.endAll();
    }

    private void passed(Gate gate, Pending<?> call) {
        call.needsFreshRead = gate.expectsNo();
        join(call, gate.expectsNo() ? List.of(gate.limited) : call.decision.exclusiveQueries());
    }

    private void join(Pending<?> call, List<Query> contested) {
        for (Query query : contested) {
            Lane busy = lanes.get(query);
            if (busy == null) continue;
            sharedLanes.add(busy);
            busy.join(call);
            return;
        }
        Lane lane = new Lane(store, loop, rests, contested, this);
        for (Query query : contested) lanes.put(query, lane);
        lane.join(call);
    }

    /** The call has its outcome, and its lane has let go of it. */
    void left(Pending<?> call) {
        pending--;
        if (call.gate != null) call.gate.left(call);
    }

    void retire(Lane lane, List<Query> queries) {
        if (!sharedLanes.isEmpty()) sharedLanes.remove(lane);
        for (Query query : queries) lanes.remove(query, lane);
    }
}
