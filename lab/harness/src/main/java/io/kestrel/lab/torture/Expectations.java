package io.kestrel.lab.torture;

import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.load.Probes;
import io.kestrel.lab.torture.load.Workload;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** What the cluster must achieve by itself, and how long it may take. The limits tell "never" from "slowly". */
record Expectations(Rig rig, Workload workload, HistoryWriter history, Dice dice) {
    private static final Duration TIME_TO_CARRY_ON = Duration.ofSeconds(30);
    private static final Duration TIME_TO_HEAL = Duration.ofMinutes(2);
    private static final Duration TIME_TO_FALL_BEHIND = Duration.ofSeconds(10);
    private static final Duration STOPPED_FOR = Duration.ofSeconds(6);

    void majorityCarriesOn(List<Machine> unharmed, String despite) {
        boolean committed = rig.aMajorityRecoversWithin(
                TIME_TO_CARRY_ON,
                unharmed,
                () -> workload.commitsThrough(dice.oneOf(unharmed).id()));
        observe(Promise.MAJORITY_CARRIES_ON, committed, "nothing committed through " + unharmed + " during " + despite);
    }

    /**
     * A leader that is sick in part still commits some appends, such as those sent straight to it or those with no condition.
     * So this asks the unharmed voters alone, for a sale, and has the checker judge how long that took.
     */
    void majoritySells(Clause condition, Episode episode) {
        List<Machine> unharmed = rig.allBut(episode.victims());
        long since = history.now();
        boolean sold = workload.probes()
                .sellThrough(unharmed.stream().map(Machine::id).toList(), condition, TIME_TO_CARRY_ON, dice.split());
        history.record(new Fact.AwaitedSale(episode.healthyMajority(since)));
        observe(Promise.MAJORITY_CARRIES_ON, sold, "nothing was sold through " + unharmed + " during " + episode);
    }

    /**
     * A follower whose disk stalls keeps up for a moment, and a short episode may end before the load has read from it since.
     * So this sells through the others and reads from it, until it has fallen behind. The checker judges those answers.
     */
    void readWhileItFallsBehind(Machine laggard) {
        List<String> others =
                rig.allBut(List.of(laggard)).stream().map(Machine::id).toList();
        Clause unsold = Clause.noneEver(Query.tagged("seat:unsold"));
        Probes probes = workload.probes();
        Patience.within(
                TIME_TO_FALL_BEHIND,
                () -> !probes.sellThrough(others, unsold, TIME_TO_CARRY_ON, new Dice(0))
                        || !probes.readsUpToDate(laggard.id()));
    }

    boolean everyNodeHeals(String after) {
        var pending = new ArrayList<>(rig.votersAndReplicas());
        Map<Machine, BooleanSupplier> reads = new HashMap<>();
        rig.recoversWithin(TIME_TO_HEAL, () -> {
            // A crash is recorded as a violation here, and the run goes on to look for more.
            rig.votersAndReplicas().forEach(Machine::start);
            pending.removeIf(machine -> machine.node().isReady() && serves(machine, reads));
            if (pending.isEmpty())
                rig.votersAndReplicas().stream()
                        .filter(machine -> !machine.node().isReady())
                        .forEach(pending::add);
            return pending.isEmpty() || pending.stream().anyMatch(Machine::keepsCrashing);
        });
        boolean healed = pending.isEmpty();
        if (healed) rig.votersAndReplicas().forEach(Machine::noteReady);
        observe(Promise.HEALS_BY_ITSELF, healed, pending + " did not recover from " + after);
        return healed;
    }

    /** For when the load has ended. */
    boolean everyVoterIsReady(String after) {
        rig.machines().forEach(Machine::start);
        boolean ready = Patience.within(
                TIME_TO_HEAL,
                () -> rig.leader().isPresent()
                        && rig.machines().stream()
                                .allMatch(machine -> machine.node().isReady()));
        observe(Promise.HEALS_BY_ITSELF, ready, "the cluster did not recover after " + after);
        return ready;
    }

    /** Asks the nodes directly, since these appends must never settle and so are no part of the history. */
    void wipedMajorityStops(List<Machine> wiped, Operator operator) {
        boolean saidSo = Patience.within(
                TIME_TO_CARRY_ON,
                () -> rig.machines().stream()
                        .allMatch(machine -> machine.node()
                                .status()
                                .map(NodeStatus::waitingFor)
                                .isPresent()));
        observe(
                Promise.WIPED_MAJORITY_STOPS,
                saidSo,
                "after " + wiped + " were wiped, not every node said what it waits for");
        observe(
                Promise.FOUNDED_ONCE,
                !operator.found(wiped.getFirst()),
                "the cluster was founded again beside a surviving disk");
        boolean carriedOn = Patience.within(
                STOPPED_FOR,
                () -> wiped.stream().anyMatch(machine -> machine.node().isReady())
                        || commits(dice.oneOf(rig.machines())));
        observe(Promise.WIPED_MAJORITY_STOPS, !carriedOn, "the cluster carried on after " + wiped + " were wiped");
    }

    private boolean serves(Machine machine, Map<Machine, BooleanSupplier> reads) {
        BooleanSupplier answered =
                reads.computeIfAbsent(machine, _ -> workload.probes().readsOf(machine.id()));
        return answered.getAsBoolean() && workload.commitsThrough(machine.id());
    }

    private boolean commits(Machine machine) {
        Append probe = Append.of(Event.of("Probe"));
        return workload.handle(machine.id())
                        .append(probe, Duration.ofSeconds(1))
                        .join()
                instanceof AppendResult.Committed;
    }

    private void observe(Promise promise, boolean held, String complaint) {
        history.observe(promise, held, held ? "" : complaint + "\n" + rig.describe());
    }
}
