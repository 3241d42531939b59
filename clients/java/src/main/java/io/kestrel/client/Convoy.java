package io.kestrel.client;

import io.kestrel.client.flow.Promise;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.FailedMember;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.protocol.direct.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Appends that must be judged in order, by a leader that keeps none between requests. They travel as one group, so that a burst on one
 * tag does not take a round trip for each. In a group those behind a failed member fall with it. Here they did not assume it, so they
 * go back to their places.
 */
final class Convoy {
    // Well inside the store's limits on one request, and little to send again behind a member that fails.
    private static final int MOST_MEMBERS = 64;
    private static final int MOST_EVENTS = 1_000;
    private static final int MOST_DATA_BYTES = 1 << 20;

    private static final Duration LONGEST_LOOK = Duration.ofSeconds(1);

    private static final Refused NOT_JUDGED =
            new Refused("an earlier append on one of its tags has no answer yet", Duration.ZERO);

    private final Route route;
    private final List<AppendCall> calls = new ArrayList<>();
    private final List<Append> members = new ArrayList<>();

    /**
     * Those that are not sent, since they lose if a member before them commits, each with that member's number. If it does not, neither
     * does any behind it, so nobody passes them.
     */
    private final Map<AppendCall, Integer> rivals = new LinkedHashMap<>();

    /** Members and rivals, in their order. */
    private final List<AppendCall> all = new ArrayList<>();

    private final Set<String> keys = new HashSet<>();
    private int events;
    private long dataBytes;

    Convoy(Route route) {
        this.route = route;
    }

    /** Returns false if it cannot travel with those before it. */
    boolean add(AppendCall call) {
        Append append = call.loneAppend();
        if (append == null || call.isDone() || all.size() == MOST_MEMBERS) return false;
        AppendCall first = calls.isEmpty() ? call : calls.get(0);
        int allEvents = events + append.events().size();
        long allBytes = dataBytes
                + append.events().stream()
                        .mapToLong(event -> event.data().size())
                        .sum();
        if (allEvents > MOST_EVENTS
                || allBytes > MOST_DATA_BYTES
                || !Objects.equals(call.onlyIn, first.onlyIn)
                || !Objects.equals(call.madeIn, first.madeIn)
                || !keys.add(append.key())) return false;
        all.add(call);
        for (int i = 0; i < members.size(); i++) {
            if (!wouldBreak(members.get(i), append)) continue;
            rivals.put(call, i);
            return true;
        }
        events = allEvents;
        dataBytes = allBytes;
        calls.add(call);
        members.add(append.withNeverSent(false));
        return true;
    }

    private boolean wouldBreak(Append earlier, Append later) {
        return later.condition().clauses().stream()
                .filter(clause -> clause.tolerate() == 0 && clause.after().value() <= route.lastSeen())
                .anyMatch(clause -> earlier.events().stream().anyMatch(clause.query()::matches));
    }

    void start() {
        long deadlineNanos = calls.get(0).deadlineNanos;
        for (AppendCall call : calls) {
            call.attempts++;
            if (call.deadlineNanos - deadlineNanos < 0) deadlineNanos = call.deadlineNanos;
        }
        var group = new AppendCall(route, new Group(Condition.NONE, members), false, deadlineNanos, this::onAnswers);
        group.madeIn = calls.get(0).madeIn;
        group.onlyIn = calls.get(0).onlyIn;
        group.isAConvoy = true;
        calls.forEach(call -> call.carrier = group);
        route.startAtOnce(group);
    }

    private void onAnswers(List<AppendResult> answers) {
        // An Invalid may be about the group, or another member. The first finds out alone, and the rest go on together.
        if (answers.get(0) instanceof Invalid && calls.get(0).place != null)
            Objects.requireNonNull(calls.get(0).place).alone = true;
        List<AppendCall> open = new ArrayList<>(all);
        for (int i = 0; i < calls.size(); i++) {
            AppendCall call = calls.get(i);
            AppendResult answer = answers.get(i);
            boolean isItsOwn = !(answer instanceof Invalid
                    || (answer instanceof Conflict conflict && conflict.cause() instanceof FailedMember));
            call.carrier = null;
            call.countAsSent();
            if (call.settle(new Answer.ToAnyCall(isItsOwn ? answer : NOT_JUDGED), call.attempts)) open.remove(call);
        }
        rivals.forEach((rival, member) -> {
            if (answers.get(member) instanceof AppendResult.Committed won && !won.duplicate()) rival.leavePlace();
        });
        if (answers.stream()
                .anyMatch(answer -> answer instanceof Conflict lost && lost.cause() instanceof BrokenClause))
            setSureLosersFree(open);
        else sendAgain(open);
    }

    /**
     * Each loser would fail a convoy of its own. But a clause that committed events break stays broken, so such an append gets the same answer
     * whenever it is judged, and needs no place.
     */
    private void setSureLosersFree(List<AppendCall> open) {
        List<Clause> clauses = open.stream()
                .flatMap(call -> clausesOf(call).stream())
                .distinct()
                .toList();
        if (clauses.isEmpty()) {
            sendAgain(open);
            return;
        }
        Read counts = new Read(
                clauses.stream()
                        .map(clause -> Selection.count(clause.query()).after(clause.after()))
                        .toList(),
                Consistency.ANY);
        Promise<ReadResult> found = new Promise<>();
        found.whenComplete((result, unanswered) -> {
            Set<Clause> broken = new HashSet<>();
            for (int i = 0; unanswered == null && i < clauses.size(); i++) {
                if (result.matches().get(i).count() > clauses.get(i).tolerate()) broken.add(clauses.get(i));
            }
            for (AppendCall call : open) {
                if (clausesOf(call).stream().anyMatch(broken::contains)) call.leavePlace();
            }
            sendAgain(open);
        });
        var read = new ReadCall.OfEvents(route, counts, true, true, Route.deadline(LONGEST_LOOK), found);
        read.internal = true;
        route.startAtOnce(read);
    }

    private static List<Clause> clausesOf(AppendCall call) {
        return Objects.requireNonNull(call.loneAppend()).condition().clauses();
    }

    private void sendAgain(List<AppendCall> open) {
        // The last first, so that the first finds the others waiting.
        route.loop.later(() -> {
            for (int i = open.size() - 1; i >= 0; i--) {
                if (!open.get(i).isDone()) route.dispatch(open.get(i));
            }
        });
    }
}
