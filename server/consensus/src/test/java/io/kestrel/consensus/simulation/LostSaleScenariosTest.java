package io.kestrel.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each of these once gave an acknowledged position to another sale, which the checker would notice. Where the fix is in
 * a node's files, which are only stood in for here, the scenario is also played without it.
 */
class LostSaleScenariosTest {
    private static final int SEEDS = 10;

    @Test
    void aReplacedProcessThatWakesMakesNoSecondMajority() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = SimulatedCluster.of(seed, 3);
            Machine replaced = cluster.machine("n3");
            replaced.freezeAndReplace();
            cluster.awaitHealth();
            cluster.runFor(200);
            sellWithout(cluster, "n2");
            cluster.machine("n1").kill();

            replaced.wakeFrozen();
            cluster.machine("n2").start();

            cluster.runFor(5000);
            cluster.machine("n1").start();
            cluster.await("it to start afresh", 5000, () -> cluster.countNotes("n3 starts afresh") == 1);
            heal(cluster);
        });
    }

    @Test
    void anEmptyDiskComesOnTopOfTheOldOneThatIsTolerated() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = new SimulatedCluster(seed, 5, new Quorum(1), Duration.ofMillis(600));
            cluster.awaitHealth();
            Disk copy = cluster.machine("n3").disk;
            cluster.runFor(200);
            sellWithout(cluster, "n4", "n5");
            List.of("n1", "n2", "n3").forEach(id -> cluster.machine(id).cutPower());
            cluster.machine("n2").disk = Disk.EMPTY;
            cluster.machine("n3").disk = copy;

            cluster.others(cluster.machine("n1")).forEach(Machine::start);

            cluster.runFor(5000);
            heal(cluster);
        });
    }

    @Test
    void oneSealStopsAClusterWhoseDisksAllWentBack() {
        playWithAndWithout(Bug.PROOF_OF_AN_OLD_DISK_IS_DROPPED, 3, cluster -> {
            List<Disk> copies =
                    cluster.machines.stream().map(machine -> machine.disk).toList();
            cluster.runFor(500);
            cluster.machine("n1").kill();
            cluster.others(cluster.machine("n1")).forEach(Machine::cutPower);
            for (int i = 0; i < copies.size(); i++) cluster.machines.get(i).disk = copies.get(i);

            cluster.machines.forEach(Machine::start);

            cluster.runFor(5000);
        });
    }

    @Test
    void soDoTheSealsOfAMajorityThatStoredASaleAndNeverHeardOfItsCommit() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = SimulatedCluster.of(seed, 3);
            Machine leader = cluster.leader();
            Runnable rollBackAll = sellLast(cluster, leader, () -> leader.diskStalled = true);
            leader.cutPower();
            cluster.others(leader).forEach(Machine::kill);

            rollBackAll.run();

            cluster.runFor(5000);
        });
    }

    @Test
    void orOneSuchSealIfTheMissingVoterMayHoldTheSaleToo() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = new SimulatedCluster(seed, 3, new Quorum(0), Duration.ofMillis(600));
            cluster.awaitHealth();
            Machine leader = cluster.leader();
            Machine stale = cluster.others(leader).getFirst();
            Machine old = cluster.others(leader).getLast();
            Disk[] copy = new Disk[1];
            sellLast(cluster, leader, () -> {
                stale.kill();
                copy[0] = old.disk;
            });
            cluster.machines.forEach(Machine::kill);
            old.disk = copy[0];

            List.of(old, stale).forEach(Machine::start);

            cluster.runFor(5000);
            cluster.hasClients = true;
            heal(cluster);
        });
    }

    @Test
    void orTheSealOfALeaderThatConfirmedASaleBeforeItsOwnDiskHadIt() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = SimulatedCluster.of(seed, 3);
            Machine leader = cluster.leader();
            Runnable rollBackAll = sellLast(cluster, leader, () -> leader.diskStalled = true);
            leader.kill();
            cluster.others(leader).forEach(Machine::cutPower);

            rollBackAll.run();

            cluster.runFor(5000);
        });
    }

    @Test
    void butTheSealOfAForkThatWasEmptiedStopsNoMajorityThatRanAllAlong() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = SimulatedCluster.of(seed, 3);
            Machine forked = cluster.followers().getFirst();
            forked.kill();
            forked.seal = new Machine.Seal(forked.disk, LogPoint.START, new LogPoint(20, 99));
            forked.disk = Disk.EMPTY;

            heal(cluster);
        });
    }

    @Test
    void norOneWhoseProcessesHaveRestartedWithTheirSeals() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = SimulatedCluster.of(seed, 3);
            Machine forked = cluster.followers().getFirst();
            cluster.machines.forEach(Machine::kill);
            forked.seal = new Machine.Seal(forked.disk, LogPoint.START, new LogPoint(20, 99));
            forked.disk = Disk.EMPTY;

            heal(cluster);
        });
    }

    @Test
    void aProcessThatWasVouchedForAndThenReplacedMakesNoSecondMajority() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = SimulatedCluster.of(seed, 3);
            Machine replaced = cluster.machine("n3");
            replaced.cutPower();
            replaced.start();
            replaced.running().vouch();
            replaced.freezeAndReplace();
            cluster.awaitHealth();
            cluster.runFor(200);
            sellWithout(cluster, "n2");
            cluster.machine("n1").kill();

            replaced.wakeFrozen();
            cluster.machine("n2").start();

            cluster.runFor(5000);
            heal(cluster);
        });
    }

    @Test
    void aForeignLogIsKeptOutSinceNoMarkKeepsItFromWinning() {
        playWithAndWithout(Bug.FOREIGN_LOGS_ARE_ONLY_MARKED, 3, cluster -> {
            Machine odd = cluster.machine("n1");
            cluster.machines.forEach(Machine::kill);
            odd.cutPower();
            odd.hasForeignLog = true;
            odd.disk = odd.disk.marked().withLog(List.of(new Entry(99, -1, null, cluster.founders)));

            cluster.machines.forEach(Machine::start);

            cluster.runFor(5000);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void afterAnAcceptedLossNoVoterLeadsWhileItIsStillBeingRefilled(boolean canSeal) {
        playWithAndWithout(Bug.KEPT_LOG_IS_NO_FLOOR, 1, cluster -> {
            Machine refilling = cluster.leader();
            Disk halfFilled = refilling.disk.marked();
            grow(cluster);
            cluster.hasClients = false;
            cluster.runFor(200);
            cluster.machines.forEach(Machine::cutPower);
            cluster.hasClients = true;
            refilling.disk = halfFilled;
            Machine kept = cluster.machine("n2");
            LogPoint base = Entry.endOf(kept.disk.log());
            cluster.network.isolate(refilling);

            List.of(kept, refilling).forEach(machine -> machine.enterHistory(base, canSeal));

            cluster.runFor(5000);
            cluster.network.mend();
            cluster.await("it to be refilled", 5000, refilling::isConfirmed);
        });
    }

    private static void playWithAndWithout(Bug bug, int voters, Consumer<SimulatedCluster> scenario) {
        Seeds.of(SEEDS).forEach(seed -> scenario.accept(SimulatedCluster.of(seed, voters)));
        var flawed = SimulatedCluster.of(0, voters);
        flawed.bug = bug;
        assertThatThrownBy(() -> scenario.accept(flawed))
                .hasMessageFindingMatch("leads without a committed entry|has two leaders|applied another entry");
    }

    private static void grow(SimulatedCluster cluster) {
        for (int i = 0; i < 2; i++) {
            cluster.newMachine();
            List<String> all =
                    cluster.machines.stream().map(machine -> machine.id).toList();
            assertThat(cluster.changeAsAnEarlierReleaseDid(all)).isTrue();
        }
        cluster.awaitHealth();
        cluster.runFor(200);
    }

    private static void sellWithout(SimulatedCluster cluster, String... absent) {
        for (String id : absent) cluster.machine(id).kill();
        long before = cluster.checker.sales();
        cluster.await("sales", 30_000, () -> cluster.checker.sales() > before + 10);
    }

    /** Returns as the leader confirms one more sale, with a way to start every node on its disk from just before. */
    private static Runnable sellLast(SimulatedCluster cluster, Machine leader, Runnable beforehand) {
        cluster.hasClients = false;
        cluster.runFor(500);
        beforehand.run();
        List<Disk> copies =
                cluster.machines.stream().map(machine -> machine.disk).toList();
        long before = cluster.checker.sales();
        leader.running().sell();
        cluster.await("the sale", 100, () -> cluster.checker.sales() > before);
        return () -> {
            for (int i = 0; i < copies.size(); i++) cluster.machines.get(i).disk = copies.get(i);
            cluster.machines.forEach(Machine::cure);
            cluster.machines.forEach(Machine::start);
        };
    }

    private static void heal(SimulatedCluster cluster) {
        cluster.network.mend();
        cluster.machines.forEach(Machine::start);
        cluster.awaitHealth();
    }
}
