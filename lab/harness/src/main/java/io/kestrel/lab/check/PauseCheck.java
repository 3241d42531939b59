package io.kestrel.lab.check;

/** Promise 12: while a majority is healthy, clients never go two seconds without hearing of a new commit. */
record PauseCheck(Survey survey, Verdict verdict) {
    private static final long LIMIT_MICROS = 2_000_000;

    void judge(Fact.HealthyMajority span) {
        long longest = 0;
        for (long from = span.from(); from < span.until(); ) {
            long until = Math.min(span.until(), survey.nextAcknowledgementAfter(from));
            longest = Math.max(longest, until - from);
            if (until - from > LIMIT_MICROS) judgeLongPause(span, from, until);
            from = until;
        }
        if (longest <= LIMIT_MICROS) verdict.require(Promise.HEALTHY_MAJORITY_SERVES, true, () -> "");
        verdict.tally(
                "healthy majority, longest pause "
                        + (longest <= LIMIT_MICROS / 2
                                ? "up to 1 s"
                                : longest <= LIMIT_MICROS ? "1 to 2 s" : "over 2 s"),
                1);
    }

    /** A voter that gets no core is not healthy, so that time is taken off. The tally still shows the pause. */
    private void judgeLongPause(Fact.HealthyMajority span, long from, long until) {
        long starved = survey.mostStarvedMicros(from, until);
        verdict.require(
                Promise.HEALTHY_MAJORITY_SERVES,
                until - from - starved <= LIMIT_MICROS,
                () -> "nothing committed from %.1f s to %.1f s, during %s. A node waited %.1f s of that for a core."
                        .formatted(from / 1e6, until / 1e6, span.despite(), starved / 1e6));
    }
}
