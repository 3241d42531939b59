package io.kestrel.lab.torture;

import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.lab.net.Link;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.machine.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** Faults between nodes. Clients still reach every node, so that they can catch a cut-off one answering wrongly. */
record NetworkFaults(Rig rig, Dice dice) {
    Strike partition(List<Machine> victims) {
        Set<Integer> side = places(victims);
        if (victims.size() == rig.machines().size() || dice.percent(25)) {
            return disturb(victims, "each alone", (from, to) -> side.contains(from) || side.contains(to), Link.CUT);
        }
        return split(victims);
    }

    Strike split(List<Machine> victims) {
        Set<Integer> side = places(victims);
        return disturb(victims, "from the rest", (from, to) -> side.contains(from) != side.contains(to), Link.CUT);
    }

    /** It is over by the time it returns. */
    Strike hound() {
        var hounded = new ArrayList<Machine>();
        for (int turn = dice.between(5, 10); turn > 0; turn--) {
            Optional<Machine> leader = rig.leader();
            Optional<Strike> cut = leader.map(List::of).map(dice.percent(60) ? this::split : this::oneWay);
            leader.ifPresent(hounded::add);
            dice.pause(300, 1_200);
            cut.ifPresent(strike -> strike.heal().run());
        }
        return new Strike(rig.machines(), "in turn " + hounded, !hounded.isEmpty(), () -> {});
    }

    Strike oneWay(List<Machine> victims) {
        Set<Integer> side = places(victims);
        return dice.percent(50)
                ? disturb(victims, "cannot send", (from, _) -> side.contains(from), Link.CUT)
                : disturb(victims, "cannot hear", (_, to) -> side.contains(to), Link.CUT);
    }

    Strike partial(List<Machine> victims) {
        var cut = new HashSet<List<Integer>>();
        var detail = new StringBuilder("cut:");
        for (Machine victim : victims) {
            List<Machine> others = dice.shuffled(rig.allBut(List.of(victim)));
            for (Machine other : others.subList(0, dice.between(1, Math.max(1, others.size() - 1)))) {
                cut.add(List.of(victim.place(), other.place()));
                cut.add(List.of(other.place(), victim.place()));
                detail.append(' ').append(victim).append('-').append(other);
            }
        }
        return disturb(victims, detail.toString(), (from, to) -> cut.contains(List.of(from, to)), Link.CUT);
    }

    /** As a firewall's rule does, which drops or rejects what comes in and lets the node's own connections out. */
    Strike shutPeerPort(Machine victim) {
        boolean drops = dice.percent(50);
        FaultyNetwork.Trouble trouble = rig.network().disturbCallsTo(victim.place(), drops ? Link.CUT : Link.RESET);
        return strike(List.of(victim), drops ? "calls are dropped" : "calls are reset", trouble);
    }

    Strike delay(List<Machine> victims) {
        return delay(victims, dice.percent(50) ? dice.between(2, 40) : dice.between(40, 500));
    }

    Strike delay(List<Machine> victims, int millis) {
        return disturbAllLinks(victims, millis + " ms", Link.delayed(millis));
    }

    Strike loss(List<Machine> victims) {
        int percent = dice.between(1, 30);
        return disturbAllLinks(
                victims, percent + "% held up, and resets", Link.lossy(percent / 100.0, dice.between(1, 30) / 1_000.0));
    }

    private Strike disturbAllLinks(List<Machine> victims, String detail, Link link) {
        Set<Integer> side = places(victims);
        return disturb(victims, detail, (from, to) -> side.contains(from) || side.contains(to), link);
    }

    private Strike disturb(List<Machine> victims, String detail, BiPredicate<Integer, Integer> links, Link link) {
        return strike(victims, detail, rig.network().disturb(links, link));
    }

    private Strike strike(List<Machine> victims, String detail, FaultyNetwork.Trouble trouble) {
        return new Strike(
                victims, detail, trouble::metTraffic, dice.percent(50) ? trouble::mend : trouble::mendAndReset);
    }

    private static Set<Integer> places(List<Machine> machines) {
        return machines.stream().map(Machine::place).collect(Collectors.toSet());
    }
}
