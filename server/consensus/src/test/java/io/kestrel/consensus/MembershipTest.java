package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.model.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    /** Old disks would wait for neither, since a command line that names them again looks like one that was never changed. */
    @ParameterizedTest
    @CsvSource({"4, 0", "3, 1"})
    void butNotASecondFounderOfAClusterThatHasHadMoreThanThreeNodes(int founders, int added) {
        try (var cluster = TestCluster.founded(directory, founders)) {
            for (int i = 0; i < added; i++) {
                TestNode node = cluster.newNode().start();
                HistoryTest.change(cluster, () -> cluster.leader().consensus().addVoter(node.id, node.address));
            }
            TestNode first = cluster.nodes.get(1);
            HistoryTest.change(cluster, () -> cluster.leader().consensus().removeVoter(first.id));
            HistoryTest.change(cluster, () -> cluster.leader().consensus().addVoter(first.id, first.address));
            TestNode removed = cluster.nodes.getFirst();
            HistoryTest.change(cluster, () -> cluster.leader().consensus().removeVoter(removed.id));

            cluster.await("a refusal", () -> {
                Throwable refusal = catchThrowable(
                        () -> Eventually.result(cluster.leader().consensus().addVoter(removed.id, removed.address)));
                assertThat(refusal).as("the refusal").isNotNull();
                return refusal.toString().contains("with a new id");
            });

            TestNode renamed = cluster.newNode().start();
            HistoryTest.change(cluster, () -> cluster.leader().consensus().addVoter(renamed.id, renamed.address));
            cluster.commit("a");
        }
    }

    /** A disk from before would ask the former machine, and take its answer for that of the voter which it awaits. */
    @Test
    void anIdThatWasAddedAtOneAddressIsNotAddedAtAnother() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode former = cluster.newNode().start();
            HistoryTest.change(cluster, () -> cluster.leader().consensus().addVoter(former.id, former.address));
            HistoryTest.change(cluster, () -> cluster.leader().consensus().removeVoter(former.id));
            former.kill();
            var moved = new TestNode(former.id, directory.resolve("moved"), cluster);
            cluster.nodes.add(moved.start());

            cluster.await("a refusal", () -> {
                Throwable refusal = catchThrowable(
                        () -> Eventually.result(cluster.leader().consensus().addVoter(moved.id, moved.address)));
                assertThat(refusal).as("the refusal").isNotNull();
                return refusal.toString().contains("n4 was added before, at " + former.address);
            });

            cluster.await("it to say so", () -> moved.waitingFor().contains("is not a voter"));
            assertThat(moved.waitingFor()).contains("added at another address");

            moved.kill();
            former.start();
            HistoryTest.change(cluster, () -> cluster.leader().consensus().addVoter(former.id, former.address));
            cluster.commit("a");
        }
    }

    @Test
    void aLeaderHandsOverBeforeItIsRemoved() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode removed = cluster.leader();
            long term = removed.consensus().term();
            cluster.commit("a");
            long before = removed.raft().lastIndex();

            Eventually.result(removed.consensus().removeVoter(removed.id));

            assertThat(cluster.leader().raft().lastIndex())
                    .as("the next leader's first entry, and the two of the change")
                    .isGreaterThanOrEqualTo(before + 3);
            assertThat(cluster.leader().log().termAt(before + 1)).isGreaterThan(term);
        }
    }

    /** No operator can ask for this. But a voter that is being removed can win an election, and then finishes the change. */
    @ParameterizedTest
    @CsvSource({"3, true", "4, true", "2, false"})
    void aLeaderThatAloneHoldsTheEntryThatRemovesItStandsAgain(int voters, boolean allRestart) {
        try (var cluster = TestCluster.founded(directory, voters)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode leader = cluster.leader();
            List<TestNode> rest = cluster.others(leader);
            List<String> restIds = rest.stream().map(node -> node.id).toList();
            // The joint entry is sent and acknowledged. Slow answers leave time to cut the wires before the final one.
            cluster.wires.slowAnswersTo(leader.address, Duration.ofMillis(80));
            long before = leader.raft().lastIndex();
            leader.raft().changeVoters(leader.consensus().term(), restIds);
            cluster.await(
                    "the joint entry",
                    () -> rest.stream().allMatch(node -> node.log().lastIndex() > before));
            rest.forEach(node -> cluster.wires.cutOneWay(leader.address, node.address));
            cluster.await(
                    "the final entry, or the end of the term",
                    () -> leader.log().lastIndex() > before + 1 || !leader.leads());

            if (allRestart) {
                cluster.nodes.forEach(cluster::isolate);
                cluster.nodes.forEach(TestNode::kill);
            } else {
                cluster.await("it to give up", () -> !leader.raft().isInOffice());
                rest.forEach(node -> leader.network().hangUp(node.address, Lane.ENTRIES));
            }
            cluster.wires.mend();
            if (allRestart) cluster.nodes.forEach(TestNode::start);

            cluster.commitAmong(rest, "b");
            for (TestNode node : rest)
                cluster.await("the change to end", () -> voters(node).equals(restIds));
        }
    }

    @Test
    void votersThatDifferInRollbackToleranceSaySoAndNoSuchNodeIsAdded() {
        try (var cluster = new TestCluster(directory, 3)) {
            TestNode odd = cluster.nodes.getFirst();
            odd.tuning = options -> options.withRollbackTolerance(0);
            cluster.startAndFound();
            for (TestNode node : cluster.nodes)
                cluster.await(
                        "a warning",
                        () -> node.consensus().warnings().toString().contains("{n1=0, n2=1, n3=1}"));

            odd.stop();
            odd.tuning = options -> options.withRollbackTolerance(1);
            odd.start();
            cluster.awaitAllConfirmed();
            for (TestNode node : cluster.nodes)
                cluster.await("no warning", () -> node.consensus().warnings().isEmpty());

            TestNode newcomer = cluster.newNode();
            newcomer.tuning = options -> options.withRollbackTolerance(0);
            newcomer.start();
            assertThatThrownBy(() ->
                            Eventually.result(cluster.leader().consensus().addVoter(newcomer.id, newcomer.address)))
                    .hasMessageContaining("--rollback-tolerance");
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
