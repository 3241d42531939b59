package io.kestrel.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.MembershipChange.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters that answer heartbeats but store nothing, beside others that restart. Times are simulated. */
class HungDiskScenariosTest {
    private static final long LONGEST_GAP_MILLIS = 2000;

    @ParameterizedTest
    @CsvSource({"DISK_STALLED, 0", "DISK_STALLED, 3000", "DISK_FULL, 0", "DISK_FULL, 3000"})
    void aRestartBesideASickDiskCostsOneElection(Ailment ailment, long sickForMillis) {
        Seeds.of(30).forEach(seed -> {
            var cluster = SimulatedCluster.of(seed, 3);
            cluster.network.failsCallsOnClosing = true;
            List<Machine> followers = cluster.followers();
            ailment.strike(followers.getFirst(), cluster);
            cluster.runFor(sickForMillis);

            restart(followers.getLast());

            assertThat(cluster.longestGapMillis(10_000)).as(cluster::describe).isLessThan(1000);
            assertThat(cluster.countNotes("gives up")).as(cluster::describe).isOne();
        });
    }

    @ParameterizedTest
    @CsvSource({"DISK_STALLED, 0", "DISK_STALLED, 3000", "DISK_FULL, 0", "DISK_FULL, 3000"})
    void soDoesOneThatTakesAWhile(Ailment ailment, long sickForMillis) {
        Seeds.of(10).forEach(seed -> {
            var cluster = SimulatedCluster.of(seed, 3);
            List<Machine> followers = cluster.followers();
            ailment.strike(followers.getFirst(), cluster);
            cluster.runFor(sickForMillis);

            followers.getLast().kill();
            cluster.runFor(1300);
            followers.getLast().start();

            assertThat(cluster.longestGapMillis(10_000)).as(cluster::describe).isLessThan(1000);
            assertThat(cluster.countNotes("gives up")).as(cluster::describe).isOne();
        });
    }

    @Test
    void itDoesSoWithNoClientsToo() {
        var cluster = SimulatedCluster.of(1, 3);
        List<Machine> followers = cluster.followers();
        cluster.hasClients = false;
        cluster.runFor(100);
        followers.getFirst().diskStalled = true;

        restart(followers.getLast());

        cluster.await("it to be confirmed", LONGEST_GAP_MILLIS, followers.getLast()::isConfirmed);
    }

    @Test
    void aDiskThatIsOnlySlowCostsNone() {
        var cluster = SimulatedCluster.of(1, 3);
        List<Machine> followers = cluster.followers();
        followers.getFirst().slowDiskNanos = 250 * Scheduler.MILLISECOND;

        restart(followers.getLast());

        cluster.awaitHealth();
        assertThat(cluster.countNotes("gives up")).as(cluster::describe).isZero();
    }

    /** No election could be won, and a leader can still answer reads. */
    @Test
    void afterARebootBesideAHungDiskTheLeaderStaysUntilAnOperatorVouches() {
        var cluster = SimulatedCluster.of(1, 3);
        List<Machine> followers = cluster.followers();
        followers.getFirst().diskStalled = true;
        followers.getLast().cutPower();
        followers.getLast().start();

        cluster.runFor(10_000);
        assertThat(followers.getLast().isConfirmed()).isFalse();
        followers.getLast().running().vouch();

        assertThat(cluster.longestGapMillis(5000)).as(cluster::describe).isLessThanOrEqualTo(LONGEST_GAP_MILLIS);
        assertThat(cluster.countNotes("gives up")).as(cluster::describe).isZero();
    }

    @Test
    void besideAMajorityOfHungDisksARestartCostsNoElection() {
        var cluster = SimulatedCluster.of(1, 5);
        List<Machine> followers = cluster.followers();
        followers.subList(0, 3).forEach(follower -> follower.diskStalled = true);

        restart(followers.getLast());

        cluster.runFor(10_000);
        assertThat(cluster.countNotes("gives up")).as(cluster::describe).isZero();
    }

    /** The largest minority of disks hangs, the leader's perhaps among them, while the other processes restart at random. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void whicheverDisksHangAndWhoeverRestartsCommitsResume(int voters) {
        Seeds.of(40).forEach(seed -> {
            var cluster = SimulatedCluster.of(seed, voters);
            SplittableRandom random = cluster.random;
            List<Machine> working = new ArrayList<>(cluster.machines);
            while (working.size() > voters / 2 + 1) {
                Machine hung = working.remove(random.nextInt(working.size()));
                cluster.note("the disk of " + hung.id + " hangs");
                hung.diskStalled = true;
            }
            cluster.runFor(random.nextInt(random.nextBoolean() ? 10 : 3000));

            for (int round = 0; round < 4; round++) {
                for (int left = 1 + random.nextInt(working.size()); left > 0; left--) {
                    Machine machine = working.get(random.nextInt(working.size()));
                    cluster.note(machine.id + " restarts");
                    restart(machine);
                }
                assertThat(cluster.longestGapMillis(3000))
                        .as(cluster::describe)
                        .isLessThanOrEqualTo(LONGEST_GAP_MILLIS);
            }
            cluster.machines.forEach(Machine::cure);
            cluster.awaitHealth();
        });
    }

    /** With no clients, the disk has no write pending that would give it away. */
    @ParameterizedTest
    @CsvSource({"DISK_STALLED, true", "DISK_STALLED, false", "DISK_FULL, true", "DISK_FULL, false"})
    void besideASickDiskOnlyThatVoterCanBeRemoved(Ailment ailment, boolean hasClients) {
        // Two of five are sick, so that the rest of four would be no majority.
        var cluster = SimulatedCluster.of(1, 5);
        Machine leader = cluster.leader();
        Machine sick = cluster.followers().getFirst();
        Machine healthy = cluster.followers().getLast();
        cluster.hasClients = hasClients;
        cluster.runFor(100);
        cluster.followers().subList(0, 2).forEach(follower -> ailment.strike(follower, cluster));

        assertThat(cluster.awaitEnd(cluster.ask(leader, Kind.REMOVE, healthy.id)))
                .isInstanceOfSatisfying(
                        Completion.TryLater.class,
                        refusal -> assertThat(refusal.reason()).contains("store new entries"));
        cluster.hasClients = true;
        assertThat(cluster.longestGapMillis(2000)).as(cluster::describe).isLessThan(100);
        assertThat(cluster.awaitEnd(cluster.ask(leader, Kind.REMOVE, sick.id))).isEqualTo(Completion.DONE);
    }

    /** A full disk need have no write pending, so the refusal must not wait for one to stall. */
    @Test
    void aNewcomerWhoseDiskIsFullIsRefusedAndBlocksNoOtherChange() {
        var cluster = SimulatedCluster.of(1, 3);
        Machine leader = cluster.leader();
        Machine follower = cluster.followers().getFirst();
        Machine newcomer = cluster.newMachine();
        newcomer.diskFull = true;

        List<Completion> added = cluster.ask(leader, Kind.ADD, newcomer.id);

        cluster.await("the refusal", 1000, () -> !added.isEmpty());
        assertThat(added.getFirst())
                .isInstanceOfSatisfying(
                        Completion.TryLater.class,
                        refusal -> assertThat(refusal.reason()).contains("full"));
        assertThat(cluster.awaitEnd(cluster.ask(leader, Kind.TRANSFER, follower.id)))
                .isEqualTo(Completion.DONE);
    }

    private static void restart(Machine machine) {
        machine.kill();
        machine.start();
    }
}
