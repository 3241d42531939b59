package io.kestrel.lab.check;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges one request: where its members landed, and every answer that any attempt got. */
final class RequestCheck {
    /** For the way back to the client, and for a busy machine to schedule both ends. */
    private static final long DEADLINE_SLACK_MILLIS = 3_000;

    private final Fact.Request request;
    private final FinalLog log;
    private final Survey survey;
    private final Verdict verdict;
    private final boolean faultsKnown;
    /** Each member's first position, or 0 if it is not in the log. */
    private final long[] landed;

    private final long firstSent;

    RequestCheck(Fact.Request request, FinalLog log, Survey survey, boolean faultsKnown, Verdict verdict) {
        this.request = request;
        this.log = log;
        this.survey = survey;
        this.faultsKnown = faultsKnown;
        this.verdict = verdict;
        landed = request.members().stream()
                .mapToLong(member -> log.positionOf(member.events()[0]))
                .toArray();
        firstSent = request.firstSent();
    }

    void run() {
        for (int member = 0; member < landed.length; member++) {
            checkAtomic(member);
            if (landedHere(member)) checkLanding(member);
            checkAnswersTogether(member);
        }
        for (Fact.Attempt attempt : request.attempts()) {
            checkDeadline(attempt);
            if (survey.noMajorityThroughout(firstSent, attempt.call().end())) {
                boolean committed = landedHere(0) && attempt.answers().getFirst() instanceof Answer.Committed;
                require(
                        Promise.NO_COMMIT_WITHOUT_MAJORITY,
                        !committed,
                        0,
                        "was sent and acknowledged with no majority");
            }
            for (int member = 0; member < landed.length; member++) checkAnswer(attempt, member);
        }
    }

    private void checkAtomic(int member) {
        long[] events = request.members().get(member).events();
        boolean together = IntStream.range(0, events.length)
                .allMatch(i -> log.positionOf(events[i]) == (landed[member] == 0 ? 0 : landed[member] + i));
        require(Promise.ATOMIC, together, member, "is in the log in part or in pieces");
    }

    private void checkLanding(int member) {
        long position = landed[member];
        if (member == 0) request.shared().forEach(guard -> checkHeld(guard, member));
        else
            require(
                    Promise.GROUPS_IN_ORDER,
                    landedHere(member - 1) && position == lastOf(member - 1) + 1,
                    member,
                    "does not follow the member before it");
        request.members().get(member).guards().forEach(guard -> checkHeld(guard, member));
        require(
                Promise.REAL_TIME_ORDER,
                position > survey.acknowledgedBefore(firstSent),
                member,
                "lies before an append that was acknowledged before it was sent");
    }

    private void checkHeld(Guard guard, int member) {
        long before = landed[member] - 1;
        boolean held = guard.after() <= before && log.count(guard.filter(), guard.after(), before) <= guard.tolerate();
        verdict.require(
                Promise.CONDITIONAL,
                held,
                () -> describe(
                        member,
                        "committed though " + log.count(guard.filter(), guard.after(), before) + " events matched "
                                + guard));
    }

    private void checkAnswersTogether(int member) {
        List<Answer> answers = request.attempts().stream()
                .map(attempt -> attempt.answers().get(member))
                .toList();
        boolean onlyRefused = answers.stream().allMatch(Answer.Refused.class::isInstance);
        if (onlyRefused)
            require(Promise.REFUSED_WAS_NOT_APPLIED, !landedHere(member), member, "was Refused every time");
        else if (!request.members().get(member).key().isEmpty())
            require(
                    Promise.EVERY_CALL_SETTLES,
                    answers.stream().anyMatch(Answer::settles),
                    member,
                    "never got a final answer");

        long originals = answers.stream()
                .filter(answer -> answer instanceof Answer.Committed committed && !committed.duplicate())
                .count();
        require(
                Promise.ONCE,
                originals <= (request.members().get(member).committedEarlier() ? 0 : 1),
                member,
                "was repeated, and the repeat was not marked duplicate");
    }

    private void checkDeadline(Fact.Attempt attempt) {
        Call call = attempt.call();
        long lateMillis = (call.end() - call.start()) / 1_000 - attempt.timeoutMillis() - DEADLINE_SLACK_MILLIS;
        // Our own client keeps its deadline whatever the nodes do. Over HTTP only the node can, and only while it runs.
        boolean overHttp = call.route() == Call.Route.HTTP || call.route() == Call.Route.DCB;
        if (lateMillis > 0 && overHttp && (!faultsKnown || survey.nodeWasStoppedDuring(call))) return;
        // A wait for a core is a clue and no excuse: the node's own threads may be what kept the cores busy.
        verdict.require(
                Promise.ANSWERED_IN_TIME,
                lateMillis <= 0,
                () -> "answered late, while a thread of its node waited %d ms for a core: %s"
                        .formatted(survey.starvedMicrosDuring(call) / 1_000, Verdict.show(attempt)));
    }

    private void checkAnswer(Fact.Attempt attempt, int member) {
        switch (attempt.answers().get(member)) {
            case Answer.Committed committed -> {
                boolean there = landed[member] != 0
                        && committed.first() == landed[member]
                        && committed.last() == lastOf(member);
                require(Promise.DURABLE, there, member, "is not where it was acknowledged");
            }
            case Answer.BrokenGuard conflict -> checkConflict(conflict, attempt, member);
            case Answer.FailedMember(int blamed) -> {
                require(Promise.CONFLICT_IS_FINAL, landed[member] == 0, member, "conflicted, yet is in the log");
                boolean failed = blamed >= 0
                        && blamed < member
                        && !(attempt.answers().get(blamed) instanceof Answer.Committed committed
                                && !committed.duplicate());
                require(Promise.CONFLICT_IS_TRUE, failed, member, "blames a member that did not fail");
                checkKeyCameFirst(attempt, member);
            }
            case Answer.Invalid invalid ->
                require(
                        Promise.INVALID_IS_TRUE,
                        landed[member] == 0 && isTrue(invalid, attempt, member),
                        member,
                        "is valid");
            case Answer.Declined _, Answer.RuleError _, Answer.Refused _, Answer.Unknown _ -> {}
        }
    }

    private void checkConflict(Answer.BrokenGuard conflict, Fact.Attempt attempt, int member) {
        require(Promise.CONFLICT_IS_FINAL, landed[member] == 0, member, "conflicted, yet is in the log");
        List<Guard> guards = guardsOf(member);
        long position = conflict.position();
        boolean broken = conflict.guard() >= 0
                && conflict.guard() < guards.size()
                && breaks(position, guards.get(conflict.guard()));
        // Shared guards are checked once. If the first member committed, they held.
        boolean sharedButHeld = conflict.guard() < request.shared().size() && landedHere(0);
        require(
                Promise.CONFLICT_IS_TRUE,
                broken && !sharedButHeld,
                member,
                "names a guard that its position does not break");

        long keyAt = survey.firstPositionOf(request.members().get(member).key());
        if (broken && keyAt != 0 && keyAt <= position) {
            // A Conflict that is held back may name a newer event than it was decided on.
            Guard guard = guards.get(conflict.guard());
            boolean decidedFirst = log.count(guard.filter(), guard.after(), keyAt - 1) > guard.tolerate();
            require(Promise.ONCE, decidedFirst, member, "conflicted in a log that already held its key");
        }
        checkKeyCameFirst(attempt, member);
        if (conflict.missed() != null) checkMissed(conflict.missed(), guards, member);
    }

    /** Wherever the position that a Conflict names lies, a key that anyone had seen committed must have been found. */
    private void checkKeyCameFirst(Fact.Attempt attempt, int member) {
        long keyAt = survey.firstPositionOf(request.members().get(member).key());
        require(
                Promise.ONCE,
                keyAt == 0 || keyAt > survey.knownBefore(attempt.call().start()),
                member,
                "conflicted though its key was known to be committed before it was sent");
    }

    private boolean breaks(long position, Guard guard) {
        return position > guard.after()
                && log.count(guard.filter(), position - 1, position) == 1
                && log.count(guard.filter(), guard.after(), position) > guard.tolerate();
    }

    private void checkMissed(Answer.Missed missed, List<Guard> guards, int member) {
        long[] given = missed.events().positions();
        long[] due = guards.stream()
                .flatMapToLong(guard -> Arrays.stream(
                        log.matches(guard.filter(), guard.after(), missed.head(), false, given.length + 1)))
                .sorted()
                .distinct()
                .toArray();
        boolean right = missed.head() <= log.end()
                && log.holds(missed.events())
                && Arrays.equals(given, missed.truncated() ? Arrays.copyOf(due, given.length) : due);
        require(Promise.MISSED_EVENTS_ARE_RIGHT, right, member, "was given other events than it missed");
        require(
                Promise.HEADS_NEVER_SPLIT,
                !survey.splitsAnAppendOrGroup(missed.head()),
                member,
                "was given a head inside an append or group");
    }

    private boolean isTrue(Answer.Invalid invalid, Fact.Attempt attempt, int member) {
        return switch (invalid.reason()) {
            case KEY_REUSED ->
                survey.firstPositionOf(request.members().get(member).key()) != 0;
            case BEYOND_HEAD -> {
                long known = survey.knownBefore(attempt.call().start());
                yield guardsOf(member).stream().anyMatch(guard -> guard.after() > known);
            }
            case OTHER -> {
                Fact.Member sent = request.members().get(member);
                yield sent.caps().stream().anyMatch(cap -> cap.isMalformedFor(sent.labels()));
            }
        };
    }

    private List<Guard> guardsOf(int member) {
        return Stream.concat(request.shared().stream(), request.members().get(member).guards().stream())
                .toList();
    }

    private boolean landedHere(int member) {
        return landed[member] != 0 && !request.members().get(member).committedEarlier();
    }

    private long lastOf(int member) {
        return landed[member] + request.members().get(member).events().length - 1;
    }

    private void require(Promise promise, boolean held, int member, String complaint) {
        verdict.require(promise, held, () -> describe(member, complaint));
    }

    private String describe(int member, String complaint) {
        return "key %s (member %d, %s) %s: %s"
                .formatted(
                        request.members().get(member).key(),
                        member,
                        landed[member] == 0 ? "not in the log" : "at " + landed[member],
                        complaint,
                        Verdict.show(request));
    }
}
