package io.kestrel.lab.check;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Judges what limits, rules and closed keys did to requests. {@link RuleHistory} holds the log itself to the rules. */
record DeclineCheck(FinalLog log, Survey survey, RuleHistory rules, Verdict verdict) {
    void judge(Fact.Request request) {
        for (int index = 0; index < request.members().size(); index++) {
            var member = new Judged(request, index);
            checkLanding(member);
            if (member.member().pick() instanceof Picking pick) {
                require(Promise.ONCE, pick.hasOneOutcome(), member, () -> "was told of different picked tags");
                require(
                        Promise.NOTHING_INVENTED,
                        pick.hasGotARun(),
                        member,
                        () -> "has picked what it did not ask for");
            }
            for (Fact.Attempt attempt : request.attempts()) checkAnswer(member, attempt);
        }
    }

    void judge(Fact.Abandon abandon) {
        Answer answer = abandon.answer();
        long first = survey.firstPositionOf(abandon.key());
        boolean right = switch (answer) {
            case Answer.Committed committed ->
                first != 0 && committed.first() == first && committed.last() == survey.lastPositionOfAppendAt(first);
            case Answer.Declined declined ->
                declined.duplicate() || declined.ground().equals(Answer.Ground.ABANDONED);
            case Answer.Refused _, Answer.Unknown _ -> true;
            case Answer.BrokenGuard _, Answer.FailedMember _, Answer.RuleError _, Answer.Invalid _ -> false;
        };
        verdict.require(
                Promise.ABANDON_IS_RIGHT,
                right,
                () -> "the key's first position is " + first + ": " + Verdict.show(abandon));
        if (answer instanceof Answer.Refused) return;
        survey.closedKeys()
                .explain(abandon.key(), abandon.call().start(), (ground, _) -> ground.equals(Answer.Ground.ABANDONED));
    }

    private record Judged(Fact.Request request, int index) {
        Fact.Member member() {
            return request.members().get(index);
        }
    }

    private void checkLanding(Judged judged) {
        Fact.Member member = judged.member();
        long before = log.positionOf(member.events()[0]) - 1;
        if (before < 0 || member.committedEarlier()) return;
        if (member.notAfter() instanceof Long notAfter)
            require(
                    Promise.WITHIN_LIMITS,
                    log.timestampAt(before + 1) <= notAfter,
                    judged,
                    () -> "committed after its deadline, with the timestamp " + log.timestampAt(before + 1));
        for (Cap cap : member.caps()) {
            long balance = cap.balanceAt(log, before);
            long change = cap.changeBetween(log, before, before + member.events().length);
            boolean malformed = !member.labels().isEmpty() && cap.isMalformedFor(member.labels());
            require(
                    Promise.WITHIN_LIMITS,
                    !cap.forbids(balance, change) && !malformed,
                    judged,
                    () -> "committed at %d, and changed a balance of %d by %d, in spite of %s"
                            .formatted(before + 1, balance, change, cap));
        }
    }

    private void checkAnswer(Judged judged, Fact.Attempt attempt) {
        Call call = attempt.call();
        String key = judged.member().key();
        Answer answer = attempt.answers().get(judged.index());
        switch (answer) {
            case Answer.Declined(Answer.Ground ground, boolean duplicate) -> {
                checkNotInLog(judged);
                if (!duplicate || attempt.neverSent()) {
                    require(
                            Promise.DECLINED_IS_TRUE,
                            isTrue(ground, judged, call.start(), call.end()),
                            judged,
                            () -> "was not so at any moment of its call");
                }
            }
            case Answer.RuleError(String message) -> {
                checkNotInLog(judged);
                require(
                        Promise.DECLINED_IS_TRUE,
                        couldBreakRuleIn(message, judged.member(), call),
                        judged,
                        () -> "broke no rule of that name at any moment of its call");
            }
            case Answer.BrokenGuard _, Answer.FailedMember _ ->
                require(
                        Promise.DECLINED_IS_FINAL,
                        !survey.closedKeys().wasKnownClosedBefore(key, call.start()),
                        judged,
                        () -> "conflicted though its key was known to be closed before it was sent");
            case Answer.Committed _, Answer.Invalid _, Answer.Refused _, Answer.Unknown _ -> {}
        }
        if (answer instanceof Answer.Declined || answer instanceof Answer.Unknown) {
            survey.closedKeys()
                    .explain(key, call.start(), (ground, seenAt) -> isTrue(ground, judged, call.start(), seenAt));
        }
    }

    private void checkNotInLog(Judged judged) {
        long landed = log.positionOf(judged.member().events()[0]);
        require(Promise.DECLINED_IS_FINAL, landed == 0, judged, () -> "was Declined, yet is at " + landed);
    }

    /** Whether the store, judging this member at some moment between two times, can rightly have given this ground. */
    private boolean isTrue(Answer.Ground ground, Judged judged, long start, long end) {
        Fact.Member member = judged.member();
        if (ground.equals(Answer.Ground.STALE_RECEIPT))
            return member.labels().stream().anyMatch(event -> event.type().equals(ConsumerCheck.HANDLED));
        long position = ground.position();
        if (position < survey.knownBefore(start) || position > survey.furthestAt(end)) return false;
        // The condition comes first, then the deadline, the limits and the rules.
        Stream<Guard> guards = Stream.concat(
                judged.index() == 0 ? judged.request().shared().stream() : Stream.empty(), member.guards().stream());
        if (guards.anyMatch(guard -> log.count(guard.filter(), guard.after(), position) > guard.tolerate()))
            return false;
        if (member.caps().stream().anyMatch(cap -> cap.isMalformedFor(member.labels()))) return false;
        if (ground.saysNoneFits()) return member.pick() instanceof Picking pick && !pick.fitsAt(log, position);
        if (ground.lateAt() instanceof Long timestamp) return wasLate(judged, timestamp, position);
        Integer limit = ground.limit();
        if (limit != null)
            return limit >= 0
                    && limit < member.caps().size()
                    && fits(ground, member.caps().get(limit), member);
        String tag = ground.tag();
        if (tag == null || member.caps().stream().anyMatch(cap -> forbids(cap, member, position))) return false;
        return rules.possible(name -> name.equals(ground.rule()), position, position, start, end)
                .anyMatch(rule -> rule.covers(tag) && fits(ground, rule.on(tag), member));
    }

    /** A Declined that was not recorded does not move the log's time on. */
    private boolean wasLate(Judged judged, long timestamp, long position) {
        return judged.member().notAfter() instanceof Long notAfter
                && timestamp > notAfter
                && timestamp >= log.timestampAt(position)
                && (timestamp <= log.timestampAt(position + 1)
                        || judged.request().attempts().stream().anyMatch(Fact.Attempt::neverSent));
    }

    private boolean fits(Answer.Ground ground, Cap cap, Fact.Member member) {
        if (ground.missingAmount()) return cap.missesAnAmountIn(member.labels());
        return cap.atMost() == ground.atMost()
                && cap.balanceAt(log, ground.position()) == ground.balance()
                && forbids(cap, member, ground.position());
    }

    private boolean forbids(Cap cap, Fact.Member member, long head) {
        return cap.forbids(cap.balanceAt(log, head), cap.changeBy(member.labels()));
    }

    private boolean couldBreakRuleIn(String message, Fact.Member member, Call call) {
        long from = survey.knownBefore(call.start());
        long until = survey.furthestAt(call.end());
        List<String> tags = member.labels().stream()
                .flatMap(event -> event.tags().stream())
                .distinct()
                .toList();
        return rules.possible(message::contains, from, until, call.start(), call.end())
                .anyMatch(rule -> tags.stream()
                        .filter(rule::covers)
                        .anyMatch(tag -> LongStream.concat(
                                        LongStream.of(from),
                                        Arrays.stream(log.matches(Filter.tagged(tag), from, until))
                                                .map(survey::lastPositionOfAppendAt))
                                .anyMatch(head -> forbids(rule.on(tag), member, head))));
    }

    private void require(Promise promise, boolean held, Judged judged, Supplier<String> complaint) {
        verdict.require(
                promise,
                held,
                () -> "key %s (member %d) %s: %s"
                        .formatted(
                                judged.member().key(),
                                judged.index(),
                                complaint.get(),
                                Verdict.show(judged.request())));
    }
}
