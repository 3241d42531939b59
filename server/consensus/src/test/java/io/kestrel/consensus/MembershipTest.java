package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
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
    void threeVotersGrowToFiveAndTheyRememberItThroughAColdStart() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");

            TestNode fourth = add(cluster, cluster.leader());
            assertThat(fourth.applied().keys).containsExactly("a");
            add(cluster, fourth);
            cluster.commit("b");
            cluster.assertAllHold("a", "b");

            // A polite stop writes a checkpoint, so the changes are no longer in the part of the log that is read at
            // start.
            cluster.nodes.forEach(TestNode::stop);
            cluster.nodes.forEach(TestNode::start);
            cluster.awaitAllConfirmed();
            cluster.nodes.subList(0, 2).forEach(TestNode::kill);
            cluster.commit("c");
            cluster.assertAllHold("a", "b", "c");
            assertThat(voters(fourth)).containsExactly("n1", "n2", "n3", "n4", "n5");
        }
    }

    @Test
    void aFounderThatWasOnceAloneDoesNotLeadFromAPartlyRefilledLog() {
        try (var cluster = TestCluster.founded(directory, 1)) {
            TestNode founder = cluster.leader();
            cluster.commit("a");
            long whileAlone = founder.log().lastIndex();
            for (int i = 0; i < 2; i++)
                cluster.addAsAnEarlierReleaseDid(cluster.newNode().start());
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
                    .hasMessageContaining("at least three voters");
            TestNode newcomer = cluster.newNode().start();
            long before = leader.raft().lastIndex();
            Eventually.result(living.consensus().replaceVoter(dead.id, newcomer.id, newcomer.address));
            cluster.await(
                    "the change to be stored",
                    () -> leader.log().lastIndex() == leader.raft().lastIndex());
            assertThat(LongStream.rangeClosed(before + 1, leader.log().lastIndex())
                            .mapToObj(leader.log()::entry)
                            .filter(entry -> entry.kind() == LogEntry.Kind.CONFIGURATION)
                            .map(entry -> Voters.readFrom(new Decoder(entry.payload()))
                                    .current()))
                    .as("one joint change")
                    .containsOnly(Voters.of(List.of(leader.id, living.id, newcomer.id))
                            .current());
            leader.kill();

            cluster.commit("b");
            cluster.assertAllHold("a", "b");
            assertThat(voters(newcomer)).containsExactlyInAnyOrder(leader.id, living.id, newcomer.id);
        }
    }

    @Test
    void aRemovedLeaderSaysSoDisturbsNobodyAndCannotBeAddedAgain() {
        try (var cluster = TestCluster.founded(directory, 4)) {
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
            assertRefused(cluster, asked -> asked.addVoter(removed.id, removed.address), "never used twice");
        }
    }

    /** The removal is behind every checkpoint by then. */
    @Test
    void norCanAVoterThatWasAddedEvenAfterAColdStart() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            List<TestNode> founders = List.copyOf(cluster.nodes);
            TestNode former = add(cluster, cluster.leader());
            HistoryTest.change(cluster, () -> cluster.leader().consensus().removeVoter(former.id));
            assertRefused(cluster, asked -> asked.addVoter(former.id, former.address), "n4 was a voter before");
            former.wipe();
            cluster.commit("a");
            cluster.assertAllHold("a");
            founders.forEach(TestNode::stop);

            cluster.nodes.forEach(TestNode::start);

            assertRefused(cluster, asked -> asked.addVoter(former.id, former.address), "n4 was a voter before");
            assertRefused(
                    cluster, asked -> asked.replaceVoter("n1", former.id, former.address), "n4 was a voter before");
        }
    }

    private static void assertRefused(
            TestCluster cluster, Function<Consensus, CompletableFuture<Void>> order, String reason) {
        cluster.await("a refusal", () -> {
            Throwable refusal = catchThrowable(
                    () -> Eventually.result(order.apply(cluster.leader().consensus())));
            assertThat(refusal).as("the refusal").isNotNull();
            return refusal.toString().contains(reason);
        });
    }

    @Test
    void anIdWhoseAdditionWasCalledOffKeepsItsAddress() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode former = cluster.newNode();
            former.serves = false;
            var _ = cluster.leader().consensus().addVoter(former.start().id, former.address);
            cluster.await("it to be fed", () -> former.log().lastIndex() > 0);
            HistoryTest.change(cluster, () -> cluster.leader().consensus().removeVoter(former.id));
            former.kill();
            var moved = new TestNode(former.id, directory.resolve("moved"), cluster);
            cluster.nodes.add(moved.start());

            assertRefused(
                    cluster,
                    asked -> asked.addVoter(moved.id, moved.address),
                    "n4 was added before, at " + former.address);

            moved.kill();
            former.serves = true;
            former.start();
            HistoryTest.change(cluster, () -> cluster.leader().consensus().addVoter(former.id, former.address));
            cluster.commit("a");
        }
    }

    @ParameterizedTest
    @CsvSource({"1, restore", "2, restore", "5, at most five"})
    void onlyThreeOrFourVotersGrow(int voters, String reason) {
        try (var cluster = TestCluster.founded(directory, voters)) {
            TestNode newcomer = cluster.newNode().start();

            assertRefused(cluster, asked -> asked.addVoter(newcomer.id, newcomer.address), reason);

            assertThat(voters(cluster.leader())).hasSize(voters);
        }
    }

    @Test
    void sixFoundNoCluster() {
        try (var cluster = new TestCluster(directory, 6)) {
            assertThatThrownBy(cluster::startAndFound).hasMessageContaining("at most five voters");
        }
    }

    @Test
    void butSixOfAnEarlierReleaseReplaceAndShrink() {
        try (var cluster = TestCluster.founded(directory, 5)) {
            cluster.addAsAnEarlierReleaseDid(cluster.newNode().start());
            TestNode newcomer = cluster.newNode().start();
            assertRefused(cluster, asked -> asked.addVoter(newcomer.id, newcomer.address), "at most five");

            HistoryTest.change(
                    cluster, () -> cluster.leader().consensus().replaceVoter("n1", newcomer.id, newcomer.address));
            HistoryTest.change(cluster, () -> cluster.leader().consensus().removeVoter("n2"));

            assertThat(voters(cluster.leader())).containsExactly("n3", "n4", "n5", "n6", "n7");
        }
    }

    @Test
    void aLeaderHandsOverBeforeItIsReplacedAndTheRequestCanBeRepeated() {
        try (var cluster = TestCluster.founded(directory, 5)) {
            TestNode old = cluster.leader();
            TestNode newcomer = cluster.newNode().start();

            Eventually.result(old.consensus().replaceVoter(old.id, newcomer.id, newcomer.address));
            Eventually.result(cluster.leader().consensus().replaceVoter(old.id, newcomer.id, newcomer.address));

            assertThat(voters(cluster.leader()))
                    .hasSize(5)
                    .contains(newcomer.id)
                    .doesNotContain(old.id);
        }
    }

    @Test
    void aLeaderHandsOverBeforeItIsRemoved() {
        try (var cluster = TestCluster.founded(directory, 4)) {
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
    @CsvSource({"4, true", "5, true", "4, false"})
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
        try (var cluster = TestCluster.founded(directory, 4)) {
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
        try (var cluster = TestCluster.founded(directory, 3)) {
            Consensus leader = cluster.leader().consensus();
            TestNode other = cluster.newNode();

            assertThatThrownBy(() -> Eventually.result(leader.addVoter("n9", Ports.freeAddress())))
                    .hasMessageContaining("must be running");
            other.start();
            assertThatThrownBy(() -> Eventually.result(leader.addVoter("n9", other.address)))
                    .hasMessageContaining("is n4, not n9");
            assertThatThrownBy(() -> Eventually.result(leader.addVoter("n:9", other.address)))
                    .hasMessageContaining("not a node id");
            assertThatThrownBy(() -> Eventually.result(leader.addVoter("n1", other.address)))
                    .hasMessageContaining("already a voter");
            assertThatThrownBy(() -> Eventually.result(leader.removeVoter("n1")))
                    .hasMessageContaining("at least three voters");
            assertThatThrownBy(() -> Eventually.result(leader.replaceVoter("n9", "n4", other.address)))
                    .hasMessageContaining("no voter n9");
            assertThatThrownBy(() -> Eventually.result(leader.replaceVoter("n4", "n4", other.address)))
                    .hasMessageContaining("an id of its own");
            assertThatThrownBy(() -> Eventually.result(leader.transferLeadership("n9")))
                    .hasMessageContaining("no voter n9");
        }
    }
}
