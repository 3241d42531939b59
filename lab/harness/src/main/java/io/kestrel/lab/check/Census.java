package io.kestrel.lab.check;

import java.util.ArrayList;
import java.util.List;

/** Counts what a history holds, and fails a run that was too tame to prove anything. */
record Census(Verdict verdict) {
    private static final String HIT = "faults that hit: ";
    private static final String MISSED = "faults that missed: ";
    private static final List<String> MUST_OCCUR = List.of(
            "answers: Committed",
            "answers: Conflict",
            "answers: duplicate",
            "reads: ",
            "subscriptions: events delivered");

    private static final List<String> MUST_OCCUR_WITH_LIMITS =
            List.of("answers: Declined", "rule changes: acknowledged");

    /**
     * Faults make a sound run skip errands too: up to 42% at 120,000 a second, and more in a short round that is mostly an
     * outage. So this tells "almost none of the load" from "some", at any rate.
     */
    private static final int LEAST_PERCENT_STARTED = 25;

    void count(Fact fact) {
        switch (fact) {
            case Fact.Request request -> count(request);
            case Fact.Offered load -> requireEnoughOf(load);
            case Fact.Reading reading ->
                verdict.tally("reads: " + reading.reach().name(), 1);
            case Fact.Abandon abandon -> verdict.tally("abandon: " + name(abandon.answer()), 1);
            case Fact.RuleChange change ->
                verdict.tally("rule changes: " + (change.acknowledged() ? "acknowledged" : "Unknown"), 1);
            case Fact.LookUp _ -> verdict.tally("key look-ups", 1);
            case Fact.Unanswered _ -> verdict.tally("reads and look-ups that failed", 1);
            case Fact.Delivered delivered ->
                verdict.tally(
                        "subscriptions: events delivered, " + delivered.call().route(),
                        delivered.events().positions().length);
            case Fact.Injected fault -> verdict.tally((fault.hit() ? HIT : MISSED) + fault.kind(), 1);
            default -> {}
        }
    }

    void requireTeeth(Fact.Began run) {
        List<String> due = new ArrayList<>(MUST_OCCUR);
        if (run.withLimits()) due.addAll(MUST_OCCUR_WITH_LIMITS);
        for (String what : due) {
            verdict.require(Promise.THE_RUN_HAD_TEETH, verdict.tallied(what) > 0, () -> "the run saw no " + what);
        }
        if (!run.faultsKnown()) return;
        // A fault may miss because another overlaps it: a dead node's disk cannot fill.
        long hit = verdict.tallied(HIT);
        long missed = verdict.tallied(MISSED);
        verdict.require(
                Promise.THE_RUN_HAD_TEETH, hit > 2 * missed, () -> hit + " faults hit and " + missed + " missed");
    }

    private void requireEnoughOf(Fact.Offered load) {
        verdict.tally("errands: due", load.due());
        verdict.tally("errands: started", load.started());
        verdict.require(
                Promise.THE_RUN_HAD_TEETH,
                100 * load.started() >= LEAST_PERCENT_STARTED * load.due(),
                () -> "under %d%% of the load was offered: %s. Give the run more cores, or a lower rate."
                        .formatted(LEAST_PERCENT_STARTED, load.describe()));
    }

    private void count(Fact.Request request) {
        verdict.tally(request.members().size() > 1 ? "appends: groups" : "appends: alone", 1);
        if (request.members().getFirst().pick() instanceof Picking pick
                && !pick.picked().isEmpty()) verdict.tally("picks: committed", 1);
        for (Fact.Attempt attempt : request.attempts()) {
            verdict.tally("attempts: " + attempt.call().route(), 1);
            if (attempt.neverSent()) verdict.tally("attempts with a key never sent before", 1);
            attempt.answers().forEach(answer -> verdict.tally("answers: " + name(answer), 1));
        }
    }

    private static String name(Answer answer) {
        return switch (answer) {
            case Answer.Committed committed -> committed.duplicate() ? "duplicate" : "Committed";
            case Answer.BrokenGuard _ -> "Conflict on a clause";
            case Answer.FailedMember _ -> "Conflict on a member";
            case Answer.Declined declined when declined.duplicate() -> "Declined again";
            case Answer.Declined declined when declined.ground().saysNoneFits() -> "Declined as none fits";
            case Answer.Declined declined when declined.ground().lateAt() != null -> "Declined by a deadline";
            case Answer.Declined declined when declined.ground().missingAmount() -> "Declined for lack of an amount";
            case Answer.Declined declined when declined.ground().rule() != null -> "Declined by a rule";
            case Answer.Declined declined -> declined.ground().limit() != null ? "Declined by a limit" : "closed";
            case Answer.RuleError _ -> "Declined in UmaDB's protocol";
            case Answer.Refused _ -> "Refused";
            case Answer.Unknown _ -> "Unknown";
            case Answer.Invalid invalid -> "Invalid " + invalid.reason();
        };
    }
}
