package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.model.UnavailableException;
import io.kestrel.model.Vouch;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In plain Raft, the first three of these lose an acknowledged event. */
@Tag("slow")
class RejoinTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void aForgetfulNodeAndAStaleOneElectNobody(boolean wiped, boolean keepsSeals) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.keepsSeals = keepsSeals;
            cluster.commit("a");
            TestNode witness = cluster.leader();
            TestNode forgetful = cluster.others(witness).getFirst();
            TestNode stale = cluster.others(witness).getLast();
            Runnable rollBack = cluster.copyDisk(forgetful);
            forgetful.start();
            cluster.awaitAllConfirmed();
            cluster.isolate(stale);
            cluster.commitAmong(List.of(witness, forgetful), "sold");

            witness.kill();
            if (wiped) forgetful.wipe();
            else rollBack.run();
            forgetful.start();
            cluster.wires.mend();

            Eventually.throughout(
                    TestCluster.A_WHILE,
                    () -> assertThat(List.of(forgetful, stale)).noneMatch(TestNode::leads));
            assertThat(forgetful.consensus().confirmed()).isFalse();

            String wayOut = wiped || keepsSeals
                    ? "No safe command"
                    : "`kestrel member vouch --all --connect " + stale.id + ":grpc`";
            cluster.await("it to name the way out", () -> stale.waitingFor().contains(wayOut));
            if (wiped || keepsSeals) {
                assertThatThrownBy(() -> Eventually.result(forgetful.consensus().vouch(Vouch.PLAIN)))
                        .hasMessageContaining("Nothing was changed");
            }

            // Beside an empty disk, it would otherwise have to be vouched for.
            if (wiped) cluster.keepsSeals = true;
            witness.start();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a", "sold");
        }
    }

    @Test
    void aSealStillProvesItsDiskOldIfAnotherNodeStartedWhileTheFolderWasAway() {
        var seals = new SealDirectory(SealDirectory.usual().path().resolve("test-" + directory.getFileName()));
        try (var cluster = new TestCluster(directory.resolve("ours"), 3);
                var neighbour = new TestCluster(directory.resolve("theirs"), 1)) {
            cluster.tuning = neighbour.tuning = options -> options.withSeals(seals);
            cluster.startAndFound();
            TestNode forgetful = cluster.others(cluster.leader()).getFirst();
            forgetful.kill();
            TestCluster.copy(forgetful.directory, directory.resolve("snapshot"));
            forgetful.start();
            cluster.commit("sold");
            cluster.assertAllHold("sold");
            cluster.nodes.forEach(TestNode::kill);

            forgetful.wipe();
            neighbour.startAndFound();
            TestCluster.copy(directory.resolve("snapshot"), forgetful.directory);
            forgetful.start();
            cluster.await("its seal to be read", () -> ((Voter) forgetful.consensus()).raft() != null);

            assertThatThrownBy(() -> Eventually.result(forgetful.consensus().vouch(Vouch.PLAIN)))
                    .hasMessageContaining("runs on an old copy of its disk");
        } finally {
            TestCluster.delete(seals.path());
        }
    }

    @Test
    void aWipedMajorityStopsAndSaysSoUntilAnOperatorAcceptsWhatIsLeft() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode survivor = cluster.nodes.getLast();
            List<TestNode> wiped = cluster.others(survivor);

            cluster.nodes.forEach(TestNode::kill);
            wiped.forEach(TestNode::wipe);
            cluster.nodes.forEach(TestNode::start);
            cluster.await("it to say so", () -> survivor.waitingFor().contains("2 of 3 voters lost data (n1, n2)"));
            // They have a history and a vote file now, and must not pass for whole.
            wiped.forEach(TestNode::kill);
            wiped.forEach(TestNode::start);

            cluster.assertNobodyIsConfirmed(cluster.nodes);
            assertThatThrownBy(
                            () -> Eventually.result(wiped.getFirst().consensus().found()))
                    .hasMessageContaining("already founded");
            Eventually.result(survivor.consensus().vouch(Vouch.PLAIN));
            for (TestNode empty : wiped) {
                assertThatThrownBy(() -> Eventually.result(empty.consensus().vouch(Vouch.PLAIN)))
                        .hasMessageContaining("every acknowledged event after position 0 can be lost");
            }
            cluster.assertNobodyIsConfirmed(cluster.nodes);
            Eventually.result(wiped.getFirst().consensus().vouch(Vouch.ACCEPTING_LOSS));
            List.of(survivor, wiped.getFirst(), wiped.getLast()).forEach(TestNode::changeHistory);
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a");
        }
    }

    @Test
    void aRestartedFollowerAloneCannotHelpTheLeaderCommitOrRead() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();
            TestNode restarted = cluster.others(leader).getFirst();
            cluster.others(leader).forEach(TestNode::kill);

            restarted.start();
            leader.offer("a");

            Eventually.throughout(TestCluster.A_WHILE, () -> {
                assertThatThrownBy(() -> Eventually.result(leader.consensus().confirmLeadership()))
                        .hasCauseInstanceOf(UnavailableException.class);
                assertThat(leader.applied().keys).isEmpty();
                assertThat(restarted.consensus().confirmed()).isFalse();
            });
            Eventually.result(restarted.consensus().vouch(Vouch.PLAIN));
            cluster.followIntoNewHistory();
            cluster.awaitAllConfirmed();
        }
    }

    @Test
    void aWipedFollowerIsRefilledByALeaderThatRemembersItAsFull() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            String[] names = IntStream.range(0, 60).mapToObj(i -> "e" + i).toArray(String[]::new);
            cluster.commit(names);
            cluster.assertAllHold(names);
            TestNode follower = cluster.others(cluster.leader()).getFirst();

            follower.wipe();
            follower.start();

            cluster.await("it to be confirmed", () -> follower.consensus().confirmed());
            assertThat(follower.applied().keys).containsExactly(names);
            follower.kill();
            cluster.running().forEach(TestNode::kill);
            assertThat(follower.start().consensus().details()).containsEntry("standing", "unconfirmed");
        }
    }

    @Test
    void aColdStartWaitsForEveryVoterAndAWipedOneDoesNotCount() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");
            cluster.nodes.forEach(TestNode::kill);
            TestNode late = cluster.nodes.getFirst();
            cluster.others(late).forEach(TestNode::start);

            cluster.await(
                    "them to name it",
                    () -> cluster.running().stream()
                            .allMatch(node -> node.waitingFor().startsWith("it needs n1, which")));
            cluster.assertNobodyIsConfirmed(cluster.running());
            Runnable bringBack = cluster.copyDisk(late);
            late.wipe();
            late.start();

            cluster.await(
                    "them to name the way out",
                    () -> cluster.others(late).stream()
                            .allMatch(node -> node.waitingFor().contains("n1 has lost data")
                                    && node.waitingFor().contains("kestrel member vouch --all")));
            cluster.assertNobodyIsConfirmed(cluster.nodes);
            bringBack.run();
            late.start();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a");
        }
    }

    @Test
    void fiveVotersThatTolerateOneRollbackRideOutTwoRestartsBesideADeadNode() {
        try (var cluster = new TestCluster(directory, 5)) {
            cluster.tuning = options -> options.withRollbackTolerance(1);
            List<TestNode> followers = cluster.others(cluster.startAndFound().leader());
            cluster.commit("a");

            followers.subList(0, 3).forEach(TestNode::kill);
            followers.subList(0, 2).forEach(TestNode::start);

            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a");
        }
    }
}
