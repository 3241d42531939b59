package io.kestrel.lab.torture;

import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.machine.Machine;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses whom a fault strikes. It keeps to the one limit that the promises set: no more than a minority of disks lose
 * synced data before the cluster has healed.
 */
final class Victims {
    /** On busy cores one question may go unanswered, and a fault that is meant for the leader would strike another. */
    private static final Duration TIME_TO_FIND_LEADER = Duration.ofSeconds(5);

    private final Rig rig;
    private final Dice dice;
    private final Set<Machine> harmedDisks = new LinkedHashSet<>();

    Victims(Rig rig, Dice dice) {
        this.rig = rig;
        this.dice = dice;
    }

    List<Machine> of(Fault fault) {
        int all = rig.machines().size();
        return switch (fault.reach()) {
            case LEADER -> leaderFirst().subList(0, 1);
            case FOLLOWER -> List.of(leaderFirst().getLast());
            case ALL, SCRIPTED, FINALE, THROUGHOUT -> dice.shuffled(rig.machines());
            case ANY ->
                some(dice.percent(65) ? dice.between(1, rig.minority()) : dice.between(rig.minority() + 1, all));
            case MINORITY_OF_DISKS -> {
                for (Machine machine : some(dice.between(1, rig.minority()))) {
                    if (harmedDisks.size() < rig.minority()) harmedDisks.add(machine);
                }
                yield List.copyOf(harmedDisks);
            }
        };
    }

    List<Machine> some(int count) {
        List<Machine> order = dice.percent(35) ? leaderFirst() : dice.shuffled(rig.machines());
        // Most faults would miss a node that is down, so at least the first victim is running.
        order.stream()
                .filter(Machine::isRunning)
                .findFirst()
                .ifPresent(running -> Collections.swap(order, 0, order.indexOf(running)));
        return order.subList(0, count);
    }

    /** Any number, since no promise depends on how many of them are well. */
    List<Machine> someReplicas() {
        return dice.shuffled(rig.replicas())
                .subList(
                        0,
                        dice.between(
                                1,
                                dice.percent(70)
                                        ? Math.ceilDiv(rig.replicas().size(), 2)
                                        : rig.replicas().size()));
    }

    List<Machine> leaderFirst() {
        return leaderFirst(dice);
    }

    List<Machine> leaderFirst(Dice forTheRest) {
        List<Machine> order = forTheRest.shuffled(rig.machines());
        Patience.within(TIME_TO_FIND_LEADER, () -> {
            Optional<Machine> leader = rig.leader();
            leader.ifPresent(found -> Collections.swap(order, 0, order.indexOf(found)));
            return leader.isPresent();
        });
        return order;
    }

    boolean anyDiskIsHarmed() {
        return !harmedDisks.isEmpty();
    }

    List<Machine> harmedDisks() {
        return List.copyOf(harmedDisks);
    }

    void onHealed() {
        harmedDisks.clear();
    }
}
