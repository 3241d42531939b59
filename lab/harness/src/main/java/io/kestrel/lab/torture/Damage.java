package io.kestrel.lab.torture;

import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.machine.Forgery;
import io.kestrel.lab.torture.machine.Fork;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.lab.torture.machine.Wound;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Damages files, and sees to it that what matters gets repaired. */
final class Damage {
    private static final Duration TIME_TO_REPAIR = Duration.ofSeconds(90);
    private static final int SHARES_OF_A_LOG = 10;

    private final HistoryWriter history;
    private final Dice dice;
    private final Map<Wound, Machine> awaitingRepair = new LinkedHashMap<>();
    private final Set<ArchiveCheck.IndexFile> damagedIndexFiles = new HashSet<>();

    Damage(HistoryWriter history, Dice dice) {
        this.history = history;
        this.dice = dice;
    }

    /** Under a running node, or under one that finds it at its next start. */
    Strike flipAnywhere(List<Machine> victims) {
        var wounds = new ArrayList<Wound>();
        for (Machine victim : victims) {
            boolean whileDown = dice.percent(50);
            if (whileDown) victim.kill();
            dice.several(1, 3, () -> Wound.anywhere(victim.node().dataDir(), dice))
                    .forEach(wound -> wound.ifPresent(made -> note(made, victim, wounds)));
        }
        boolean restart = wounds.stream().anyMatch(wound -> wound.cure() == Wound.Cure.UNKNOWN);
        return new Strike(victims, wounds.toString(), !wounds.isEmpty(), () -> {
            // Damage that might lie unnoticed is brought to light now, while it still counts against the minority.
            if (restart) victims.forEach(Machine::kill);
            victims.forEach(Machine::start);
        });
    }

    Strike woundColdEvents(List<Machine> victims) {
        var wounds = new ArrayList<Wound>();
        for (int i = 0; i < victims.size(); i++) {
            Machine victim = victims.get(i);
            Wound.inColdEvent(victim.node().dataDir(), i, victims.size(), dice)
                    .ifPresent(wound -> note(wound, victim, wounds));
        }
        return new Strike(victims, wounds.toString(), !wounds.isEmpty(), () -> {});
    }

    /** In several segments, so that whoever reads them in order meets one before it is repaired. */
    Strike woundThroughout(Machine victim) {
        var wounds = new ArrayList<Wound>();
        for (int share = 0; share < SHARES_OF_A_LOG; share++) {
            Wound.inColdEvent(victim.node().dataDir(), share, SHARES_OF_A_LOG, dice)
                    .ifPresent(wound -> note(wound, victim, wounds));
        }
        return new Strike(List.of(victim), wounds.toString(), !wounds.isEmpty(), () -> {});
    }

    /** Also those that have been repaired since. */
    Set<ArchiveCheck.IndexFile> damagedIndexFiles() {
        return Set.copyOf(damagedIndexFiles);
    }

    boolean isOutstanding() {
        return !awaitingRepair.isEmpty();
    }

    void awaitRepair() {
        Patience.within(TIME_TO_REPAIR, () -> awaitingRepair.keySet().stream().allMatch(Wound::isHealed));
        awaitingRepair.forEach((wound, machine) ->
                history.observe(Promise.DAMAGE_IS_REPAIRED, wound.isHealed(), machine + " did not repair " + wound));
        awaitingRepair.clear();
    }

    void awaitRepair(Forgery forgery, Machine victim) {
        boolean repaired = Patience.within(TIME_TO_REPAIR, forgery::isHealed);
        history.observe(Promise.DAMAGE_IS_REPAIRED, repaired, victim + " did not repair " + forgery);
    }

    void awaitRepair(Fork fork, Machine victim) {
        boolean noticed =
                Patience.within(TIME_TO_REPAIR, () -> victim.node().output().contains("differs from the majority's"));
        history.observe(Promise.DAMAGE_IS_REPAIRED, noticed, victim + " did not notice " + fork);
    }

    /** To be called while no client reads. Returns the fault, which needs no healing. */
    Strike requireRepairUnread(List<Machine> victims) {
        List<Integer> printed =
                victims.stream().map(victim -> victim.node().output().length()).toList();
        Strike strike = woundColdEvents(victims);
        Machine first = victims.getFirst();
        Wound.inIndex(first.node().dataDir(), dice).ifPresent(wound -> note(wound, first, new ArrayList<>()));
        Set<Machine> damaged = awaitingRepair.entrySet().stream()
                .filter(entry -> entry.getKey().cure() == Wound.Cure.RESTORE)
                .map(Map.Entry::getValue)
                .collect(Collectors.toSet());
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

    private void note(Wound wound, Machine victim, List<Wound> wounds) {
        wounds.add(wound);
        if (wound.file().startsWith(victim.node().dataDir().resolve("index")))
            damagedIndexFiles.add(new ArchiveCheck.IndexFile(
                    victim.id(), String.valueOf(wound.file().getFileName())));
        if (wound.cure() != Wound.Cure.UNKNOWN) awaitingRepair.put(wound, victim);
    }
}
