package io.kestrel.lab.torture;

import io.kestrel.disks.PowerCut;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.machine.Machine;
import java.time.Duration;
import java.util.List;

/** Power fails at some step of a segment's compression. It is a hit only if one had begun. */
record CompressionEpisodes(Rig rig, MachineFaults machines, Dice dice) {
    private static final Duration TIME_TO_BEGIN = Duration.ofSeconds(40);

    void powerFails(Episode episode) {
        List<Machine> compressing =
                rig.machines().stream().filter(Machine::compresses).toList();
        if (compressing.isEmpty()) {
            episode.heal(episode.add(
                    Fault.POWER_LOSS_WHILE_COMPRESSING, new Strike(List.of(), "no voter compresses", false, () -> {})));
            return;
        }
        Machine victim = dice.oneOf(compressing);
        // The draft's sync and then the folder's are the slow steps, so the cut comes before, between or just after
        // them.
        int syncMillis = dice.between(100, 300);
        int cutAfterMillis = dice.below(5 * syncMillis / 2);
        PowerCut.Survivors survivors = dice.oneOf(List.of(PowerCut.Survivors.values()));
        Strike slow = machines.slowDisk(List.of(victim), syncMillis);
        boolean begun = Patience.within(TIME_TO_BEGIN, victim::isCompressing);
        Patience.pause(Duration.ofMillis(cutAfterMillis));
        victim.kill();
        slow.heal().run();
        String step = victim.isCompressing() ? "before the rename" : "after the rename";
        victim.cutPower(survivors, dice.random());
        episode.add(
                Fault.POWER_LOSS_WHILE_COMPRESSING,
                new Strike(List.of(victim), begun ? step : "none began", begun, victim::start));
        dice.pause(0, 1_500);
        episode.healAll(dice);
    }
}
