package io.kestrel.consensus.simulation;

import java.util.stream.LongStream;

/** {@code -Dsimulation.seed=S} starts at that seed, and {@code -Dsimulation.seeds=N} runs that many. */
final class Seeds {
    private Seeds() {}

    static LongStream of(long usualCount) {
        long first = Long.getLong("simulation.seed", 0);
        // Mutation tests repeat each run hundreds of times.
        long count = Boolean.getBoolean("simulation.short") ? Math.max(1, usualCount / 8) : usualCount;
        return LongStream.range(first, first + Long.getLong("simulation.seeds", count));
    }
}
