package io.kestrel.lab.bench.spread;

import java.util.stream.IntStream;

/** Finds the highest rate that passes a long trial. Short trials narrow it down first. */
final class RateSearch {
    private static final double GROWTH = 1.6;
    private static final double PRECISION = 1.07;
    private static final double STEP_DOWN = 0.88;

    interface Trial {
        boolean passes(double rate, boolean fullLength);
    }

    private RateSearch() {}

    /** The last trial it makes is the long one at the rate it returns. 0 if nothing down to {@code lowest} passes. */
    static double highestRate(Trial trial, double first, double lowest) {
        double passed = 0;
        double failed = first;
        while (passesOneOfTwo(trial, failed)) {
            passed = failed;
            failed *= GROWTH;
        }
        while (passed == 0 && failed / GROWTH >= lowest) {
            if (trial.passes(failed / GROWTH, false)) passed = failed / GROWTH;
            else failed /= GROWTH;
        }
        while (passed > 0 && failed / passed > PRECISION) {
            double middle = Math.sqrt(passed * failed);
            if (trial.passes(middle, false)) passed = middle;
            else failed = middle;
        }
        double step = STEP_DOWN;
        for (double rate = passed; rate >= lowest; rate *= step, step *= 0.95) {
            if (trial.passes(rate, true)) return rate;
        }
        return 0;
    }

    /** One hiccup must not end the climb. */
    private static boolean passesOneOfTwo(Trial trial, double rate) {
        return IntStream.range(0, 2).anyMatch(attempt -> trial.passes(rate, false));
    }
}
