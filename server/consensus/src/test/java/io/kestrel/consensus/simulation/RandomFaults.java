package io.kestrel.consensus.simulation;

import io.kestrel.consensus.core.MembershipChange.Kind;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Voters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Does its worst to a cluster, within the promise: no more disks are old or empty at once than it tolerates, and the operator
 * vouches for no old one. Anything else may hit a majority.
 */
final class RandomFaults {
    private static final int FAULTS = 60;
    private static final int LEAST_VOTERS = 3;
    private static final int OPERATORS_PATIENCE_MILLIS = 3000;

    /** A longer list would give each seed other faults, and some seeds have shown bugs. */
    private static final List<Ailment> FIRST_AILMENTS =
            List.copyOf(EnumSet.range(Ailment.KILLED, Ailment.SEQUENCER_STUCK));

    final SimulatedCluster cluster;

    private final SplittableRandom random;
    private final int mostBadDisks;
    private final boolean changesVoters;
    private final Map<String, List<Disk>> copies = new TreeMap<>();
    private final Set<Machine> badDisks = new HashSet<>();
    private final Set<NodeProcess> woken = new HashSet<>();
    private final Set<String> emptied = new HashSet<>();
    private boolean replacesMachines;
    private boolean swapsVoters;
    private boolean hasSpares;
    private List<Ailment> ailments = FIRST_AILMENTS;

    RandomFaults(long seed, int voters, int tolerance, int spareMachines, Bug bug) {
        // Short, so that more elections fit between the faults.
        cluster = new SimulatedCluster(seed, voters, new Quorum(tolerance), Duration.ofMillis(120));
        random = cluster.random;
        mostBadDisks = tolerance;
        changesVoters = spareMachines > 0;
        for (int i = 0; i < spareMachines; i++) cluster.newMachine();
        // A copy that remembers other voters is outside the promise. See docs/membership.md.
        cluster.whenVotersChange = copies::clear;
        cluster.awaitHealth();
        cluster.bug = bug;
    }

    /** Also replaces processes that only hang, and wakes them. Empty disks may then join the old ones, up to a minority. */
    RandomFaults replacingMachines() {
        replacesMachines = true;
        return this;
    }

    /** Also replaces voters in one change, and puts back disks from every earlier membership. */
    RandomFaults swappingVoters() {
        swapsVoters = true;
        cluster.whenVotersChange = () -> {};
        return this;
    }

    /** The leader swaps these in by itself, after a silence that most faults outlast. Their disks go back like any other. */
    RandomFaults withSpares(int count) {
        hasSpares = true;
        cluster.replaceAfterNanos = 200 * Scheduler.MILLISECOND;
        for (int i = 0; i < count; i++) cluster.newSpare();
        cluster.runFor(200);
        cluster.machines.stream().filter(machine -> machine.startsAsSpare).forEach(this::keepCopyOf);
        return swappingVoters();
    }

    RandomFaults withEveryAilment() {
        ailments = List.of(Ailment.values());
        return this;
    }

    void run() {
        cluster.network.unreliability = random.nextBoolean() ? 0.03 : 0.003;
        for (int fault = 0; fault < FAULTS; fault++) {
            badDisks.removeIf(this::isWhole);
            if (replacesMachines && random.nextInt(3) == 0) replaceOrWake();
            if (hasSpares && random.nextInt(6) == 0) loseAVoterOrEmptyAFormerOne();
            strike(random.nextInt(3) == 0 ? leaderOrAny() : pick(cluster.machines));
            cluster.runFor(random.nextInt(random.nextBoolean() ? 10 : 250));
        }
        cluster.note("the faults end");
        cluster.network.unreliability = 0;
        cureAll();
        vouchIfAnEmptyDiskLeavesTooFew();
        cluster.awaitHealth(OPERATORS_PATIENCE_MILLIS);
    }

    /** An empty disk adds nothing to a quorum. That is the one wait which needs an operator although every voter runs. */
    private void vouchIfAnEmptyDiskLeavesTooFew() {
        cluster.runFor(OPERATORS_PATIENCE_MILLIS);
        badDisks.removeIf(this::isWhole);
        if (cluster.isHeldUpByAnEmptyDisk()) cluster.machines.forEach(this::vouchFor);
    }

    private void loseAVoterOrEmptyAFormerOne() {
        if (!(leaderOrAny().process instanceof NodeProcess leader)) return;
        Machine machine = pick(cluster.machines);
        if (cluster.checker.voters().contains(machine.id)) {
            cluster.note(machine.id + " falls silent");
            if (random.nextBoolean()) machine.kill();
            else cutOff(List.of(machine));
            cluster.runFor(random.nextInt(300, 1500));
        } else if (leader.hasVoted(machine.id)) {
            machine.cutPower();
            machine.disk = Disk.EMPTY;
            copies.remove(machine.id);
            badDisks.remove(machine);
            emptied.add(machine.id);
            askLeader(Kind.DECLARE_EMPTIED, machine);
        }
    }

    /** The nodes that have voted and left, and whose disks the operator has not emptied. */
    long formerVotersWithDisks() {
        NodeProcess leader = cluster.leader().running();
        return cluster.machines.stream()
                .map(machine -> machine.id)
                .filter(id -> leader.hasVoted(id) && !leader.raft.voters().contains(id) && !emptied.contains(id))
                .count();
    }

    private void strike(Machine machine) {
        switch (random.nextInt(21)) {
            case 0 -> restart(machine, "is killed", machine::kill);
            case 1 -> restart(machine, "loses power", machine::cutPower);
            case 2, 3 -> putBackOldDisk(machine);
            case 4, 5 -> copyDisk(machine);
            case 6, 7 -> partition();
            case 8 -> cutOneWay(machine);
            case 9 -> sicken(machine, pick(ailments));
            case 10 -> sicken(machine, Ailment.PAUSED);
            // Safety must not depend on the pre-vote.
            case 11 ->
                onProcess(machine, "stands unasked", process -> process.raft.stand(process.raft.term(), () -> {}));
            case 12 -> vouchFor(machine);
            case 13 -> askLeader(Kind.TRANSFER, machine);
            case 14, 15, 16 -> changeVoters(machine);
            case 17 -> reviveOldLeaderBeside(machine);
            default -> cureAll();
        }
    }

    private void restart(Machine machine, String how, Runnable stop) {
        cluster.note(machine.id + " " + how);
        stop.run();
        if (random.nextInt(4) > 0) machine.start();
    }

    private void copyDisk(Machine machine) {
        if (swapsVoters || isMembershipSettled()) keepCopyOf(machine);
    }

    private void keepCopyOf(Machine machine) {
        copies.computeIfAbsent(machine.id, _ -> new ArrayList<>()).add(machine.disk);
    }

    private boolean isMembershipSettled() {
        Voters voters = cluster.checker.voters();
        return !voters.isChanging()
                && voters.current().stream()
                        .allMatch(id -> lastVoters(cluster.machine(id).disk).equals(voters));
    }

    private static Voters lastVoters(Disk disk) {
        return disk.log().reversed().stream()
                .map(Entry::voters)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(disk.founders());
    }

    private void putBackOldDisk(Machine machine) {
        List<Disk> old = copies.getOrDefault(machine.id, List.of());
        putBack(machine, old.isEmpty() || random.nextInt(4) == 0 ? Disk.EMPTY : pick(old));
        // It is most dangerous when it comes back among other company.
        if (random.nextBoolean()) partition();
    }

    /** A leader sleeps through its replacement, and wakes beside a voter that has forgotten all about that. */
    private void reviveOldLeaderBeside(Machine forgetful) {
        Machine leader = leaderOrAny();
        if (leader.equals(forgetful) || !(leader.process instanceof NodeProcess sleeper)) return;
        copies.remove(forgetful.id);
        copyDisk(forgetful);
        sicken(leader, Ailment.PAUSED);
        cluster.network.isolate(leader);
        cluster.runFor(random.nextInt(500));
        badDisks.removeIf(this::isWhole);
        putBack(forgetful, pick(copies.getOrDefault(forgetful.id, List.of(Disk.EMPTY))));
        cutOff(cluster.machines.stream()
                .filter(one -> one.equals(leader) || badDisks.contains(one))
                .toList());
        sleeper.resume();
    }

    private void putBack(Machine machine, Disk disk) {
        // Until it has joined, a spare has promised nothing.
        boolean isOutsider = machine.disk.isOfASpare() && !badDisks.contains(machine) && disk.isOfASpare();
        if (!isOutsider && !mayTurnBad(machine, disk.equals(Disk.EMPTY))) return;
        restart(machine, "gets a disk with " + disk.log().size() + " entries", () -> {
            if (random.nextBoolean()) machine.kill();
            else machine.cutPower();
            machine.disk = disk;
        });
    }

    private void replaceOrWake() {
        Machine machine = cluster.machines.stream()
                .filter(each -> each.frozen != null)
                .findFirst()
                .orElseGet(() -> pick(cluster.machines));
        if (machine.frozen instanceof NodeProcess sleeper) {
            if (!mayTurnBad(machine, false)) return;
            cluster.note(machine.id + " wakes on its first machine");
            woken.add(sleeper);
            machine.wakeFrozen();
            partition();
        } else if (isWhole(machine) && mayTurnBad(machine, true)) {
            cluster.note(machine.id + " hangs, and is replaced");
            machine.freezeAndReplace();
        }
    }

    /** A process that was replaced counts as an old disk for as long as it runs. */
    private boolean isWhole(Machine machine) {
        return machine.isConfirmed() && !woken.contains(machine.process);
    }

    private boolean mayTurnBad(Machine machine, boolean empty) {
        List<Machine> others =
                badDisks.stream().filter(bad -> !bad.equals(machine)).toList();
        long old = others.stream().filter(bad -> !bad.disk.lostData()).count() + (empty ? 0 : 1);
        boolean tolerated = replacesMachines
                ? old <= mostBadDisks && others.size() < (cluster.machines.size() - 1) / 2
                : others.size() < mostBadDisks;
        if (tolerated) badDisks.add(machine);
        return tolerated;
    }

    private void partition() {
        cutOff(cluster.machines.stream().filter(_ -> random.nextInt(5) < 2).toList());
    }

    private void cutOff(List<Machine> side) {
        cluster.note("cut off: " + side.stream().map(machine -> machine.id).toList());
        cluster.network.mend();
        for (Machine inside : side) {
            cluster.machines.stream()
                    .filter(other -> !side.contains(other))
                    .forEach(other -> cluster.network.cut(inside, other));
        }
    }

    private void cutOneWay(Machine machine) {
        boolean deaf = random.nextBoolean();
        cluster.note(machine.id + (deaf ? " hears" : " reaches") + " only some");
        for (Machine other : cluster.others(machine)) {
            if (random.nextInt(4) > 0) cluster.network.cutOneWay(deaf ? other : machine, deaf ? machine : other);
        }
    }

    private void sicken(Machine machine, Ailment ailment) {
        cluster.note(machine.id + ": " + ailment);
        if (machine.process != null) ailment.strike(machine, cluster);
    }

    private void vouchFor(Machine machine) {
        if (!badDisks.contains(machine) || cluster.has(Bug.OLD_DISKS_ARE_VOUCHED_FOR))
            onProcess(machine, "is vouched for", NodeProcess::vouch);
    }

    private void changeVoters(Machine machine) {
        if (!changesVoters || !(leaderOrAny().process instanceof NodeProcess leader)) return;
        List<String> voters = leader.raft.voters().current();
        // Five that tolerate two bad disks must stay five.
        if (swapsVoters && (mostBadDisks > 1 || random.nextBoolean())) swap(leader, voters);
        else if (!voters.contains(machine.id)) ask(leader.machine, Kind.ADD, machine);
        else if (voters.size() > LEAST_VOTERS) ask(leader.machine, Kind.REMOVE, machine);
    }

    private void swap(NodeProcess leader, List<String> voters) {
        Machine newcomer = cluster.machines.stream()
                .filter(machine -> !leader.hasVoted(machine.id))
                .findFirst()
                .orElse(null);
        if (newcomer == null || voters.isEmpty()) return;
        String leaving = pick(voters);
        leader.resume();
        cluster.note(leader.machine.id + " is asked to replace " + leaving + " by " + newcomer.id);
        cluster.askToReplace(leader.machine, leaving, newcomer.id);
    }

    private void askLeader(Kind kind, Machine about) {
        Machine leader = leaderOrAny();
        if (leader.process != null) ask(leader, kind, about);
    }

    private void ask(Machine asked, Kind kind, Machine about) {
        // The count of voters was read just now, so the request must not wait out a pause.
        asked.running().resume();
        cluster.note(asked.id + " is asked to " + kind + " " + about.id);
        cluster.ask(asked, kind, about.id);
    }

    private void onProcess(Machine machine, String what, Consumer<NodeProcess> action) {
        cluster.note(machine.id + " " + what);
        if (machine.process instanceof NodeProcess process) process.run(() -> action.accept(process));
    }

    private void cureAll() {
        cluster.note("all is mended");
        cluster.network.mend();
        cluster.machines.forEach(Machine::cure);
        cluster.machines.forEach(Machine::start);
    }

    private Machine leaderOrAny() {
        List<Machine> leaders = cluster.machines.stream().filter(Machine::leads).toList();
        return pick(leaders.isEmpty() ? cluster.machines : leaders);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
