package io.kestrel.consensus.core;

/** Tells a huge append that takes long on any machine from one whose sequencer is kept from its core. */
final class SequencerShare {
    private final Environment env;
    private final StallTimer judging = new StallTimer();
    private long cpuNanosBefore;

    SequencerShare(Environment env) {
        this.env = env;
    }

    /** Whether it has had less than half a core for the huge append that it is at. Ask at every tick. */
    boolean isStarved() {
        boolean isAtOne = env.node().isSequencingHugeAppend();
        long takenNanos = judging.stalledNanos(isAtOne, env.node().sequencingProgress(), env.now());
        if (!isAtOne) return false;
        long cpuNanos = env.node().sequencerCpuNanos();
        if (takenNanos == 0) cpuNanosBefore = cpuNanos;
        return 2 * (cpuNanos - cpuNanosBefore) < takenNanos;
    }
}
