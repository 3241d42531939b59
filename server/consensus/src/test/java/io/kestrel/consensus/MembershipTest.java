package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Member;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
    @TempDir
    Path directory;

    private static List<String> voters(TestNode node) {
        return node.consensus().members().stream().map(Member::id).toList();
    }

    private static TestNode add(TestCluster cluster, TestNode asked) {
        TestNode newcomer = cluster.newNode().start();
        Eventually.result(asked.consensus().addVoter(newcomer.id, newcomer.address));
        return newcomer;
    }

    @Test
    void oneVoterGrowsToThreeAndTheyRememberItThroughAColdStart() {
        try (var cluster = TestCluster.founded(directory, 1)) {
            cluster.commit("a");

            TestNode second = add(cluster, cluster.leader());
            assertThat(second.applied().keys).containsExactly("a");
            add(cluster, second);
            cluster.commit("b");
            cluster.assertAllHold("a", "b");

            // A polite stop writes a checkpoint, so the changes are no longer in the part of the log that is read at
            // start.
            cluster.nodes.forEach(TestNode::stop);
            cluster.nodes.forEach(TestNode::start);
            cluster.awaitAllConfirmed();
            cluster.nodes.getFirst().kill();
            cluster.commit("c");
            cluster.assertAllHold("a", "b", "c");
            assertThat(voters(second)).containsExactly("n1", "n2", "n3");
        }
    }

    @Test
    void aFounderThatWasOnceAloneDoesNotLeadFromAPartlyRefilledLog() {
        try (var cluster = TestCluster.founded(directory, 1)) {
            TestNode founder = cluster.leader();
            cluster.commit("a");
            long whileAlone = founder.log().lastIndex();
            add(cluster, founder);
            add(cluster, founder);
            cluster.commit("b");

            founder.consensus().close();
            founder.log().setAsideAfter(whileAlone);
            founder.stop();
            cluster.isolate(founder);
            founder.start();

            cluster.assertNobodyIsConfirmed(List.of(founder));
            cluster.wires.mend();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a", "b");
        }
    }

    @Test
    void aDeadVoterIsReplaced() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");
            TestNode leader = cluster.leader();
            TestNode dead = cluster.others(leader).getFirst();
            TestNode living = cluster.others(leader).getLast();
            dead.kill();

            cluster.await("the leader to refuse", () -> {
                cluster.commit("a");
                return Eventually.result(
                        leader.consensus().transferLeadership(dead.id).handle((_, failure) -> failure != null));
            });
            assertThatThrownBy(() -> Eventually.result(leader.consensus().removeVoter(living.id)))
                    .hasMessageContaining("Remove a dead voter first");
            Eventually.result(living.consensus().removeVoter(dead.id));
            TestNode newcomer = add(cluster, leader);
            leader.kill();

            cluster.commit("b");
            cluster.assertAllHold("a", "b");
            assertThat(voters(newcomer)).containsExactlyInAnyOrder(leader.id, living.id, newcomer.id);
        }
    }

    @Test
    void aRemovedLeaderSaysSoDisturbsNobodyAndCanBeAddedAgain() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode removed = cluster.leader();

            Eventually.result(removed.consensus().removeVoter(removed.id));

            cluster.await("it to say so", () -> removed.waitingFor().contains("is not a voter"));
            assertThat(removed.consensus().confirmed()).isFalse();
            cluster.commit("a");
            TestNode leader = cluster.leader();
            long term = leader.consensus().term();
            Eventually.throughout(
                    TestCluster.A_WHILE,
                    () -> assertThat(removed.consensus().term()).isLessThanOrEqualTo(term));
            Eventually.result(leader.consensus().addVoter(removed.id, removed.address));
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a");
        }
    }

    @Test
    void aVoterThatWasRemovedWhileAwayFindsOut() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();
            TestNode away = cluster.others(leader).getFirst();
            cluster.isolate(away);

            Eventually.result(leader.consensus().removeVoter(away.id));
            cluster.wires.mend();

            cluster.await("it to say so", () -> away.waitingFor().contains("is not a voter"));
            assertThat(away.consensus().confirmed()).isFalse();
        }
    }

    @Test
    void leadershipGoesWhereItIsSent() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            for (TestNode node : cluster.nodes) {
                cluster.awaitAllConfirmed();
                Eventually.result(cluster.leader().consensus().transferLeadership(node.id));

                assertThat(cluster.leader()).isSameAs(node);
                cluster.commit(node.id);
            }
            cluster.assertAllHold("n1", "n2", "n3");
        }
    }

    @Test
    void mistakesAreRefusedWithTheirReason() {
        try (var cluster = TestCluster.founded(directory, 1)) {
            Consensus only = cluster.leader().consensus();
            TestNode other = cluster.newNode();

            assertThatThrownBy(() -> Eventually.result(only.addVoter("n9", Ports.freeAddress())))
                    .hasMessageContaining("must be running");
            other.start();
            assertThatThrownBy(() -> Eventually.result(only.addVoter("n9", other.address)))
                    .hasMessageContaining("is n2, not n9");
            assertThatThrownBy(() -> Eventually.result(only.addVoter("n:9", other.address)))
                    .hasMessageContaining("not a node id");
            assertThatThrownBy(() -> Eventually.result(only.addVoter("n1", other.address)))
                    .hasMessageContaining("already a voter");
            assertThatThrownBy(() -> Eventually.result(only.removeVoter("n1"))).hasMessageContaining("the only voter");
            assertThatThrownBy(() -> Eventually.result(only.transferLeadership("n9")))
                    .hasMessageContaining("no voter n9");
        }
    }
}
