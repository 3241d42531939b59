package io.kestrel.lab.check;

import java.util.Arrays;
import java.util.function.Supplier;

/** Judges reads, key look-ups, deliveries and statuses. */
record ReadCheck(FinalLog log, Survey survey, Verdict verdict) {
    void judge(Fact.Reading reading) {
        checkHead(reading.call(), reading.reach(), reading.head(), reading);
        for (Fact.Selected selected : reading.selections()) checkSelection(selected, reading);
    }

    void judge(Fact.LookUp lookUp) {
        checkHead(lookUp.call(), lookUp.reach(), lookUp.head(), lookUp);
        long first = survey.firstPositionOf(lookUp.key());
        boolean right = (first == 0 || first > lookUp.head())
                ? lookUp.first() == 0
                : lookUp.first() == first && lookUp.last() == survey.lastPositionOfAppendAt(first);
        require(Promise.KEY_LOOK_UPS_ARE_RIGHT, right, () -> "the key's first position is " + first, lookUp);
        if (lookUp.reach().fresh()
                && survey.closedKeys()
                        .wasKnownClosedBefore(lookUp.key(), lookUp.call().start()))
            require(Promise.FRESH_IS_FRESH, lookUp.closed() != null, () -> "the key was known to be closed", lookUp);
    }

    void judge(Fact.Delivered delivered) {
        long[] due = log.matches(delivered.filter(), delivered.after(), delivered.through());
        boolean right = delivered.after() <= delivered.through()
                && delivered.through() <= log.end()
                && Arrays.equals(due, delivered.events().positions())
                && log.holds(delivered.events());
        require(
                Promise.SUBSCRIPTIONS_ARE_SEAMLESS,
                right,
                () -> "due were the log's events at " + Verdict.show(due),
                delivered);
    }

    void judge(Fact.Ready ready) {
        checkCaughtUp(ready.call(), ready.head(), ready);
    }

    private void checkHead(Call call, Fact.Reach reach, long head, Fact fact) {
        require(Promise.ONE_ORDER, head <= log.end(), () -> "the log ends at " + log.end(), fact);
        require(
                Promise.HEADS_NEVER_SPLIT,
                !survey.splitsAnAppendOrGroup(head),
                () -> "the head is inside an append or group",
                fact);
        if (reach.fresh()) {
            long due = survey.acknowledgedBefore(call.start());
            require(Promise.FRESH_IS_FRESH, head >= due, () -> due + " had been acknowledged", fact);
        } else if (reach.atLeast() > 0) {
            require(Promise.AT_LEAST_REACHES, head >= reach.atLeast(), () -> "the head falls short", fact);
        }
        checkCaughtUp(call, head, fact);
    }

    private void checkCaughtUp(Call call, long head, Fact fact) {
        long started = survey.startOfProcessAnswering(call);
        if (started == 0) return;
        long due = survey.acknowledgedBefore(started);
        require(
                Promise.RETURNING_NODE_CATCHES_UP,
                head >= due,
                () -> due + " had been acknowledged when the node started at " + started,
                fact);
    }

    private void checkSelection(Fact.Selected selected, Fact.Reading reading) {
        long through = Math.min(reading.head(), selected.before() - 1);
        boolean sums = selected.mode() == Fact.Mode.SUM;
        if (sums || selected.mode() == Fact.Mode.COUNT) {
            long due = sums
                    ? log.sum(selected.filter(), selected.after(), through)
                    : log.count(selected.filter(), selected.after(), through);
            require(
                    Promise.ONE_ORDER,
                    selected.count() == due,
                    () -> (sums ? "the sum of " : "the count of ") + selected.filter() + " is " + due,
                    reading);
            return;
        }
        long[] given = selected.events().positions();
        long[] due = log.matches(
                selected.filter(), selected.after(), through, selected.mode() == Fact.Mode.BACKWARDS, given.length + 1);
        boolean right = given.length <= selected.limit()
                && selected.count() == given.length
                && Arrays.equals(given, Arrays.copyOf(due, given.length))
                && log.holds(selected.events());
        require(
                Promise.ONE_ORDER,
                right,
                () -> "due for " + selected.filter() + " were the log's events at " + Verdict.show(due),
                reading);
        require(
                Promise.TRUNCATION_IS_DECLARED,
                selected.truncated() == (due.length > given.length),
                () -> "the matches of " + selected.filter() + " begin " + Verdict.show(due),
                reading);
    }

    private void require(Promise promise, boolean held, Supplier<String> truth, Fact fact) {
        verdict.require(promise, held, () -> truth.get() + ": " + Verdict.show(fact));
    }
}
