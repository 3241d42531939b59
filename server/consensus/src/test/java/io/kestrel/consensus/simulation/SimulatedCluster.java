package io.kestrel.consensus.simulation;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.MembershipChange;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Machines, their network and their clients. Every process is offered a sale and a fresh read again and again. */
final class SimulatedCluster {
    private static final long CLIENT_INTERVAL_NANOS = 20 * Scheduler.MILLISECOND;
    private static final int NOTES_SHOWN = 40;

    final Scheduler time = new Scheduler();
    final Network network = new Network(this);
    final SafetyChecker checker = new SafetyChecker(this);
    final List<Machine> machines = new ArrayList<>();
    final List<String> notes = new ArrayList<>();
    final SplittableRandom random;
    final Quorum quorum;
    final Voters founders;
    final long electionTimeoutNanos;

    Bug bug = Bug.NONE;
    Runnable whenVotersChange = () -> {};
    boolean hasClients = true;
    boolean dropsBarriers;

    /** While it is not 0, each leader is offered a sale that takes this long to send. */
    long hugeSaleNanos;

    long replaceAfterNanos;

    long heartbeats;
    long polls;

    private final long seed;

    SimulatedCluster(long seed, int voters, Quorum quorum, Duration electionTimeout) {
        this.seed = seed;
        this.quorum = quorum;
        random = new SplittableRandom(seed);
        electionTimeoutNanos = electionTimeout.toNanos();
        founders = Voters.of(
                IntStream.rangeClosed(1, voters).mapToObj(i -> "n" + i).toList());
        for (String id : founders.all()) machines.add(new Machine(id, Disk.founded(founders), this));
        machines.forEach(Machine::start);
        time.after(0, this::offerWork);
    }

    /** With the default settings, and already serving. */
    static SimulatedCluster of(long seed, int voters) {
        var cluster = new SimulatedCluster(seed, voters, Quorum.LARGEST_MINORITY, Duration.ofMillis(600));
        cluster.awaitHealth();
        cluster.runFor(1000);
        return cluster;
    }

    private void offerWork() {
        for (Machine machine : machines) {
            if (!hasClients || !(machine.process instanceof NodeProcess process)) continue;
            process.after(random.nextLong(CLIENT_INTERVAL_NANOS), process::sell);
            process.after(random.nextLong(CLIENT_INTERVAL_NANOS), () -> process.read(_ -> {}));
        }
        time.after(CLIENT_INTERVAL_NANOS, this::offerWork);
    }

    /** Empty and running, and not a voter. */
    Machine newMachine() {
        var machine = new Machine("n" + (machines.size() + 1), Disk.EMPTY, this);
        machines.add(machine);
        machine.start();
        return machine;
    }

    /** Empty and running. */
    Machine newSpare() {
        var machine = new Machine("n" + (machines.size() + 1), Disk.ofASpare(List.of()), this);
        machine.startsAsSpare = true;
        machines.add(machine);
        machine.start();
        new StandInSpare(machine, this).turn();
        return machine;
    }

    Machine machine(String id) {
        return machines.get(Integer.parseInt(id, 1, id.length(), 10) - 1);
    }

    List<Machine> others(Machine machine) {
        return machines.stream().filter(other -> !other.equals(machine)).toList();
    }

    /** Of the highest term, once there is one. */
    Machine leader() {
        await("a leader", 30_000, () -> machines.stream().anyMatch(Machine::leads));
        return machines.stream()
                .filter(Machine::leads)
                .max(Comparator.comparingLong(machine -> machine.running().raft.term()))
                .orElseThrow();
    }

    /** The other voters, when all machines vote. */
    List<Machine> followers() {
        return others(leader());
    }

    /** Returns how many milliseconds it took. */
    long awaitLeader(Machine machine) {
        return await(machine.id + " to lead", 30_000, machine::leads);
    }

    long countNotes(String part) {
        return notes.stream().filter(note -> note.contains(part)).count();
    }

    /** An operator's request. The list gets its outcome. */
    List<Completion> ask(Machine machine, MembershipChange.Kind kind, String id) {
        return ask(machine, new MembershipChange.Command(kind, id, id));
    }

    List<Completion> askToReplace(Machine machine, String replaced, String id) {
        return ask(machine, new MembershipChange.Command(MembershipChange.Kind.ADD, id, id, replaced));
    }

    List<Completion> ask(Machine machine, MembershipChange.Command command) {
        List<Completion> outcome = new ArrayList<>();
        NodeProcess process = machine.running();
        process.run(() -> process.core.change(command, result -> {
            if (!outcome.isEmpty()) throw new AssertionError("a request ended twice" + describe());
            outcome.add(result);
        }));
        return outcome;
    }

    /** Around the leader's limits, which that release did not have. Returns whether the voters have changed. */
    boolean changeAsAnEarlierReleaseDid(List<String> next) {
        NodeProcess leader = leader().running();
        StandInRaft raft = leader.raft;
        long term = raft.term();
        for (String id : next) {
            if (raft.voters().contains(id)) continue;
            NodeProcess newcomer = machine(id).running();
            raft.startFeeding(term, id);
            raft.propose(term, leader.rejoin.barrierFor(Map.of(id, newcomer.rejoin.incarnation())), _ -> {});
            if (!time.runUntil(machine(id)::isConfirmed, 5000 * Scheduler.MILLISECOND)) return false;
        }
        List<Completion> outcome = new ArrayList<>();
        raft.changeVoters(term, next, outcome::add);
        time.runUntil(() -> !outcome.isEmpty(), 5000 * Scheduler.MILLISECOND);
        return outcome.contains(Completion.DONE);
    }

    Completion awaitEnd(List<Completion> outcome) {
        await("a request to end", 30_000, () -> !outcome.isEmpty());
        return outcome.getFirst();
    }

    void runFor(long millis) {
        time.runUntil(() -> false, millis * Scheduler.MILLISECOND);
    }

    /** Returns how many milliseconds it took. */
    long await(String what, long limitMillis, BooleanSupplier condition) {
        long startNanos = time.nowNanos();
        if (!time.runUntil(condition, limitMillis * Scheduler.MILLISECOND))
            throw new AssertionError("waited %d ms for %s%s".formatted(limitMillis, what, describe()));
        return (time.nowNanos() - startNanos) / Scheduler.MILLISECOND;
    }

    /** Until every voter is confirmed, and a sale has committed since. */
    void awaitHealth() {
        awaitHealth(0);
    }

    void awaitHealth(long waitedMillis) {
        await(
                "every voter to be confirmed",
                30_000 - waitedMillis,
                () -> checker.committedCount() > 0
                        && checker.voters().all().stream()
                                .allMatch(id -> machine(id).isConfirmed()));
        long before = checker.sales();
        await("a sale", 30_000, () -> checker.sales() > before);
    }

    /** Whether the voters of the latest log are no quorum, and one of them has lost data. */
    boolean isHeldUpByAnEmptyDisk() {
        NodeProcess best = machines.stream()
                .flatMap(machine -> Stream.ofNullable(machine.process))
                .max(Comparator.comparing(process -> process.raft.lastEntry()))
                .orElseThrow();
        Function<String, @Nullable Standing> standings = id -> machine(id).process instanceof NodeProcess process
                ? best.rejoin.judge(id, process.rejoin.incarnation())
                : null;
        Voters voters = best.raft.voters();
        return voters.all().stream().anyMatch(id -> standings.apply(id) == Standing.LOST_DATA)
                && !quorum.reached(voters, standings);
    }

    /** The longest time without a committed sale, in the coming {@code millis}. */
    long longestGapMillis(long millis) {
        long longest = 0;
        for (long end = time.nowNanos() + millis * Scheduler.MILLISECOND; time.nowNanos() < end; ) {
            long before = checker.sales();
            long startNanos = time.nowNanos();
            time.runUntil(() -> checker.sales() > before, end - startNanos);
            longest = Math.max(longest, time.nowNanos() - startNanos);
        }
        return longest / Scheduler.MILLISECOND;
    }

    long syncNanos() {
        boolean slow = random.nextDouble() < 4 * network.unreliability;
        return random.nextLong(1, (slow ? 100 : 2) * Scheduler.MILLISECOND);
    }

    boolean has(Bug planted) {
        return bug == planted;
    }

    void onVotersChanging() {
        whenVotersChange.run();
    }

    void note(String event) {
        notes.add(time.nowNanos() / Scheduler.MILLISECOND + " ms: " + event);
    }

    String describe() {
        return Stream.of(
                        List.of(", with seed " + seed + ", at " + time.nowNanos() / Scheduler.MILLISECOND + " ms"),
                        notes.subList(Math.max(0, notes.size() - NOTES_SHOWN), notes.size()),
                        machines.stream().map(Machine::toString).toList())
                .flatMap(List::stream)
                .collect(Collectors.joining("\n"));
    }
}
