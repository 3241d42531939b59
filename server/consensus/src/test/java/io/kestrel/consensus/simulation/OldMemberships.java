package io.kestrel.consensus.simulation;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.MembershipChange.Command;
import io.kestrel.consensus.core.MembershipChange.Kind;
import io.kestrel.consensus.rejoin.Candidacy;
import io.kestrel.consensus.rejoin.ClusterSize;
import io.kestrel.consensus.rejoin.Quorum;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Asks for random changes of voters, allowed or not, while some voters are down. Then it gives the nodes of an earlier membership
 * every chance to elect a leader: as many old disks as today's voters tolerate, and no word from any other node. In some runs an
 * earlier release, which had no limits, makes the first changes.
 */
final class OldMemberships {
    /** Each takes away one rule, or one condition of the promise. */
    enum Without {
        NOTHING,
        THE_LEAST_OF_THREE,
        THE_MOST_OF_FIVE,
        ALL_FOUR_FOR_A_FIFTH,
        IGNORING_EMPTY_DISKS,
        ADOPTION,
        COUNTING_RETIRED_DISKS_AS_OLD
    }

    private record Era(List<String> voters, Map<String, Disk> copies, Candidacy.Log status) {}

    private static final int MOST_CHANGES = 7;
    private static final int LARGEST = 7;

    final SimulatedCluster cluster;

    private final SplittableRandom random;
    private final Without without;
    private final List<Era> eras = new ArrayList<>();
    private final int earlierChanges;
    private final int growthPercent;
    private final int lagPercent;

    /** How many disks were put back to before a change. */
    int oldDisks;

    OldMemberships(long seed, Without without) {
        this.without = without;
        random = new SplittableRandom(~seed);
        earlierChanges = random.nextInt(3) == 0 ? random.nextInt(1, MOST_CHANGES) : 0;
        growthPercent = random.nextInt(30, 100);
        lagPercent = 20 * random.nextInt(3);
        int founders = random.nextInt(3) == 0 ? random.nextInt(1, ClusterSize.MOST + 1) : ClusterSize.LEAST;
        cluster = new SimulatedCluster(seed, founders, Quorum.LARGEST_MINORITY, Duration.ofMillis(120));
        cluster.awaitHealth();
        if (without == Without.IGNORING_EMPTY_DISKS) cluster.bug = Bug.EMPTY_DISKS_VOTE;
    }

    void run() {
        int changes = random.nextInt(1, MOST_CHANGES + 1);
        for (int change = 0; change < changes; change++) changeVoters(change < earlierChanges);
        long sales = cluster.checker.sales();
        cluster.await("sales", 30_000, () -> cluster.checker.sales() > sales + 3);
        List<Machine> bad = revive(random.nextBoolean() ? eras.getFirst() : pick(eras));
        heal(bad);
    }

    private void changeVoters(boolean byAnEarlierRelease) {
        cluster.runFor(random.nextInt(100, 400));
        List<String> now = voters();
        Map<String, Disk> copies = new TreeMap<>();
        now.forEach(id -> copies.put(id, cluster.machine(id).disk));
        boolean isAdopted = !byAnEarlierRelease || without == Without.ADOPTION;
        eras.add(new Era(now, copies, isAdopted ? Candidacy.Log.ADOPTED : Candidacy.Log.OF_AN_EARLIER_RELEASE));

        Command command = drawCommand(now);
        List<String> next = command.appliedTo(now);
        if (next.isEmpty() || next.size() > LARGEST) return;
        letSomeLag(now, next);
        cluster.note((byAnEarlierRelease ? "an earlier release changes " : "asked to change ") + now + " to " + next);
        if (byAnEarlierRelease || isLetThrough(now.size(), next.size())) cluster.changeAsAnEarlierReleaseDid(next);
        else ask(command);
        cluster.await(
                "the change to end",
                30_000,
                () -> !cluster.leader().running().raft.voters().isChanging());
        cluster.runFor(50);
    }

    private Command drawCommand(List<String> now) {
        boolean grows = random.nextInt(100) < growthPercent;
        // As in life, it is mostly a dead voter that leaves.
        String leaving = now.stream()
                .filter(id -> cluster.machine(id).process == null)
                .findFirst()
                .orElse(pick(now));
        if (!grows && random.nextInt(3) == 0) return new Command(Kind.REMOVE, leaving, "");
        String id = cluster.newMachine().id;
        return new Command(Kind.ADD, id, id, grows ? "" : leaving);
    }

    /** Whether the rule that would refuse this change, or hold it up, has been taken away. */
    private boolean isLetThrough(int now, int next) {
        return switch (without) {
            case THE_LEAST_OF_THREE -> Math.min(now, next) < ClusterSize.LEAST;
            case THE_MOST_OF_FIVE -> next > ClusterSize.MOST && isEveryVoterUp();
            case ALL_FOUR_FOR_A_FIFTH -> now == 4 && next == 5;
            case NOTHING, IGNORING_EMPTY_DISKS, ADOPTION, COUNTING_RETIRED_DISKS_AS_OLD -> false;
        };
    }

    private boolean isEveryVoterUp() {
        return voters().stream().allMatch(id -> cluster.machine(id).isConfirmed());
    }

    private void ask(Command command) {
        if (cluster.awaitEnd(cluster.ask(cluster.leader(), command)) instanceof Completion.AskSuccessor)
            cluster.awaitEnd(cluster.ask(cluster.leader(), command));
    }

    /** A voter that is down mostly stays so, and then misses several changes. Both memberships keep a majority. */
    private void letSomeLag(List<String> now, List<String> next) {
        int mayBeDown = Quorum.LARGEST_MINORITY.toleranceAmong(Math.min(now.size(), next.size()));
        for (Machine machine : shuffled(now)) {
            boolean isDown = machine.process == null ? random.nextInt(5) > 0 : random.nextInt(100) < lagPercent;
            if (isDown && mayBeDown-- > 0) machine.kill();
            else machine.start();
        }
        cluster.await(
                "the others to be confirmed",
                30_000,
                () -> now.stream().map(cluster::machine).allMatch(one -> one.process == null || one.isConfirmed()));
        cluster.runFor(300);
    }

    /** Returns the machines whose disks have gone back or been emptied. */
    private List<Machine> revive(Era era) {
        List<String> today = voters();
        int tolerated = Quorum.LARGEST_MINORITY.toleranceAmong(today.size());
        boolean retiredDisksAreOld = tolerated > 1 && without != Without.COUNTING_RETIRED_DISKS_AS_OLD;
        cluster.machines.forEach(Machine::kill);
        List<Machine> bad = new ArrayList<>();
        for (Machine machine : shuffled(era.voters)) {
            boolean retired = !today.contains(machine.id);
            boolean missedTheChange = lastVotersOn(machine.disk).equals(era.voters);
            boolean mayTurnBad = bad.size() < tolerated;
            if (missedTheChange && !(retired && retiredDisksAreOld)) {
                if (random.nextInt(4) == 0) machine.cutPower();
                // An operator may adopt it, since it is the very disk that its node last ran on.
                machine.logStatus = random.nextBoolean() ? era.status : Candidacy.Log.ADOPTED;
            } else if (missedTheChange && mayTurnBad && random.nextBoolean()) {
                bad.add(machine);
            } else if (retired && (missedTheChange || !mayTurnBad || random.nextInt(4) > 0)) {
                putBack(machine, Disk.EMPTY, Candidacy.Log.ADOPTED);
            } else if (mayTurnBad) {
                bad.add(machine);
                oldDisks++;
                putBack(machine, Objects.requireNonNull(era.copies.get(machine.id)), era.status);
            }
        }
        List<Machine> revived = shuffled(era.voters);
        for (Machine inside : revived) {
            cluster.others(inside).stream()
                    .filter(other -> !revived.contains(other))
                    .forEach(other -> cluster.network.cut(inside, other));
        }
        cluster.note("revived: " + era.voters);
        revived.forEach(Machine::start);
        cluster.runFor(1000);
        // Safety within the tolerance must not depend on the pre-vote.
        for (Machine machine : revived) {
            machine.running().raft.stand(machine.running().raft.term(), () -> {});
            cluster.runFor(500);
        }
        return bad;
    }

    private static List<String> lastVotersOn(Disk disk) {
        return disk.log().reversed().stream()
                .map(Entry::voters)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(disk.founders())
                .all();
    }

    private void putBack(Machine machine, Disk disk, Candidacy.Log status) {
        cluster.note(machine.id + " gets a disk with " + disk.log().size() + " entries, " + status);
        machine.cutPower();
        machine.disk = disk;
        machine.logStatus = status;
    }

    /** The operator stops the retired nodes, and adopts no old disk. */
    private void heal(List<Machine> bad) {
        cluster.machines.forEach(Machine::kill);
        cluster.network.mend();
        boolean needsNoOperator = true;
        for (Machine machine : shuffled(voters())) {
            if (!bad.contains(machine)) machine.logStatus = Candidacy.Log.ADOPTED;
            machine.start();
            needsNoOperator &= machine.logStatus == Candidacy.Log.ADOPTED;
        }
        // A disk that is not adopted adds nothing, so the others need their seals, or a vouch.
        long sealed =
                voters().stream().filter(id -> cluster.machine(id).seal != null).count();
        if (needsNoOperator || sealed > voters().size() / 2) cluster.awaitHealth();
    }

    private List<String> voters() {
        return cluster.checker.voters().current();
    }

    private List<Machine> shuffled(List<String> ids) {
        List<Machine> machines =
                new ArrayList<>(ids.stream().map(cluster::machine).toList());
        Collections.shuffle(machines, random);
        return machines;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
