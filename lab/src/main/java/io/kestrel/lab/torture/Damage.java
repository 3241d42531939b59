package io.kestrel.lab.torture;

import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.machine.Flip;
import io.kestrel.lab.torture.machine.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Flips bits, and sees to it that those which matter get repaired. */
final class Damage {
    private static final Duration TIME_TO_REPAIR = Duration.ofSeconds(90);

    private final HistoryWriter history;
    private final Dice dice;
    private final Map<Flip, Machine> awaitingRepair = new LinkedHashMap<>();

    Damage(HistoryWriter history, Dice dice) {
        this.history = history;
        this.dice = dice;
    }

    /** Under a running node, or under one that finds it at its next start. */
    Strike flipAnywhere(List<Machine> victims) {
        var flips = new ArrayList<Flip>();
        for (Machine victim : victims) {
            boolean whileDown = dice.percent(50);
            if (whileDown) victim.kill();
            dice.several(1, 3, () -> Flip.anywhere(victim.node().dataDir(), dice))
                    .forEach(flip -> flip.ifPresent(made -> note(made, victim, flips)));
        }
        boolean restart = flips.stream().anyMatch(flip -> !flip.inUse());
        return new Strike(victims, flips.toString(), !flips.isEmpty(), () -> {
            // Damage that might lie unnoticed is brought to light now, while it still counts against the minority.
            if (restart) victims.forEach(Machine::kill);
            victims.forEach(Machine::start);
        });
    }

    Strike flipColdEvents(List<Machine> victims) {
        var flips = new ArrayList<Flip>();
        for (int i = 0; i < victims.size(); i++) {
            Machine victim = victims.get(i);
            Flip.inColdEvent(victim.node().dataDir(), i, victims.size(), dice)
                    .ifPresent(flip -> note(flip, victim, flips));
        }
        return new Strike(victims, flips.toString(), !flips.isEmpty(), () -> {});
    }

    boolean isOutstanding() {
        return !awaitingRepair.isEmpty();
    }

    void awaitRepair() {
        Patience.within(TIME_TO_REPAIR, () -> awaitingRepair.keySet().stream().allMatch(Flip::isGone));
        awaitingRepair.forEach((flip, machine) ->
                history.observe(Promise.DAMAGE_IS_REPAIRED, flip.isGone(), machine + " did not repair " + flip));
        awaitingRepair.clear();
    }

    /** To be called while no client reads. Returns the fault, which needs no healing. */
    Strike requireRepairUnread(List<Machine> victims) {
        List<Integer> printed =
                victims.stream().map(victim -> victim.node().output().length()).toList();
        Strike strike = flipColdEvents(victims);
        Set<Machine> damaged = Set.copyOf(awaitingRepair.values());
        awaitRepair();
        for (Machine victim : damaged) {
            int from = printed.get(victims.indexOf(victim));
            boolean reported = Patience.within(
                    Duration.ofSeconds(10),
                    () -> victim.node()
                            .output()
                            .substring(from)
                            .toLowerCase(Locale.ROOT)
                            .contains("damage"));
            history.observe(Promise.DAMAGE_IS_REPAIRED, reported, victim + " did not report its damage");
        }
        return strike;
    }

    private void note(Flip flip, Machine victim, List<Flip> flips) {
        flips.add(flip);
        if (flip.inUse()) awaitingRepair.put(flip, victim);
    }
}
