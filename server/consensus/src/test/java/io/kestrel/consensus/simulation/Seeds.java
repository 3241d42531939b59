package io.kestrel.consensus.simulation;

import java.util.stream.LongStream;

/** {@code -Dsimulation.seed=S} starts at that seed, and {@code -Dsimulation.seeds=N} runs that many. */
final class Seeds {
    private Seeds() {}

    static LongStream of(long usualCount) {
        long first = Long.getLong("simulation.seed", 0);
        // simulation.short runs an eighth of the seeds. Off because fewer seeds find less. It is for mutation tests,
        // which repeat each run hundreds of times, and their profile turns it on. The time that it saves was not
        // measured, and no journal entry covers it.
        long count = Boolean.getBoolean("simulation.short") ? Math.max(1, usualCount / 8) : usualCount;
        return LongStream.range(first, first + Long.getLong("simulation.seeds", count));
    }
}
