package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Member;
import io.kestrel.model.UnavailableException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void everyVoterAppliesTheSameEventsAndKeepsThemThroughAColdStart(int voters) {
        try (var cluster = TestCluster.founded(directory, voters)) {
            cluster.commit("a", "b", "c");
            cluster.assertAllHold("a", "b", "c");
            UUID history = cluster.leader().consensus().history();

            cluster.nodes.forEach(TestNode::kill);
            cluster.nodes.forEach(TestNode::start);
            cluster.awaitAllConfirmed();
            cluster.commit("d");

            cluster.assertAllHold("a", "b", "c", "d");
            assertThat(cluster.nodes)
                    .allSatisfy(node ->
                            assertThat(node.consensus().history()).isNotNull().isEqualTo(history));
        }
    }

    @Test
    void aRestartAppliesOnlyWhatFollowsTheCheckpoint() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a", "b");
            cluster.assertAllHold("a", "b");
            TestNode follower = cluster.others(cluster.leader()).getFirst();
            follower.stop();
            cluster.commit("c");

            follower.start();

            cluster.assertAllHold("a", "b", "c");
            assertThat(follower.applied().keys).containsExactly("c");
            assertThat(follower.applied().indexes.getFirst())
                    .isGreaterThan(follower.consensus().bootIndex());
        }
    }

    @Test
    void aProposalForAnotherTermIsDroppedAndTheNextIsAccepted() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();
            long term = leader.consensus().term();
            CountDownLatch dropped = new CountDownLatch(2);
            Batch lost = TestNode.batch(ChainHead.EMPTY, term, "lost");

            leader.consensus().propose(term - 1, lost.bytes(), dropped::countDown);
            leader.consensus().propose(-1, lost.bytes(), dropped::countDown);
            leader.consensus()
                    .propose(
                            term,
                            TestNode.batch(lost.head(), term, "built on the lost one")
                                    .bytes(),
                            () -> {});
            cluster.commit("a");

            cluster.await("both to be dropped", () -> dropped.getCount() == 0);
            cluster.assertAllHold("a");
        }
    }

    @Test
    void aConfirmedLeadershipCoversAllThatWasCommitted() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();
            long committed = Eventually.result(
                    leader.consensus().barrier(leader.consensus().term()));

            var reads = IntStream.range(0, 1000)
                    .mapToObj(_ -> leader.consensus().confirmLeadership())
                    .toList();

            assertThat(reads)
                    .allSatisfy(read -> assertThat(Eventually.result(read))
                            .isBetween(committed, leader.applied().indexes.getLast()));
            assertThatThrownBy(() -> Eventually.result(
                            cluster.others(leader).getFirst().consensus().confirmLeadership()))
                    .hasCauseInstanceOf(UnavailableException.class);
        }
    }

    @Test
    void everyVoterLearnsWhereClientsReachTheOthers() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            List<Member> expected =
                    cluster.nodes.stream().map(node -> node.network().self()).toList();

            cluster.await(
                    "the addresses",
                    () -> cluster.nodes.stream()
                            .allMatch(node -> node.consensus().members().equals(expected)));
        }
    }
}
