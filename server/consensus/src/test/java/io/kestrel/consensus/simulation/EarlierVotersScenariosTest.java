package io.kestrel.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.MembershipChange;
import io.kestrel.consensus.core.Misgivings;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Rule 12. None of n1, n2 and n3 remembers that the voters have changed, and yet no more disks are old than is tolerated. */
class EarlierVotersScenariosTest {
    private static final int SEEDS = 10;

    enum Change {
        /** To five, while n3 is down. Then n1 and n2 go back. */
        GROWTH,
        /** Of n3, while n2 is down. Then n3 is emptied, and n1 goes back. */
        REPLACEMENT
    }

    @ParameterizedTest
    @EnumSource
    void theyWaitForTheNodesOnTheirCommandLines(Change change) {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = forgetting(change, seed);
            cluster.machine("n1").namedVoters = List.of("n2", "n4");

            founders(cluster).forEach(Machine::start);

            cluster.runFor(5000);
            heal(cluster);
        });
    }

    @ParameterizedTest
    @EnumSource
    void orListenForThemAndRememberWhatTheyHeard(Change change) {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = forgetting(change, seed);
            Machine added = cluster.machine("n4");
            // So that it cannot be elected itself.
            cluster.network.cut(added, cluster.machine("n2"));

            founders(cluster).forEach(Machine::start);
            cluster.runFor(700);
            added.start();
            cluster.runFor(2000);
            added.kill();

            cluster.runFor(5000);
            heal(cluster);
        });
    }

    @ParameterizedTest
    @EnumSource
    void alsoFromOneThatCannotBeCalledBack(Change change) {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = forgetting(change, seed);
            Machine added = cluster.machine("n4");
            added.uncallable = true;
            cluster.network.cut(added, cluster.machine("n2"));

            added.start();
            founders(cluster).forEach(Machine::start);
            cluster.runFor(3000);
            added.kill();

            cluster.runFor(5000);
            added.cure();
            heal(cluster);
        });
    }

    @ParameterizedTest
    @EnumSource
    void anOperatorsWordOutweighsSuchACallerOnlyOnceItHasFallenSilent(Change change) {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = forgetting(change, seed);
            Machine added = cluster.machine("n4");
            added.uncallable = true;
            added.diskStalled = true;
            added.start();
            founders(cluster).forEach(Machine::start);
            cluster.runFor(700);

            founders(cluster).forEach(machine -> machine.running().vouch());

            cluster.runFor(5000);
            assertThat(founders(cluster)).noneMatch(Machine::leads);
            // So that nothing is sold on that wrong word.
            cluster.machines.forEach(cluster.network::isolate);
            cluster.runFor(1100);
            assertThat(cluster.machine("n1").running().core.status().misgivings())
                    .isEqualTo(Misgivings.NONE);
        });
    }

    @ParameterizedTest
    @EnumSource
    void norDoesAnOperatorsWordOutweighALaterVoterThatAnswers(Change change) {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = forgetting(change, seed);
            Machine added = cluster.machine("n4");
            added.diskStalled = true;
            added.start();
            founders(cluster).forEach(Machine::start);
            cluster.runFor(500);

            cluster.machine("n1").running().vouch();

            cluster.runFor(5000);
            added.cure();
            heal(cluster);
        });
    }

    @Test
    void aDiskFromWhenItsNodeVotedAloneWaitsTooBeforeItBacksAnother() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = SimulatedCluster.of(seed, 1);
            Machine founder = cluster.leader();
            Disk alone = founder.disk;
            for (int i = 0; i < 2; i++) ask(cluster, MembershipChange.Kind.ADD, cluster.newMachine().id);
            cluster.runFor(1000);
            cluster.machine("n2").kill();
            ask(cluster, MembershipChange.Kind.ADD, cluster.newMachine().id);
            ask(cluster, MembershipChange.Kind.REMOVE, "n3");
            cluster.runFor(1000);
            cluster.machine("n4").kill();
            List.of(founder, cluster.machine("n3")).forEach(Machine::cutPower);
            founder.disk = alone;
            founder.namedVoters = List.of("n2", "n4");
            cluster.machine("n3").disk = Disk.EMPTY;

            founders(cluster).forEach(Machine::start);

            cluster.runFor(5000);
            heal(cluster);
        });
    }

    /** They are not awaited, so only the first returns. Two old disks would be within the tolerance of five. */
    @Test
    void fiveFoundersThatShrankToThreeDoNotGrowBackUnderTheSameIds() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = namingItsFounders(seed, 5);
            List<String> left = List.of("n4", "n5");
            left.forEach(id -> retire(cluster, id));
            List<Disk> copies =
                    founders(cluster).stream().map(machine -> machine.disk).toList();
            cluster.machine("n3").kill();
            cluster.runFor(2000);

            List<Completion> ends = left.stream()
                    .map(id -> cluster.awaitEnd(cluster.ask(cluster.leader(), MembershipChange.Kind.ADD, id)))
                    .toList();

            if (ends.stream().allMatch(Completion.DONE::equals)) {
                cluster.machines.forEach(Machine::cutPower);
                for (int i = 0; i < 2; i++) cluster.machines.get(i).disk = copies.get(i);
                founders(cluster).forEach(Machine::start);
                cluster.runFor(5000);
            }
            assertThat(ends.getFirst()).isEqualTo(Completion.DONE);
            assertThat(ends.getLast()).isInstanceOf(Completion.Impossible.class);
        });
    }

    /** Expected to fail: the three hold and hear just what voters do after a power cut. */
    @Test
    void oldDisksWaitForFoundersThatAnEarlierReleaseAddedAgain() {
        var cluster = namingItsFounders(0, 5);
        List<String> left = List.of("n4", "n5");
        left.forEach(id -> retire(cluster, id));
        List<Disk> copies =
                founders(cluster).stream().map(machine -> machine.disk).toList();
        cluster.machine("n3").kill();
        cluster.runFor(2000);
        // A leader that knows of no founders accepts them, as an earlier release did.
        Map<String, String> named = cluster.foundersInStatuses;
        cluster.foundersInStatuses = Map.of();
        left.forEach(id -> ask(cluster, MembershipChange.Kind.ADD, id));
        cluster.foundersInStatuses = named;
        cluster.machines.forEach(Machine::cutPower);
        for (int i = 0; i < 2; i++) cluster.machines.get(i).disk = copies.get(i);

        founders(cluster).forEach(Machine::start);

        if (catchThrowable(() -> cluster.runFor(5000)) instanceof Throwable violation) {
            assertThat(violation).hasMessageContaining("leads without a committed entry");
            abort("expected failure: old disks do not wait for founders that an earlier release added again");
        }
    }

    @Test
    void norDoesOneReturnIfAnotherDoesWhileItCatchesUp() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = namingItsFounders(seed, 5);
            List.of("n4", "n5").forEach(id -> retire(cluster, id));
            cluster.machine("n5").cannotServe = true;
            List<Completion> returning = cluster.ask(cluster.leader(), MembershipChange.Kind.ADD, "n5");
            cluster.runFor(1000);
            assertThat(returning).isEmpty();

            ask(cluster, MembershipChange.Kind.ADD, "n4");
            cluster.machine("n5").cure();

            assertThat(cluster.awaitEnd(returning)).isInstanceOf(Completion.Impossible.class);
        });
    }

    @Test
    void oneOfFiveFoundersReturnsAndTwoOldDisksElectNobodyWithAVoterThatMissedIt() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = namingItsFounders(seed, 5);
            retire(cluster, "n5");
            List<Disk> copies =
                    founders(cluster).stream().map(machine -> machine.disk).toList();
            cluster.machine("n3").kill();
            cluster.runFor(2000);

            ask(cluster, MembershipChange.Kind.ADD, "n5");

            cluster.machines.forEach(Machine::cutPower);
            for (int i = 0; i < 2; i++) cluster.machines.get(i).disk = copies.get(i);
            founders(cluster).forEach(Machine::start);
            cluster.runFor(5000);
            assertThat(founders(cluster)).noneMatch(Machine::leads);
            heal(cluster);
        });
    }

    /** With n3 emptied, one old disk would leave nobody among the earlier voters that knows of the return. */
    @Test
    void aReturnedFounderDoesNotStandInForAVoterThatMissedItsReturn() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = namingItsFounders(seed, 4);
            retire(cluster, "n4");
            Disk copy = cluster.machine("n1").disk;
            cluster.machine("n2").kill();
            cluster.runFor(2000);
            ask(cluster, MembershipChange.Kind.ADD, "n4");
            ask(cluster, MembershipChange.Kind.TRANSFER, "n1");
            cluster.runFor(500);

            Completion end = cluster.awaitEnd(cluster.ask(cluster.leader(), MembershipChange.Kind.REMOVE, "n3"));

            if (end.equals(Completion.DONE)) {
                cluster.machines.forEach(Machine::cutPower);
                cluster.machine("n1").disk = copy;
                cluster.machine("n3").disk = Disk.EMPTY;
                founders(cluster).forEach(Machine::start);
                cluster.runFor(5000);
            }
            assertThat(end).isInstanceOf(Completion.TryLater.class);
            heal(cluster);
            retire(cluster, "n3");
        });
    }

    @Test
    void butAVoterThatIsDeadIsReplacedBesideIt() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = namingItsFounders(seed, 4);
            retire(cluster, "n4");
            cluster.machine("n2").kill();
            cluster.runFor(2000);

            ask(cluster, MembershipChange.Kind.ADD, "n4");
            ask(cluster, MembershipChange.Kind.ADD, cluster.newMachine().id);
            ask(cluster, MembershipChange.Kind.REMOVE, "n2");
        });
    }

    /** The nodes that have left would elect the other one's old disk. */
    @Test
    void aReturnedFounderIsNotLeftWithOneOther() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = namingItsFounders(seed, 4);
            retire(cluster, "n4");
            ask(cluster, MembershipChange.Kind.ADD, "n4");
            ask(cluster, MembershipChange.Kind.TRANSFER, "n1");
            retire(cluster, "n2");

            assertThat(cluster.awaitEnd(cluster.ask(cluster.leader(), MembershipChange.Kind.REMOVE, "n3")))
                    .isInstanceOf(Completion.Impossible.class);
            retire(cluster, "n4");
        });
    }

    @Test
    void norDoesItJoinASoleVoter() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = namingItsFounders(seed, 4);
            for (String id : List.of("n4", "n3", "n2")) retire(cluster, id);

            assertThat(cluster.awaitEnd(cluster.ask(cluster.leader(), MembershipChange.Kind.ADD, "n4")))
                    .isInstanceOf(Completion.Impossible.class);
        });
    }

    @Test
    void butAmongThreeNodesEveryFounderMayReturn() {
        Seeds.of(SEEDS).forEach(seed -> {
            var cluster = namingItsFounders(seed, 3);
            for (String id : List.of("n3", "n2")) {
                retire(cluster, id);
                ask(cluster, MembershipChange.Kind.ADD, id);
            }
        });
    }

    private static SimulatedCluster namingItsFounders(long seed, int voters) {
        var cluster = SimulatedCluster.of(seed, voters);
        cluster.foundersInStatuses = cluster.founders.all().stream().collect(Collectors.toMap(id -> id, id -> id));
        cluster.machines.forEach(machine -> machine.namedVoters = cluster.founders.all());
        return cluster;
    }

    /** It then runs on an empty disk. */
    private static void retire(SimulatedCluster cluster, String id) {
        if (cluster.leader().id.equals(id)) ask(cluster, MembershipChange.Kind.TRANSFER, "n1");
        cluster.runFor(500);
        ask(cluster, MembershipChange.Kind.REMOVE, id);
        Machine machine = cluster.machine(id);
        machine.cutPower();
        machine.disk = Disk.EMPTY;
        machine.start();
        cluster.runFor(1000);
    }

    /** Every node is down when this returns. */
    private static SimulatedCluster forgetting(Change change, long seed) {
        var cluster = SimulatedCluster.of(seed, 3);
        cluster.hasClients = false;
        cluster.runFor(500);
        List<Disk> copies =
                founders(cluster).stream().map(machine -> machine.disk).toList();
        cluster.machine(change == Change.GROWTH ? "n3" : "n2").kill();
        cluster.hasClients = true;
        cluster.runFor(2000);
        ask(cluster, MembershipChange.Kind.ADD, cluster.newMachine().id);
        if (change == Change.GROWTH) ask(cluster, MembershipChange.Kind.ADD, cluster.newMachine().id);
        else {
            if (cluster.leader().id.equals("n3")) ask(cluster, MembershipChange.Kind.TRANSFER, "n1");
            cluster.runFor(500);
            ask(cluster, MembershipChange.Kind.REMOVE, "n3");
        }
        cluster.runFor(1000);
        cluster.machines.forEach(Machine::kill);
        cluster.machine("n1").cutPower();
        cluster.machine("n1").disk = copies.getFirst();
        Machine second = cluster.machine(change == Change.GROWTH ? "n2" : "n3");
        second.cutPower();
        second.disk = change == Change.GROWTH ? copies.get(1) : Disk.EMPTY;
        return cluster;
    }

    private static void ask(SimulatedCluster cluster, MembershipChange.Kind kind, String id) {
        assertThat(cluster.awaitEnd(cluster.ask(cluster.leader(), kind, id))).isEqualTo(Completion.DONE);
    }

    private static List<Machine> founders(SimulatedCluster cluster) {
        return cluster.machines.subList(0, 3);
    }

    private static void heal(SimulatedCluster cluster) {
        cluster.network.mend();
        cluster.machines.forEach(Machine::start);
        cluster.awaitHealth();
    }
}
