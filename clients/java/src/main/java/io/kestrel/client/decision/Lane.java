package io.kestrel.client.decision;

import io.kestrel.client.decision.GroupDraft.Refusal;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Missed;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decisions that contend for one query, served in rounds, oldest first. A round reads once, decides for each in turn and
 * sends one group. Most lanes hold a single decision for a single round.
 */
final class Lane {
    // Well inside the store's limits on one request.
    private static final int MOST_QUERY_ITEMS = 900;
    private static final int MOST_DATA_BYTES = 1 << 20;

    private static final int FIRST_WAVE = 14;

    private final Store store;
    private final Executor loop;
    private final Rests rests;
    private final List<Query> queries;
    private final Decider decider;
    private List<Pending<?>> queue = new ArrayList<>(2);
    private final Readings readings = new Readings();
    private boolean started;

    /** Made only for a crowd. */
    private @Nullable Waves waves;

    /** The next round may start at once: it has had its rest, or the store has just given it its turn. */
    private boolean due;

    Lane(Store store, Executor loop, Rests rests, List<Query> queries, Decider decider) {
        this.rests = rests;
        this.store = store;
        this.loop = loop;
        this.queries = queries;
        this.decider = decider;
    }

    void join(Pending<?> call) {
        queue.add(call);
        // Not at once, so that a crowd that arrives together shares the first round.
        if (!started) nextRound();
        started = true;
    }

    Stream<Pending<?>> calls() {
        return queue.stream();
    }

    private void startRound() {
        List<Pending<?>> done = new ArrayList<>(queue.size());
        List<Pending<?>> open = new ArrayList<>();
        for (Pending<?> call : queue) (call.outcome.isDone() ? done : open).add(call);
        queue = open;
        done.forEach(decider::left);
        if (queue.isEmpty()) {
            decider.retire(this, queries);
            return;
        }

        int most = mostInThisRound();
        if (most == 0) return;
        List<Pending<?>> round = oldest(most);
        boolean fresh = false;
        boolean known = true;
        for (Pending<?> call : round) {
            fresh |= call.needsFreshRead;
            known = known && readings.cover(call.selections);
        }
        if (known && !fresh) decideAndAppend(round, null);
        else read(round, fresh);
    }

    /** Never recursive, and with no stack of callers' callbacks beneath it. */
    private void nextRound() {
        loop.execute(this::startRound);
    }

    /** Zero if the round has been put off. */
    private int mostInThisRound() {
        boolean startsNow = due;
        due = false;
        if (waves == null && queue.size() >= Waves.CROWD) waves = new Waves(FIRST_WAVE);
        if (waves == null || !waves.applyTo(queue.size())) return Integer.MAX_VALUE;
        if (!startsNow) {
            due = true;
            rests.after(waves.restNanos(), this::startRound);
            return 0;
        }
        return waves.next();
    }

    private List<Pending<?>> oldest(int most) {
        if (queue.size() == 1 || queue.get(0).alone) return List.of(queue.get(0));
        List<Pending<?>> round = new ArrayList<>();
        Set<String> keys = new HashSet<>();
        int items = 0;
        for (Pending<?> call : queue) {
            items += call.queryItems();
            if (!round.isEmpty() && (items > MOST_QUERY_ITEMS || round.size() == most || call.alone)) break;
            if (call.decision.key == null || keys.add(call.decision.key)) round.add(call);
        }
        return round;
    }

    private void read(List<Pending<?>> round, boolean fresh) {
        List<Selection> selections = selectionsOf(round);
        Read read = new Read(selections, fresh ? Consistency.FRESH : Consistency.ANY);
        store.read(read, lastDeadline(round)).whenComplete((result, failure) -> {
            if (failure == null) {
                readings.replace(selections, result);
                decideAndAppend(round, fresh ? result.head() : null);
                return;
            }
            if (failure instanceof InvalidRequestException && round.size() > 1)
                round.forEach(call -> call.alone = true);
            else round.forEach(call -> call.fail(failure));
            nextRound();
        });
    }

    /** @param freshHead set if every reading comes from one fresh read, begun after all of these calls */
    private void decideAndAppend(List<Pending<?>> round, @Nullable Position freshHead) {
        GroupDraft draft = new GroupDraft(readings);
        List<Pending<?>> members = new ArrayList<>(round.size());
        List<CompletableFuture<?>> lookUps = new ArrayList<>(0);
        for (Pending<?> call : round) {
            if (draft.dataBytes() > MOST_DATA_BYTES) break;
            if (!call.outcome.isDone() && decide(call, draft, freshHead, lookUps)) members.add(call);
        }
        if (members.isEmpty()) {
            nextRoundAfter(lookUps);
            return;
        }
        Group group = draft.build();
        members.forEach(call -> call.appending = true);
        store.append(group, lastDeadline(members)).thenAccept(answers -> {
            settle(group, members, answers, lookUps);
            nextRoundAfter(lookUps);
        });
    }

    /** Returns whether the call became a member of the group. */
    private <R> boolean decide(
            Pending<R> call, GroupDraft draft, @Nullable Position freshHead, List<CompletableFuture<?>> lookUps) {
        Refusal<R> refusal;
        try {
            refusal = draft.decide(call.decision, call.key());
        } catch (RuntimeException | Error fromTheRule) {
            call.outcome.completeExceptionally(fromTheRule);
            return false;
        }
        call.needsFreshRead = refusal != null && !refusal.assumesEarlierMembers();
        if (refusal == null) return true;

        // A "no" appends nothing, so no condition guards it. It stands only on a fresh read of committed events.
        if (freshHead == null || refusal.assumesEarlierMembers()) return false;
        Runnable decline = () -> call.decline(refusal.reason(), freshHead);
        if (call.mayHaveSucceededBefore())
            lookUps.add(acceptEarlierSuccess(call, Consistency.atLeast(freshHead), decline));
        else decline.run();
        return false;
    }

    private void settle(
            Group group, List<Pending<?>> members, List<AppendResult> answers, List<CompletableFuture<?>> lookUps) {
        boolean caughtUp = answers.get(0) instanceof Conflict conflict && catchUp(group, conflict);
        if (!caughtUp) readings.clear();
        due = answers.get(0) instanceof Conflict;
        for (int i = 0; i < members.size(); i++) {
            Pending<?> call = members.get(i);
            AppendResult answer = answers.get(i);
            call.appending = false;
            if (answer instanceof Committed committed) {
                call.accept(committed);
            } else if (answer instanceof Conflict) {
                call.conflicts++;
                call.needsFreshRead = !caughtUp;
            } else if (answer instanceof Invalid invalid && invalid.kind() == Invalid.Kind.KEY_REUSED) {
                // The key names the decision, whose events may differ now that the facts do.
                lookUps.add(acceptEarlierSuccess(call, Consistency.FRESH, () -> call.fail(invalid)));
            } else if (answer instanceof Invalid && members.size() > 1) {
                call.alone = true;
            } else {
                call.fail(answer);
            }
        }
    }

    /** Learns from the first member's conflict, if it says enough. The other members fell with that one. */
    private boolean catchUp(Group group, Conflict conflict) {
        Missed missed = conflict.missed();
        if (missed == null || missed.truncated() || !(conflict.cause() instanceof BrokenClause broken)) return false;
        List<Clause> shared = group.shared().clauses();
        readings.catchUp(
                broken.clause() < shared.size()
                        ? shared
                        : group.members().get(0).condition().clauses(),
                missed);
        return true;
    }

    private CompletableFuture<?> acceptEarlierSuccess(Pending<?> call, Consistency consistency, Runnable otherwise) {
        return store.lookUp(call.key(), consistency, call.deadlineNanos).whenComplete((found, failure) -> {
            if (failure != null) call.fail(failure);
            else if (found.committed() == null) otherwise.run();
            else
                call.accept(new Committed(
                        found.committed().first(), found.committed().last(), true));
        });
    }

    private void nextRoundAfter(List<CompletableFuture<?>> lookUps) {
        if (lookUps.isEmpty()) nextRound();
        else
            CompletableFuture.allOf(lookUps.toArray(CompletableFuture<?>[]::new))
                    .whenComplete((done, failure) -> nextRound());
    }

    private static List<Selection> selectionsOf(List<Pending<?>> round) {
        if (round.size() == 1) return round.get(0).selections;
        Set<Selection> distinct = new LinkedHashSet<>();
        for (Pending<?> call : round) distinct.addAll(call.selections);
        return List.copyOf(distinct);
    }

    private static long lastDeadline(List<Pending<?>> calls) {
        long last = calls.get(0).deadlineNanos;
        for (Pending<?> call : calls) {
            if (call.deadlineNanos - last > 0) last = call.deadlineNanos;
        }
        return last;
    }
}
