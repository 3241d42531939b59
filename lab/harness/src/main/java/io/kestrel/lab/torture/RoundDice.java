package io.kestrel.lab.torture;

import io.kestrel.lab.torture.load.Dice;

/** Every stream of choices in a round. Each split is a draw, so their order here is part of what a seed means. */
record RoundDice(
        Dice workload,
        Dice faults,
        Dice operator,
        Dice expectations,
        Dice swappedSegment,
        Dice forkedLog,
        Dice spareSwap,
        Dice sickNode) {
    static RoundDice of(long seed) {
        var root = new Dice(seed);
        Dice workload = root.split();
        Dice faults = root.split();
        return new RoundDice(
                workload,
                faults,
                faults.split(),
                faults.split(),
                new Dice(~seed),
                root.split(),
                root.split(),
                root.split());
    }
}
