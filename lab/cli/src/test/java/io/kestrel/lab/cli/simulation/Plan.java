package io.kestrel.lab.cli.simulation;

import io.kestrel.node.commit.CommitTuning;
import io.kestrel.sequencer.WindowSize;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * What a seed makes of the cluster and its load. Each run leaves out some faults and errands, since with all at once the cluster would
 * seldom get far enough for any to matter. Odds of 0 mean never.
 *
 * @param previousOdds that the others take a node for the previous release
 * @param mixesUpNotes whether, while an index is wrong, a witness may give its answer to an earlier question
 * @param hiccupOdds that a thread waits long for a core
 * @param preemptionOdds that it loses its core in the middle of a step
 * @param coldOdds that a tag or key is not in memory
 * @param seats the fewer, the more rivals meet
 */
record Plan(
        int voters,
        boolean hasReplica,
        int previousOdds,
        boolean mixesUpNotes,
        CommitTuning tuning,
        long accountBytes,
        int hiccupOdds,
        int preemptionOdds,
        int coldOdds,
        int seats,
        int errands,
        long lengthNanos,
        List<Shoppers.Errand> rarerErrands,
        List<Faults.Kind> faults) {

    static Plan draw(Dice dice) {
        var tuning = new CommitTuning(
                WindowSize.of(dice.among(16, 64, 512, 1 << 14)),
                dice.among(8, 64, 2048) << 10,
                dice.among(1, 2, 8),
                Duration.ofMillis(1),
                dice.among(0, 4, 4096));
        return new Plan(
                dice.among(1, 3, 3, 3, 3, 3, 5, 5, 5),
                dice.oneIn(3),
                dice.among(0, 0, 0, 0, 1, 2),
                dice.oneIn(2),
                tuning,
                dice.among(1, 64, 64) * (1L << 20),
                dice.among(0, 30, 300),
                dice.among(0, 40, 400),
                dice.among(0, 2, 8),
                dice.among(3, 12, 60),
                dice.among(150, 400),
                dice.among(300, 1500, 4000) * Timeline.MILLISECOND,
                Arrays.stream(Shoppers.Errand.values())
                        .filter(_ -> dice.oneIn(2))
                        .toList(),
                Arrays.stream(Faults.Kind.values()).filter(_ -> dice.oneIn(3)).toList());
    }

    Plan withoutThePreviousRelease() {
        return new Plan(
                voters,
                hasReplica,
                0,
                mixesUpNotes,
                tuning,
                accountBytes,
                hiccupOdds,
                preemptionOdds,
                coldOdds,
                seats,
                errands,
                lengthNanos,
                rarerErrands,
                faults);
    }

    /** A short run that has only this fault. */
    Plan focusedOn(Faults.Kind fault) {
        return new Plan(
                Math.max(3, voters),
                hasReplica,
                0,
                true,
                tuning,
                accountBytes,
                hiccupOdds,
                preemptionOdds,
                coldOdds,
                seats,
                errands / 5,
                lengthNanos,
                rarerErrands,
                List.of(fault, fault));
    }
}
