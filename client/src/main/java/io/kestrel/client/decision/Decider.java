package io.kestrel.client.decision;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Runs a client's decisions. Those that would conflict with each other queue in one {@link Lane}, which sends them as a
 * group; all others run side by side. Applications reach it through the client's {@code decide}.
 *
 * <p>Confined to one thread: the one behind {@code loop}.
 */
public final class Decider {
    private final Store store;
    private final Executor loop;
    private final int mostPending;
    private final Map<Query, Lane> laneByQuery = new HashMap<>();
    private final Set<Lane> lanes = new HashSet<>();
    private int pending;

    public Decider(Store store, Executor loop, int mostPending) {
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
        laneFor(decision.exclusiveQueries()).join(call);
    }

    /** Answers those whose deadline has passed, even if their lane is still waiting on behalf of others. */
    public void expire(long nowNanos) {
        if (lanes.isEmpty()) return;
        // Answers run the caller's code, which may decide again, so they wait until the walk is over.
        List<Pending<?>> late = new ArrayList<>();
        for (Lane lane : lanes) lane.collectLate(nowNanos, late);
        for (Pending<?> call : late) call.abandon("the deadline passed before the decision was settled");
    }

    private Lane laneFor(List<Query> exclusive) {
        for (Query query : exclusive) {
            Lane busy = laneByQuery.get(query);
            if (busy != null) return busy;
        }
        Lane lane = new Lane(store, loop, exclusive, this);
        lanes.add(lane);
        for (Query query : exclusive) laneByQuery.put(query, lane);
        return lane;
    }

    void left(int calls) {
        pending -= calls;
    }

    void retire(Lane lane, List<Query> queries) {
        lanes.remove(lane);
        for (Query query : queries) laneByQuery.remove(query, lane);
    }
}
