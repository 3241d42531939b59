package io.kestrel.consensus.simulation;

import java.util.stream.LongStream;

/** {@code -Dsimulation.seed=S} starts at that seed, and {@code -Dsimulation.seeds=N} runs that many. */
final class Seeds {
    private Seeds() {}

    static LongStream of(long usualCount) {
        long first = Long.getLong("simulation.seed", 0);
        return LongStream.range(first, first + Long.getLong("simulation.seeds", usualCount));
    }
}
