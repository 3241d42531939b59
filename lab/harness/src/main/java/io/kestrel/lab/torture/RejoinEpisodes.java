package io.kestrel.lab.torture;

import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.machine.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Ordinary bad days, on which restarts and laggards must not stop a majority. Each begins with a whole cluster. */
record RejoinEpisodes(
        Rig rig,
        Victims choice,
        MachineFaults machines,
        NetworkFaults network,
        Expectations expect,
        Operator operator,
        Dice dice) {
    private static final Duration TIME_TO_START = Duration.ofSeconds(60);

    void restartBesideTheDead(Episode episode) {
        List<Machine> dead = choice.some(rig.minority());
        List<Machine> rest = rig.allBut(dead);
        episode.add(Fault.KILL, machines.kill(dead));
        for (int turn = dice.between(1, 3); turn > 0; turn--) {
            dice.pause(0, 1_500);
            List<Machine> restarting = dice.shuffled(rest).subList(0, dice.between(1, rest.size()));
            Strike stopped = dice.percent(60) ? machines.kill(restarting) : machines.stopPolitely(restarting);
            episode.heal(episode.add(Fault.RESTART_BESIDE_THE_DEAD, stopped));
            // Otherwise the next turn strikes processes that have not been confirmed yet.
            if (dice.percent(60)) expect.majorityCarriesOn(rest, episode.toString());
        }
        expect.majorityCarriesOn(rest, episode.toString());
        episode.healAll(dice);
    }

    /** Old disks need no operator. Empty ones add nothing to a quorum, so the others must be vouched for. */
    void coldStartWithLaggards(Episode episode) {
        List<Machine> laggards = choice.some(dice.between(1, rig.minority()));
        boolean emptied = dice.percent(50);
        if (!emptied) {
            laggards.stream().filter(laggard -> !laggard.hasOldDisk()).forEach(Machine::copyDisk);
            dice.pause(500, 1_500);
        }
        Strike cut = episode.add(Fault.POWER_LOSS_EVERYWHERE, machines.cutPower(rig.machines(), false));
        laggards.forEach(emptied ? Machine::wipe : Machine::rollBack);
        episode.add(Fault.COLD_START_WITH_LAGGARDS, machines.slowDisk(laggards, dice.between(50, 200)));
        episode.heal(cut);
        if (emptied) vouchIfEmptyDisksLeaveTooFew(rig.allBut(laggards), episode);
        expect.majorityCarriesOn(rig.allBut(laggards), episode.toString());
        episode.healAll(dice);
    }

    /** The one wait in which every voter runs and an operator is needed all the same. It ends only if a status asks for that. */
    void vouchIfEmptyDisksLeaveTooFew(List<Machine> sound, Episode episode) {
        BooleanSupplier asks = () -> sound.stream()
                .flatMap(machine -> machine.node().status().stream())
                .map(status -> String.valueOf(status.waitingFor()))
                .anyMatch(reason -> reason.startsWith("the voters that run cannot elect")
                        && reason.contains("has lost data, and counts only")
                        && reason.contains("member vouch"));
        rig.recoversWithin(TIME_TO_START, () -> {
            rig.machines().forEach(Machine::start);
            return asks.getAsBoolean()
                    || sound.stream().allMatch(machine -> machine.node().isReady());
        });
        if (!asks.getAsBoolean()) return;
        boolean vouched = sound.stream().allMatch(machine -> operator.vouch(machine, false));
        episode.heal(episode.add(Fault.VOUCHED_RESTART, new Strike(sound, "beside an empty disk", vouched, () -> {})));
    }

    void leaderLostDuringCatchUp(Episode episode) {
        List<Machine> order = choice.leaderFirst();
        List<Machine> dying = order.subList(0, rig.minority());
        Machine laggard = order.getLast();
        laggard.wipe();
        Strike slow = episode.add(Fault.SLOW_DISK, machines.slowDisk(List.of(laggard), dice.between(50, 200)));
        laggard.start();
        // Until it has heard that its barrier committed, nothing can show that a majority without the leader is safe.
        awaitStanding(List.of(laggard), Set.of("catching_up", "confirmed"));
        episode.add(Fault.LEADER_LOST_DURING_CATCH_UP, machines.kill(dying));
        dice.pause(0, 2_000);
        episode.heal(slow);
        expect.majorityCarriesOn(rig.allBut(dying), episode.toString());
        episode.healAll(dice);
    }

    /** If a seal counted for as long as it matched its disk, this would lose acknowledged appends. */
    void expiredSeal(Episode episode) {
        List<Machine> order = choice.leaderFirst().reversed();
        List<Machine> lagging = order.subList(0, rig.minority());
        List<Machine> moving = order.subList(rig.minority(), rig.minority() + dice.between(1, rig.minority()));
        List<Machine> knowing = order.subList(lagging.size() + moving.size(), order.size());
        moving.forEach(Machine::moveToAnEmptyMachine);
        moving.forEach(Machine::start);
        awaitStanding(moving, Set.of("confirmed"));

        Strike lag = episode.add(Fault.PARTITION, network.split(lagging));
        expect.majorityCarriesOn(rig.allBut(lagging), episode.toString());
        dice.pause(500, 1_500);
        episode.add(Fault.PARTITION, network.split(knowing));
        moving.forEach(Machine::moveBack);
        episode.heal(lag);
        moving.forEach(Machine::start);
        boolean believed = awaitStanding(moving, Set.of("sealed", "catching_up", "confirmed"));
        episode.add(Fault.EXPIRED_SEAL, new Strike(moving, "", believed, () -> {}));
        episode.hold(Duration.ofSeconds(5));
        episode.healAll(dice);
    }

    private static boolean awaitStanding(List<Machine> some, Set<String> standings) {
        return Patience.within(
                TIME_TO_START,
                () -> some.stream()
                        .allMatch(machine -> machine.node()
                                .status()
                                .filter(status -> standings.contains(
                                        String.valueOf(status.details().get("standing"))))
                                .isPresent()));
    }
}
