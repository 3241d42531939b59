package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.NodeStatus;
import io.kestrel.model.UnavailableException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FailoverTest {
    /** Longer than any test waits, so that a test which passes with it did not pass by a timer. */
    private static final Duration NEVER = Duration.ofMinutes(20);

    @TempDir
    Path directory;

    @Test
    void aLeaderThatHasStoppedFailsWhatIsStillProposed() {
        try (var cluster = TestCluster.founded(directory, 1)) {
            TestNode leader = cluster.leader();
            Consensus stopped = leader.consensus();
            long term = stopped.term();

            leader.stop();

            Eventually.throughout(
                    Duration.ofMillis(500),
                    () -> assertThat(stopped.barrier(term))
                            .failsWithin(Duration.ofMinutes(1))
                            .withThrowableThat()
                            .withCauseInstanceOf(UnavailableException.class));
        }
    }

    @Test
    void aLeaderWhoseLinksAreSlowGivesWay() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode slow = cluster.leader();

            cluster.wires.slowAnswersTo(slow.address, Duration.ofMillis(130));

            cluster.commitAmong(cluster.others(slow), "after");
        }
    }

    @Test
    void aSlowLeaderThatIsElectedAgainGivesWayAgain() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode slow = cluster.leader();
            cluster.wires.slowAnswersTo(slow.address, Duration.ofMillis(130));
            cluster.commitAmong(cluster.others(slow), "first");

            cluster.await("the slow node to lead again", () -> {
                Eventually.result(
                        cluster.leader().consensus().transferLeadership(slow.id).exceptionally(_ -> null));
                return slow.leads();
            });

            long term = slow.consensus().term();
            cluster.await(
                    "another to lead",
                    () -> cluster.leaderAmong(cluster.others(slow)).consensus().term() > term);
        }
    }

    @Test
    void whereEveryLinkIsSlowTheLeaderStays() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();
            long term = leader.consensus().term();

            cluster.nodes.forEach(node -> cluster.wires.slowAnswersTo(node.address, Duration.ofMillis(130)));

            Eventually.throughout(
                    Duration.ofSeconds(6),
                    () -> assertThat(leader.consensus().term()).isEqualTo(term));
        }
    }

    @Test
    void theLeadGoesToTheVoterThatHasRunLongest() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();
            TestNode restarted = cluster.others(leader).getFirst();
            TestNode veteran = cluster.others(leader).getLast();
            restarted.stop();
            restarted.start();
            cluster.awaitAllConfirmed();

            leader.stop();

            assertThat(cluster.leader()).isEqualTo(veteran);
        }
    }

    @Test
    void aKilledLeaderIsReplacedWithoutWaitingForATimer() {
        try (var cluster = new TestCluster(directory, 3)) {
            cluster.tuning = options -> options.withElectionTimeout(NEVER);
            cluster.startAndFound().commit("a");
            cluster.assertAllHold("a");

            cluster.leader().kill();

            cluster.commit("b");
            cluster.assertAllHold("a", "b");
        }
    }

    @Test
    void aVoterThatMissedAHeartbeatIsConfirmedWithoutWaitingForATimer() {
        try (var cluster = new TestCluster(directory, 3)) {
            cluster.tuning = options -> options.withElectionTimeout(NEVER);
            TestNode leader = cluster.startAndFound().leader();
            TestNode follower = cluster.running().stream()
                    .filter(node -> !node.equals(leader))
                    .findFirst()
                    .orElseThrow();

            follower.kill();
            follower.start();

            cluster.awaitAllConfirmed();
        }
    }

    @Test
    void aLeaderThatIsDeposedWithNoElectionIsReplacedWithoutWaitingForATimer() {
        try (var cluster = new TestCluster(directory, 3)) {
            cluster.tuning = options -> options.withElectionTimeout(NEVER);
            TestNode leader = cluster.startAndFound().leader();
            TestNode candidate = cluster.others(leader).getFirst();
            long term = leader.consensus().term();

            // It stands late, and dies before anybody has heard its request for votes.
            cluster.isolate(candidate);
            candidate.raft().stand(term);
            cluster.await("its term to rise", () -> candidate.consensus().term() > term);
            candidate.kill();
            cluster.wires.mend();
            candidate.start();

            cluster.awaitAllConfirmed();
        }
    }

    @Test
    void aLeaderThatALaggardDeposesIsReplacedWithoutWaitingForATimer() {
        try (var cluster = new TestCluster(directory, 3)) {
            cluster.tuning = options -> options.withElectionTimeout(NEVER);
            TestNode leader = cluster.startAndFound().leader();
            TestNode laggard = cluster.others(leader).getFirst();
            laggard.raft().pauseFetching(NEVER);
            cluster.commit("a");
            long term = leader.consensus().term();

            // As if it had decided to stand before this leader was elected, and its thread had run only now.
            laggard.raft().stand(term);

            cluster.await("a later leader", () -> cluster.leader().consensus().term() > term + 1);
            laggard.raft().pauseFetching(Duration.ZERO);
            cluster.commit("b");
            cluster.assertAllHold("a", "b");
        }
    }

    @Test
    void aLeaderThatStopsPolitelyHasASuccessorBeforeItGoes() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();
            Eventually.result(leader.consensus().transferLeadership(null));
            TestNode next = cluster.leader();
            cluster.commit("a");
            Eventually.result(next.consensus().confirmLeadership());

            next.consensus().close();

            assertThat(cluster.others(next)).anyMatch(node -> node.consensus().role() == NodeStatus.Role.LEADER);
            next.stop();
            cluster.commit("b");
            cluster.assertAllHold("a", "b");
        }
    }

    @Test
    void aVoterThatAloneReachesAMajoritySaysThatItsLogIsTooShort() {
        try (var cluster = TestCluster.founded(directory, 5)) {
            TestNode hub = cluster.others(cluster.leader()).getFirst();
            List<TestNode> spokes = cluster.others(hub);
            hub.stop();
            cluster.commitAmong(spokes, "a");
            cluster.await(
                    "all others to have it",
                    () -> spokes.stream().allMatch(node -> node.applied().keys.contains("a")));
            for (TestNode one : spokes)
                spokes.stream().filter(other -> !other.equals(one)).forEach(other -> cluster.cut(one, other));
            cluster.await(
                    "no leader",
                    () -> spokes.stream().allMatch(node -> node.consensus().leader() == null));

            hub.start();

            cluster.await("it to say why it waits", () -> hub.waitingFor().contains("this node cannot win"));
            cluster.wires.mend();
            cluster.assertAllHold("a");
        }
    }

    @Test
    void aLeaderThatIsCutOffCommitsAndConfirmsNothingAndLosesItsTail() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");
            TestNode old = cluster.leader();

            cluster.isolate(old);
            old.offer("never acknowledged");
            CompletableFuture<Long> read = old.consensus().confirmLeadership();
            cluster.commitAmong(cluster.others(old), "b");

            assertThatThrownBy(() -> Eventually.result(read)).hasCauseInstanceOf(UnavailableException.class);
            cluster.await("it to say why it waits", () -> old.waitingFor().contains("a majority of the voters"));
            assertThat(old.applied().keys).containsExactly("a");
            cluster.wires.mend();
            cluster.assertAllHold("a", "b");
        }
    }

    @Test
    void aFollowerThatWasSplitOffDoesNotRaiseTheTerm() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode follower = cluster.others(cluster.leader()).getFirst();
            long term = cluster.leader().consensus().term();

            cluster.isolate(follower);
            cluster.await("it to miss its leader", () -> follower.consensus().leader() == null);
            cluster.commit("a");
            Eventually.throughout(
                    TestCluster.A_WHILE,
                    () -> assertThat(follower.consensus().term()).isLessThanOrEqualTo(term));
            cluster.wires.mend();

            cluster.assertAllHold("a");
            assertThat(cluster.leader().consensus().term()).isEqualTo(term);
        }
    }

    @Test
    void aFollowerThatReachesEveryoneButTheLeaderDoesNotDeposeIt() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();
            TestNode follower = cluster.others(leader).getFirst();
            long term = leader.consensus().term();

            cluster.cut(leader, follower);

            cluster.await("it to say why it waits", () -> follower.waitingFor().contains("does not hear from it"));
            Eventually.throughout(
                    TestCluster.A_WHILE,
                    () -> assertThat(leader.applied().leaderTerm).isEqualTo(term));
        }
    }

    @Test
    void aLeaderThatCanSpeakButNotHearMakesWay() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode deaf = cluster.leader();

            cluster.others(deaf).forEach(other -> cluster.wires.cutOneWay(other.address, deaf.address));

            cluster.commitAmong(cluster.others(deaf), "a");
            cluster.wires.mend();
            cluster.assertAllHold("a");
        }
    }

    @Test
    void fiveVotersOutliveTwoLeadersButNotThree() {
        try (var cluster = TestCluster.founded(directory, 5)) {
            cluster.leader().kill();
            cluster.commit("a");
            cluster.leader().kill();
            cluster.commit("b");
            cluster.assertAllHold("a", "b");

            cluster.leader().kill();

            Eventually.throughout(
                    TestCluster.A_WHILE, () -> assertThat(cluster.running()).noneMatch(TestNode::leads));
        }
    }
}
