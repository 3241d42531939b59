package io.kestrel.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.MembershipChange;
import java.util.List;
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
