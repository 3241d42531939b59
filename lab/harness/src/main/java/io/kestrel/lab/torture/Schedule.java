package io.kestrel.lab.torture;

import io.kestrel.lab.torture.load.Dice;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Draws which faults come, and when. It deals from a shuffled deck, so that every kind gets its turn. */
final class Schedule {
    private final Set<Fault> faults;
    private final Dice dice;
    private final Deque<Fault> deck = new ArrayDeque<>();

    Schedule(Set<Fault> faults, Dice dice) {
        this.faults = new TreeSet<>(faults);
        this.dice = dice;
    }

    boolean includes(Fault fault) {
        return faults.contains(fault);
    }

    Duration restBeforeEpisode() {
        return millis(500, 2_000);
    }

    Fault firstOfEpisode() {
        if (deck.isEmpty()) deck.addAll(dice.shuffled(allBut(Fault.Reach.FINALE)));
        return deck.remove();
    }

    int furtherFaults() {
        return dice.percent(55) ? 0 : dice.between(1, 2);
    }

    Duration restBeforeFurtherFault() {
        return millis(0, 1_500);
    }

    Fault furtherFault() {
        return dice.oneOf(allBut(Fault.Reach.FINALE, Fault.Reach.SCRIPTED));
    }

    Duration lengthOfEpisode() {
        return millis(500, 4_000);
    }

    List<Fault> allBut(Fault.Reach... excluded) {
        return faults.stream()
                .filter(fault -> fault.reach() != Fault.Reach.THROUGHOUT)
                .filter(fault -> !List.of(excluded).contains(fault.reach()))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private Duration millis(int least, int most) {
        return Duration.ofMillis(dice.between(least, most));
    }
}
