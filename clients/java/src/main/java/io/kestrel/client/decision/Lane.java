package io.kestrel.client.decision;

import io.kestrel.client.flow.Receiver;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Missed;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decisions that contend for one query, served in rounds, oldest first. A round reads once, decides for each in turn and
 * sends one group. Nearly every lane holds a single decision for a single round.
 */
final class Lane {
    private static final Logger LOG = LoggerFactory.getLogger(Lane.class);

    // Well inside the store's limits on one request.
    private static final int MOST_QUERY_ITEMS = 900;
    private static final int MOST_QUERY_NAMES = 14_000;
    private static final int MOST_DATA_BYTES = 1 << 20;

    /** Rounds start small. Hundreds of clients may have the same crowd, and all their first groups but one will lose. */
    private static final int ROUND_GROWTH = 6;

    /** A Conflict that takes this long was held until its turn. The next round will probably win, so it should be worth a commit. */
    private static final long HELD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int LEAST_IN_A_TURN = 64;

    /** Rounds that only say no need no commit, so they can be short enough not to hold up the loop's other calls. */
    private static final int MOST_NOES = 16;

    private final Decider decider;
    private final List<PendingDecision<?>> queue = new ArrayList<>(1);
    private Readings readings = Readings.NONE;
    private int roundSize = 1;

    /** What it stands for in {@link Decider#writers}: each fact that its first decision changes, until another joins on one. */
    private List<Fact.Subject> claims = List.of();

    private boolean shared;

    private boolean lostLastRound;

    /** It has just won against rivals, whose turn it is now. The next round will lose, so it need only take a place in line. */
    private boolean expectsToLose;

    /** The last round only said no. The next probably will too, which takes a fresh read. */
    private boolean expectsNo;

    /** Of this round's lone decision. Its balance is among the readings. */
    private SpentLimits.@Nullable Suspect suspect;

    Lane(Decider decider, PendingDecision<?> first) {
        this.decider = decider;
        queue.add(first);
    }

    void join(PendingDecision<?> call, Fact.Subject contested) {
        queue.add(call);
        if (!shared) {
            shared = true;
            dropClaims();
            claims = List.of(contested);
            decider.writers.put(contested, this);
        }
        // A lane has one call in flight however many wait in it, so they must not keep other decisions from starting.
        call.releasePlace();
    }

    void startRound() {
        try {
            readOrDecide();
        } catch (Throwable bug) {
            fail(bug);
        }
    }

    /** Nobody else would start the next round, so a lane that has failed must not keep its decisions, or its facts. */
    private void fail(Throwable bug) {
        dropClaims();
        Refused why = new Refused("the client failed: " + bug, Duration.ZERO);
        for (PendingDecision<?> call : List.copyOf(queue)) {
            if (call.needsARound()) call.giveUp(why);
        }
        queue.clear();
        LOG.error("A round of decisions failed", bug);
    }

    private void readOrDecide() {
        if (isOver()) return;
        List<PendingDecision<?>> round = oldest();
        if (!expectsToLose) roundSize = Math.min(ROUND_GROWTH * roundSize, MOST_QUERY_ITEMS);
        List<Selection> selections = selectionsOf(round);
        suspect = shared || round.get(0).alone ? null : decider.spent().suspectOf(round.get(0).decision);
        if (suspect != null) selections = suspect.addedTo(selections);
        boolean fresh = expectsNo || suspect != null;
        for (int i = 0; i < round.size(); i++) fresh |= round.get(i).needsFreshRead;

        if (selections.isEmpty()) decideAndAppend(round, Position.START);
        else if (!fresh && readings.cover(selections)) decideAndAppend(round, null);
        else read(round, selections, fresh);
    }

    private boolean isOver() {
        queue.removeIf(call -> !call.needsARound());
        if (queue.isEmpty()) {
            dropClaims();
        } else if (shared && claims.isEmpty()) {
            queue.forEach(decider::start);
            queue.clear();
        }
        return queue.isEmpty();
    }

    /** Never recursive, and with no stack of callers' callbacks beneath it. */
    private void endRound() {
        if (!isOver()) (queue.size() == 1 ? decider.loop : decider.yielding).execute(this::startRound);
    }

    private List<PendingDecision<?>> oldest() {
        if (queue.size() == 1 || expectsToLose || queue.get(0).alone) return List.of(queue.get(0));
        List<PendingDecision<?>> round = new ArrayList<>();
        Set<String> keys = new HashSet<>();
        int items = 0;
        int names = 0;
        int most = expectsNo ? Math.min(roundSize, MOST_NOES) : roundSize;
        for (PendingDecision<?> call : queue) {
            items += 2 * call.decision.limitCount();
            for (Fact<?> fact : call.decision.facts) {
                List<Query.Item> ofFact = fact.selection().query().items();
                items += Math.max(1, ofFact.size());
                for (Query.Item item : ofFact)
                    names += item.types().size() + item.tags().size();
            }
            boolean fits = items <= MOST_QUERY_ITEMS && names <= MOST_QUERY_NAMES;
            if (!round.isEmpty() && (!fits || round.size() == most || call.alone)) break;
            if (call.decision.key == null || keys.add(call.decision.key)) round.add(call);
        }
        return round;
    }

    private void read(List<PendingDecision<?>> round, List<Selection> selections, boolean fresh) {
        Read read = new Read(selections, fresh ? Consistency.FRESH : Consistency.ANY);
        decider.store.read(read, lastDeadline(round), new Receiver<>() {
            @Override
            public void onAnswer(ReadResult result) {
                if (round.size() == 1) decideOn(result);
                else decider.yielding.execute(() -> decideOn(result));
            }

            private void decideOn(ReadResult result) {
                try {
                    readings = Readings.of(selections, result);
                    decideAndAppend(round, fresh ? result.head() : null);
                } catch (Throwable bug) {
                    fail(bug);
                }
            }

            // An invalid read does not say whose fact is at fault, so each then reads for itself.
            @Override
            public void onFailure(Throwable why) {
                if (why instanceof InvalidRequestException && (round.size() > 1 || suspect != null))
                    round.forEach(call -> call.alone = true);
                else round.forEach(call -> call.fail(why));
                endRound();
            }
        });
    }

    /** @param freshHead set if every reading comes from one fresh read, begun after all of these calls */
    private void decideAndAppend(List<PendingDecision<?>> round, @Nullable Position freshHead) {
        GroupDraft draft = new GroupDraft(readings, wantsMissed(round));
        List<PendingDecision<?>> members = new ArrayList<>(round.size());
        for (int i = 0; i < round.size() && draft.dataBytes() <= MOST_DATA_BYTES; i++) {
            PendingDecision<?> call = round.get(i);
            if (!call.needsARound()) continue;
            if (!draft.canTake(call.decision)) {
                roundSize = i;
                break;
            }
            if (decide(call, draft, freshHead)) members.add(call);
        }
        expectsNo = members.isEmpty();
        expectsToLose = false;
        if (members.isEmpty() || isOverItsLimit(members.get(0), draft, freshHead) || yieldsToAnotherLane(draft)) {
            endRound();
            return;
        }
        Group group = draft.build();
        for (int i = 0; i < members.size(); i++) {
            members.get(i).keyIsKnown = true;
            members.get(i).appending = true;
        }
        long sentNanos = System.nanoTime();
        decider.store.append(group, false, lastDeadline(members), answers -> {
            try {
                boolean hasTheTurn =
                        lostAClause(answers.get(0)) && queue.size() > 1 && System.nanoTime() - sentNanos > HELD_NANOS;
                if (hasTheTurn) roundSize = Math.max(roundSize, LEAST_IN_A_TURN);
                settle(group, members, answers, freshHead != null, hasTheTurn);
            } catch (Throwable bug) {
                fail(bug);
            }
        });
    }

    /** If so, it has been told no. */
    private boolean isOverItsLimit(PendingDecision<?> only, GroupDraft draft, @Nullable Position freshHead) {
        if (suspect == null || freshHead == null || !decider.spent().declines(draft.first(), suspect, readings))
            return false;
        only.onLimitReached(suspect.index(), freshHead);
        return true;
    }

    /** Counts and types are cheaper to read again than their events are to fetch, unless the same round keeps losing, and has to be quick. */
    private boolean wantsMissed(List<PendingDecision<?>> round) {
        return readings.holdEvents() || (lostLastRound && round.size() == queue.size());
    }

    private static boolean lostAClause(AppendResult answer) {
        return answer instanceof Conflict conflict && conflict.cause() instanceof BrokenClause;
    }

    /** Returns whether the call became a member of the group. */
    private static <R> boolean decide(PendingDecision<R> call, GroupDraft draft, @Nullable Position freshHead) {
        call.needsFreshRead = false;
        Consumer<Position> ending;
        try {
            Verdict<R> verdict = draft.verdictOf(call.decision);
            if (verdict instanceof Verdict.Yes<R> yes) {
                draft.add(yes.events(), call.key(), !call.keyIsKnown, call.tracing);
                return true;
            }
            ending = head -> call.onNo(((Verdict.No<R>) verdict).reason(), head);
        } catch (Throwable fromItsCode) {
            // Checked ones too: code in Kotlin or Scala throws them undeclared.
            ending = head -> call.onThrow(fromItsCode);
        }
        // A "no" or an exception appends nothing, so no condition guards it. It stands only on a fresh read of
        // committed events.
        if (draft.sawEarlierMembers()) return false;
        if (freshHead == null) call.needsFreshRead = true;
        else ending.accept(freshHead);
        return false;
    }

    /** Only now is it known which facts the round changes. Returns true if its one decision has gone to wait elsewhere. */
    private boolean yieldsToAnotherLane(GroupDraft draft) {
        if (shared) {
            if (!draft.changes(claims.get(0).query())) dropClaims();
            return false;
        }
        dropClaims();
        PendingDecision<?> only = queue.get(0);
        if (decider.joinAWriter(only, this)) {
            queue.clear();
            return true;
        }
        List<Fact<?>> facts = only.decision.facts;
        if (!facts.isEmpty()) claims = new ArrayList<>(facts.size());
        for (int i = 0; i < facts.size(); i++) {
            Fact.Subject subject = facts.get(i).subject;
            if (draft.changes(subject.query()) && decider.writers.putIfAbsent(subject, this) == null)
                claims.add(subject);
        }
        return false;
    }

    private void dropClaims() {
        for (int i = 0; i < claims.size(); i++) decider.writers.remove(claims.get(i), this);
        claims = List.of();
    }

    /** @param hasTheTurn its Conflict then names the latest win, which any later read of this client includes */
    private void settle(
            Group group,
            List<PendingDecision<?>> members,
            List<AppendResult> answers,
            boolean readWasFresh,
            boolean hasTheTurn) {
        boolean caughtUp = answers.get(0) instanceof Conflict conflict && catchUp(group, conflict);
        if (!caughtUp) readings = Readings.NONE;
        boolean lostToARival = false;
        for (int i = 0; i < members.size(); i++) {
            PendingDecision<?> call = members.get(i);
            AppendResult answer = answers.get(i);
            call.appending = false;
            // Every later member falls with one that is Declined, and each of them may be Declined in turn.
            if (answer instanceof Declined) roundSize = 1;
            if (answer instanceof Conflict) {
                lostToARival |= lostAClause(answer);
                if (lostToARival) call.conflicts++;
                call.needsFreshRead = !caughtUp && !hasTheTurn;
            } else if (answer instanceof Invalid invalid
                    && invalid.kind() != Invalid.Kind.KEY_REUSED
                    && members.size() > 1) {
                call.alone = true;
            } else if (answer instanceof Invalid invalid
                    && PendingDecision.isAboutItsVerdict(invalid)
                    && !readWasFresh) {
                // Its condition was never judged, so like an exception it stands only on a fresh read.
                call.needsFreshRead = true;
            } else {
                call.onAnswer(answer);
            }
        }
        expectsToLose = lostLastRound && !lostToARival;
        lostLastRound = lostToARival;
        endRound();
    }

    /** Learns from the first member's conflict, if it says enough. The other members fell with that one. */
    private boolean catchUp(Group group, Conflict conflict) {
        Missed missed = conflict.missed();
        if (missed == null || missed.truncated() || !(conflict.cause() instanceof BrokenClause broken)) return false;
        List<Clause> sharedClauses = group.shared().clauses();
        readings.catchUp(
                broken.clause() < sharedClauses.size()
                        ? sharedClauses
                        : group.members().get(0).condition().clauses(),
                missed);
        return true;
    }

    private static List<Selection> selectionsOf(List<PendingDecision<?>> round) {
        if (round.size() == 1) {
            List<Fact<?>> facts = round.get(0).decision.facts;
            Selection[] selections = new Selection[facts.size()];
            for (int i = 0; i < selections.length; i++)
                selections[i] = facts.get(i).selection();
            return List.of(selections);
        }
        Set<Selection> distinct = new LinkedHashSet<>();
        for (PendingDecision<?> call : round) {
            for (Fact<?> fact : call.decision.facts) distinct.add(fact.selection());
        }
        return List.copyOf(distinct);
    }

    private static long lastDeadline(List<PendingDecision<?>> calls) {
        long last = calls.get(0).deadlineNanos;
        for (int i = 1; i < calls.size(); i++) {
            if (calls.get(i).deadlineNanos - last > 0) last = calls.get(i).deadlineNanos;
        }
        return last;
    }
}
