package io.kestrel.lab.torture;

import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.machine.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The faults that are in effect together. It records each one, and any time during which they leave no majority. */
final class Episode {
    /** A signal takes a moment to stop every thread of a process. */
    private static final Duration TIME_TO_TAKE_HOLD = Duration.ofMillis(100);

    private final Rig rig;
    private final HistoryWriter history;
    private final Consumer<String> narrator;
    private final Consumer<Boolean> onHitOrMiss;
    private final List<Active> active = new ArrayList<>();
    private final List<String> story = new ArrayList<>();

    private record Active(Fault fault, Strike strike, long since) {}

    Episode(Rig rig, HistoryWriter history, Consumer<String> narrator, Consumer<Boolean> onHitOrMiss) {
        this.onHitOrMiss = onHitOrMiss;
        this.rig = rig;
        this.history = history;
        this.narrator = narrator;
    }

    Strike add(Fault fault, Strike strike) {
        active.add(new Active(fault, strike, history.now()));
        story.add((fault.label() + " " + strike.victims() + " " + strike.detail()).strip());
        narrator.accept(story.getLast());
        return strike;
    }

    Set<Machine> victims() {
        return active.stream().flatMap(each -> each.strike().victims().stream()).collect(Collectors.toSet());
    }

    void hold(Duration time) {
        Patience.pause(TIME_TO_TAKE_HOLD);
        long from = history.now();
        boolean noMajority = !rig.couldCommit();
        Patience.pause(time);
        if (noMajority) history.record(new Fact.NoMajority(from, history.now()));
    }

    /** The voters that no fault harms have been a ready majority from then until now. */
    Fact.HealthyMajority healthyMajority(long since) {
        List<String> unharmed = rig.allBut(victims()).stream().map(Machine::id).toList();
        return new Fact.HealthyMajority(since, history.now(), toString(), unharmed, rig.minority() + 1);
    }

    void heal(Strike strike) {
        for (Active each : List.copyOf(active)) {
            if (!each.strike().equals(strike)) continue;
            boolean hit = strike.hit().getAsBoolean();
            onHitOrMiss.accept(hit);
            history.record(new Fact.Injected(
                    each.fault().label(), strike.victims() + " " + strike.detail(), each.since(), history.now(), hit));
            narrator.accept("  end of " + each.fault().label() + (hit ? "" : ", which missed"));
            strike.heal().run();
            active.remove(each);
        }
    }

    void healAll(Dice dice) {
        for (Active each : dice.shuffled(active)) {
            heal(each.strike());
            if (!active.isEmpty()) dice.pause(0, 1_000);
        }
    }

    @Override
    public String toString() {
        return String.join("; ", story);
    }
}
