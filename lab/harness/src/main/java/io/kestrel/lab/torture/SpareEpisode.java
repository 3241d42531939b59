package io.kestrel.lab.torture;

import io.kestrel.disks.PowerCut;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Workload;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The leader gives a silent voter's place to a spare, with no order from an operator. It begins with a whole cluster. */
record SpareEpisode(Rig rig, Workload workload, HistoryWriter history, Operator operator, Dice dice) {
    /** Every node has this setting all through the round, but only this episode has a spare. */
    static final Duration REPLACE_AFTER = Duration.ofSeconds(3);

    private static final Duration TIME_TO_CATCH_UP = Duration.ofMinutes(2);

    /** From the end of the second fault. */
    private static final Duration TIME_TO_VOTE = Duration.ofMinutes(1);

    /** Returns whether the spare votes, and the cluster has as many machines as before. */
    boolean play(Episode episode) {
        List<Machine> voters = rig.machines();
        boolean isDeclared = rig.recoversWithin(TIME_TO_CATCH_UP, () -> {
            voters.forEach(operator::declareFormerDisksGone);
            return voters.stream().allMatch(voter -> undeclaredDisks(voter).isEmpty());
        });
        if (!observe(isDeclared, "the former voters' disks could not be declared emptied")) return false;

        // Before there is a spare, so that no voter which stalls on busy cores has been silent for longer.
        Machine lost = dice.percent(40) ? rig.leader().orElse(voters.getFirst()) : dice.oneOf(voters);
        List<Machine> rest = rig.allBut(List.of(lost));
        var machines = new MachineFaults(history, dice);
        Strike silence = dice.percent(50)
                ? episode.add(Fault.PARTITION, new NetworkFaults(rig, dice).split(List.of(lost)))
                : episode.add(Fault.KILL, machines.kill(List.of(lost)));
        Machine spare = rig.addSpare();
        workload.add(Rig.targetOf(spare));
        rig.recoversWithin(
                TIME_TO_CATCH_UP,
                () -> spare.node().status().map(NodeStatus::history).isPresent());
        spare.copyDisk();
        rig.recoversWithin(TIME_TO_CATCH_UP, () -> hasBegun(rest, spare));
        dice.pause(0, 1_500);
        strikeTheSwap(episode, machines, spare, rest);

        boolean votes = rig.recoversWithin(TIME_TO_VOTE, () -> {
            rig.allBut(List.of(lost)).forEach(Machine::start);
            List<String> now = votersBy(spare);
            return now.contains(spare.id()) && !now.contains(lost.id());
        });
        // The voter that was replaced returns, and what it answers must still be right.
        episode.heal(silence);
        episode.heal(episode.add(Fault.SPARE_SWAP, new Strike(List.of(lost, spare), "", votes, () -> {})));
        if (!observe(votes, spare + " did not take the place of " + lost + " during " + episode)) return false;
        dice.pause(2_000, 4_000);
        workload.remove(lost.id());
        rig.discard(lost);
        return true;
    }

    /** A spare's old disk says that it has lost data, and a process that is killed keeps its seal. So no operator is needed. */
    private void strikeTheSwap(Episode episode, MachineFaults machines, Machine spare, List<Machine> rest) {
        Strike second = switch (dice.between(1, 5)) {
            case 1 -> episode.add(Fault.KILL, machines.kill(List.of(spare)));
            case 2 -> {
                Strike killed = episode.add(Fault.POWER_LOSS, machines.kill(List.of(spare)));
                spare.cutPower(PowerCut.Survivors.RANDOM_SECTORS, dice.random());
                yield killed;
            }
            case 3 -> {
                Strike killed = episode.add(Fault.ROLLED_BACK_DISK, machines.kill(List.of(spare)));
                spare.rollBack();
                yield killed;
            }
            case 4 ->
                episode.add(
                        Fault.KILL,
                        machines.kill(
                                List.of(rig.leader().filter(rest::contains).orElse(rest.getFirst()))));
            default -> episode.add(Fault.FREEZE, machines.freeze(List.of(dice.oneOf(rest))));
        };
        dice.pause(200, 1_500);
        episode.heal(second);
    }

    private static boolean hasBegun(List<Machine> witnesses, Machine spare) {
        return witnesses.stream()
                .anyMatch(witness -> votersBy(witness).contains(spare.id())
                        || listedBy(witness, "nodes").stream()
                                .anyMatch(each -> each instanceof Map<?, ?> offer && offer.containsKey("replaces")));
    }

    private static List<String> votersBy(Machine witness) {
        return witness.node().status().filter(NodeStatus::ready).stream()
                .flatMap(status -> status.members().stream())
                .filter(Member::voter)
                .map(Member::id)
                .toList();
    }

    static List<String> undeclaredDisks(Machine witness) {
        return listedBy(witness, "undeclaredDisks").stream()
                .map(String::valueOf)
                .toList();
    }

    private static List<?> listedBy(Machine witness, String name) {
        Object spares = witness.node()
                .status()
                .map(status -> status.details().get("spares"))
                .orElse(null);
        return spares instanceof Map<?, ?> details && details.get(name) instanceof List<?> all ? all : List.of();
    }

    private boolean observe(boolean held, String complaint) {
        history.observe(Promise.HEALS_BY_ITSELF, held, held ? "" : complaint + "\n" + rig.describe());
        return held;
    }
}
