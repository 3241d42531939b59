package io.kestrel.consensus.simulation;

import static io.kestrel.consensus.core.MembershipChange.Kind.ADD;
import static io.kestrel.consensus.core.MembershipChange.Kind.REMOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.core.Completion;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits on changes of voters, and what they cost a cluster that is selling. */
class ClusterSizeScenariosTest {
    @ParameterizedTest
    @EnumSource(names = {"KILLED", "PAUSED", "DISK_STALLED", "DISK_FULL"})
    void aFifthVoterIsCalledOffWhileOneOfFourStoresNothingAndSalesGoOn(Ailment ailment) {
        var cluster = SimulatedCluster.of(1, 4);
        Machine leader = cluster.leader();
        Machine silent = cluster.followers().getFirst();
        Machine fifth = cluster.newMachine();
        ailment.strike(silent, cluster);

        List<Completion> added = cluster.ask(leader, ADD, fifth.id);

        assertThat(cluster.longestGapMillis(5000)).isLessThan(100);
        assertThat(added.getFirst().toString()).contains("called off", silent.id + " did not");
        assertThat(leader.running().raft.voters().all()).hasSize(4);
        silent.cure();
        silent.start();
        cluster.awaitHealth();
        assertThat(cluster.awaitEnd(cluster.ask(cluster.leader(), ADD, fifth.id)))
                .isEqualTo(Completion.DONE);
    }

    @Test
    void norDoesALaterLeaderAddItWheneverTheFirstDies() {
        for (int millis = 0; millis < 400; millis += 10) {
            var cluster = SimulatedCluster.of(1, 4);
            Machine first = cluster.leader();
            cluster.followers().getFirst().kill();
            cluster.ask(first, ADD, cluster.newMachine().id);
            cluster.runFor(millis);

            first.kill();
            first.start();
            cluster.runFor(3000);

            assertThat(cluster.leader().running().raft.voters().all()).hasSize(4);
        }
    }

    @Test
    void twoAdditionsThatWereBothAllowedMakeNoSixth() {
        var cluster = SimulatedCluster.of(1, 4);
        Machine slow = cluster.newMachine();
        slow.cannotServe = true;
        List<Completion> first = cluster.ask(cluster.leader(), ADD, slow.id);
        cluster.runFor(1000);
        assertThat(cluster.awaitEnd(cluster.ask(cluster.leader(), ADD, cluster.newMachine().id)))
                .isEqualTo(Completion.DONE);

        slow.cure();

        assertThat(cluster.awaitEnd(first).toString()).contains("at most five");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void aDeadMinorityIsReplacedWithoutAPauseOrAChangeOfSize(int voters) {
        var cluster = SimulatedCluster.of(1, voters);
        Machine leader = cluster.leader();
        List<Machine> dead = cluster.followers().subList(0, (voters - 1) / 2);
        dead.forEach(Machine::kill);
        cluster.runFor(1000);

        for (Machine old : dead) {
            List<Completion> replaced = cluster.askToReplace(leader, old.id, cluster.newMachine().id);

            assertThat(cluster.longestGapMillis(3000)).isLessThan(100);
            assertThat(replaced).containsExactly(Completion.DONE);
            assertThat(cluster.checker.voters().all()).hasSize(voters).doesNotContain(old.id);
        }
        assertThat(cluster.checker.changesOfVoters()).isEqualTo(dead.size());
    }

    @Test
    void aReplacementIsFinishedIfItsNewcomerHasJoinedByAnAddition() {
        var cluster = SimulatedCluster.of(1, 3);
        Machine leader = cluster.leader();
        Machine old = cluster.followers().getFirst();
        Machine newcomer = cluster.newMachine();
        cluster.awaitEnd(cluster.ask(leader, ADD, newcomer.id));

        assertThat(cluster.awaitEnd(cluster.askToReplace(leader, old.id, newcomer.id)))
                .isEqualTo(Completion.DONE);

        assertThat(cluster.checker.voters().all()).hasSize(3).doesNotContain(old.id);
        Machine other = cluster.followers().stream()
                .filter(one -> !one.equals(old))
                .findFirst()
                .orElseThrow();
        assertThat(cluster.awaitEnd(cluster.askToReplace(leader, other.id, newcomer.id))
                        .toString())
                .contains("at least three");
    }

    @Test
    void sevenVotersOfAnEarlierReleaseShrinkToFive() {
        var cluster = SimulatedCluster.of(1, 7);
        Machine leader = cluster.leader();

        for (Machine leaving : cluster.followers().subList(0, 2))
            assertThat(cluster.awaitEnd(cluster.ask(leader, REMOVE, leaving.id)))
                    .isEqualTo(Completion.DONE);

        assertThat(cluster.awaitEnd(cluster.ask(leader, ADD, cluster.newMachine().id)))
                .isInstanceOf(Completion.Impossible.class);
    }
}
