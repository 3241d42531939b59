package io.kestrel.lab.check;

/** Promise 12: while a majority is healthy, clients never go two seconds without hearing of a new commit. */
record PauseCheck(Survey survey, Verdict verdict) {
    private static final long LIMIT_MICROS = 2_000_000;

    void judge(Fact.HealthyMajority span) {
        long longest = 0;
        for (long from = span.from(); from < span.until(); ) {
            long until = Math.min(span.until(), survey.nextAcknowledgementAfter(from));
            longest = Math.max(longest, until - from);
            if (until - from > LIMIT_MICROS) judgePause("nothing committed", span, from, until);
            from = until;
        }
        if (longest <= LIMIT_MICROS) verdict.require(Promise.HEALTHY_MAJORITY_SERVES, true, () -> "");
        tally("longest pause", longest);
    }

    void judge(Fact.AwaitedSale sale) {
        Fact.HealthyMajority span = sale.span();
        judgePause("nothing was sold through " + span.unharmed(), span, span.from(), span.until());
        tally("wait for a sale", span.until() - span.from());
    }

    private void judgePause(String what, Fact.HealthyMajority span, long from, long until) {
        long displaced = displacementOfBestMajority(span, from, until);
        verdict.require(
                Promise.HEALTHY_MAJORITY_SERVES,
                until - from - displaced <= LIMIT_MICROS,
                () -> "%s from %.1f s to %.1f s, during %s. Other processes held up a majority for %.1f s."
                        .formatted(what, from / 1e6, until / 1e6, span.despite(), displaced / 1e6));
    }

    private void tally(String what, long micros) {
        String length = micros <= LIMIT_MICROS / 2 ? "up to 1 s" : micros <= LIMIT_MICROS ? "1 to 2 s" : "over 2 s";
        verdict.tally("healthy majority, " + what + " " + length, 1);
    }

    /**
     * A voter that other processes keep from a core is not healthy. That excuses a pause only as far as it befell some
     * member of every majority that the faults had left. The tally still shows the pause.
     */
    private long displacementOfBestMajority(Fact.HealthyMajority span, long from, long until) {
        return span.unharmed().stream()
                .mapToLong(voter -> survey.displacedMicros(voter, from, until))
                .sorted()
                .limit(span.majority())
                .max()
                .orElse(0);
    }
}
