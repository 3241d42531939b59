package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.NodeStatus;
import io.kestrel.model.Vouch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that have forked, and clusters of the same name, never pass for each other. */
@Tag("slow")
class HistoryTest {
    private static final String[] OLD =
            IntStream.range(0, 12).mapToObj(i -> "old" + i).toArray(String[]::new);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoterThatWasGivenUpStopsAndKeepsItsLog(boolean withALaterTerm) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("common");
            cluster.assertAllHold("common");
            TestNode givenUp = cluster.leader();
            TestNode wiped = cluster.others(givenUp).getFirst();
            TestNode stale = cluster.others(givenUp).getLast();
            UUID old = givenUp.consensus().history();
            stale.stop();
            if (withALaterTerm) {
                cluster.handLeadershipTo(wiped);
                cluster.handLeadershipTo(givenUp);
            }
            cluster.commit(OLD);
            cluster.await("every entry", () -> givenUp.applied().keys.size() == 1 + OLD.length);
            cluster.isolate(givenUp);
            wiped.wipe();
            List<TestNode> rest = List.of(stale.start(), wiped.start());
            cluster.await("it to meet the history", () -> wiped.consensus().history() != null);

            Eventually.result(wiped.consensus().vouch(Vouch.ACCEPTING_LOSS));
            cluster.assertNobodyIsConfirmed(rest);
            Eventually.result(stale.consensus().vouch(Vouch.PLAIN));
            rest.forEach(TestNode::changeHistory);
            cluster.commitAmong(rest, "new");
            cluster.wires.mend();

            cluster.await("it to stop", () -> !givenUp.fatal.isEmpty());
            assertThat(givenUp.fatal.removeFirst()).hasMessageContainingAll("gave up", "Keep this folder");
            assertThat(givenUp.stored()).hasSize(1 + OLD.length);
            givenUp.stop();
            assertThat(stale.consensus().history())
                    .isEqualTo(wiped.consensus().history())
                    .isNotEqualTo(old);
            cluster.assertAllHold("common", "new");
        }
    }

    /** Nodes that it does not know cannot stop it. */
    @Test
    void andSaysSoIfAllThatItKnewHaveBeenReplacedSince() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("common");
            cluster.assertAllHold("common");
            TestNode givenUp = cluster.leader();
            TestNode wiped = cluster.others(givenUp).getFirst();
            TestNode stale = cluster.others(givenUp).getLast();
            stale.stop();
            cluster.commit(OLD);
            cluster.await("every entry", () -> givenUp.applied().keys.size() == 1 + OLD.length);
            givenUp.stop();
            wiped.wipe();
            List<TestNode> rest = List.of(stale.start(), wiped.start());
            cluster.await("it to meet the history", () -> wiped.consensus().history() != null);
            Eventually.result(wiped.consensus().vouch(Vouch.ACCEPTING_LOSS));
            Eventually.result(stale.consensus().vouch(Vouch.PLAIN));
            rest.forEach(TestNode::changeHistory);
            for (TestNode old : rest) {
                TestNode newcomer = cluster.newNode();
                newcomer.nameVoters(cluster.running());
                newcomer.start();
                change(cluster, () -> cluster.leader().consensus().replaceVoter(old.id, newcomer.id, newcomer.address));
                old.kill();
            }

            givenUp.start();

            cluster.await("its advice", () -> givenUp.waitingFor().contains("Keep this folder"));
            assertThat(givenUp.applied().historyChange).isNotDone();
            assertThat(givenUp.stored()).hasSize(1 + OLD.length);
        }
    }

    @Test
    void nobodyLeadsANewHistoryWithLessThanItWasBegunFrom() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode complete = cluster.leader();
            List<TestNode> rest = cluster.others(complete);
            TestNode stale = rest.getFirst();
            TestNode wiped = rest.getLast();
            stale.stop();
            cluster.commit("kept");
            cluster.assertAllHold("kept");
            complete.kill();
            wiped.wipe();
            complete.start();
            Eventually.result(complete.consensus().vouch(Vouch.ACCEPTING_LOSS));
            wiped.start();
            cluster.await("it to meet the history", () -> wiped.consensus().history() != null);
            Eventually.result(wiped.consensus().vouch(Vouch.ACCEPTING_LOSS));
            complete.changeHistory();
            Eventually.result(wiped.applied().historyChange);
            complete.kill();
            wiped.changeHistory();
            Eventually.result(stale.start().consensus().vouch(Vouch.PLAIN));
            stale.changeHistory();

            cluster.assertNobodyIsConfirmed(rest);
            cluster.await("it to say why", () -> stale.waitingFor().contains("this history was begun from"));
            complete.start();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("kept");
        }
    }

    @Test
    void theOthersBeginNoHistoryWhileTheMostCompleteVoterRestartsIntoItsOwn() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("common");
            cluster.assertAllHold("common");
            TestNode complete = cluster.leader();
            List<TestNode> rest = cluster.others(complete);
            rest.getFirst().stop();
            cluster.commit("kept");
            cluster.assertAllHold("common", "kept");
            complete.kill();
            rest.getLast().kill();
            rest.getLast().wipe();
            // So that no leader is elected.
            cluster.nodes.forEach(node -> node.disputed = true);
            cluster.nodes.forEach(TestNode::start);
            TestNode stale = rest.getFirst();
            cluster.await(
                    "it to meet the history", () -> rest.getLast().consensus().history() != null);
            Eventually.result(stale.consensus().vouch(Vouch.ACCEPTING_LOSS));
            cluster.await("it to defer", () -> stale.waitingFor().contains(complete.id + " has not been vouched for"));
            Eventually.result(complete.consensus().vouch(Vouch.ACCEPTING_LOSS));

            complete.changeHistory(() -> {
                Eventually.result(rest.getLast().consensus().vouch(Vouch.ACCEPTING_LOSS));
                // Histories are compared five times a second.
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(2));
            });

            cluster.nodes.forEach(node -> node.disputed = false);
            rest.forEach(TestNode::changeHistory);
            assertThat(stale.consensus().history())
                    .isEqualTo(complete.consensus().history());
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("common", "kept");
        }
    }

    enum Restart {
        BEFORE_IT_ENTERS,
        WHILE_IT_IS_REFILLED
    }

    @ParameterizedTest
    @EnumSource
    @EnabledOnOs(OS.LINUX)
    void anEmptiedVoterThatRestartsNeedsNoSecondWord(Restart when) {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode survivor = cluster.nodes.getFirst();
            TestNode emptied = acceptALossBeside(survivor, cluster);

            if (when == Restart.BEFORE_IT_ENTERS) {
                emptied.kill();
                emptied.start().changeHistory();
            } else {
                cluster.wires.dropLargePacketsTo(emptied.address);
                emptied.changeHistory();
                cluster.await("an election", () -> survivor.consensus().role() == NodeStatus.Role.LEADER);
                emptied.kill();
                emptied.start();
                cluster.wires.mend();
            }

            cluster.commit("new");
            cluster.awaitAllConfirmed();
        }
    }

    /** It may have made promises in the new history since, and has forgotten them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @EnabledOnOs(OS.LINUX)
    void butNotOneThatHasRebootedOrIsRolledBackToBeforeItEntered(boolean rolledBack) throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode survivor = cluster.nodes.getFirst();
            TestNode emptied = acceptALossBeside(survivor, cluster);
            emptied.kill();
            if (rolledBack) {
                TestCluster.copy(emptied.directory, directory.resolve("snapshot"));
                emptied.start().changeHistory();
                cluster.commit("new");
                emptied.kill();
                survivor.kill();
                SealTest.rollBackInPlace(emptied, directory.resolve("snapshot"));
                survivor.start();
            } else {
                emptied.loseSeal();
            }

            emptied.start().changeHistory();

            cluster.assertNobodyIsConfirmed(List.of(emptied));
            assertThat(emptied.consensus().details()).containsEntry("standing", "lost_data");
        }
    }

    /** Returns the emptied voter, which has yet to follow the survivor into the new history. The third is gone. */
    private static TestNode acceptALossBeside(TestNode survivor, TestCluster cluster) {
        cluster.commit(LaggardTest.BACKLOG);
        cluster.assertAllHold(LaggardTest.BACKLOG);
        cluster.nodes.forEach(TestNode::kill);
        TestNode emptied = cluster.others(survivor).getFirst();
        emptied.wipe();
        Eventually.result(survivor.start().consensus().vouch(Vouch.PLAIN));
        emptied.start();
        cluster.await("it to meet the history", () -> emptied.consensus().history() != null);
        Eventually.result(emptied.consensus().vouch(Vouch.ACCEPTING_LOSS));
        survivor.changeHistory();
        return emptied;
    }

    @Test
    void aLossIsNotAcceptedWhileThereIsALeader() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode follower = cluster.others(cluster.leader()).getFirst();

            assertThatThrownBy(() -> Eventually.result(follower.consensus().vouch(Vouch.ACCEPTING_LOSS)))
                    .hasMessageContaining("no loss to accept");
        }
    }

    @Test
    void aNodeThatLosesItsIdentityReturnsToTheNewHistory() {
        try (var cluster = TestCluster.founded(directory, 1)) {
            cluster.commit("lost");
            TestNode only = cluster.leader();
            only.stop();
            TestCluster.delete(only.directory.resolve("log"));
            Eventually.result(only.start().consensus().vouch(Vouch.ACCEPTING_LOSS));
            only.changeHistory();
            UUID history = only.consensus().history();
            only.stop();

            TestCluster.flipByte(only.directory.resolve("identity"), 20);

            assertThat(only.start().consensus().history()).isEqualTo(history);
        }
    }

    /** An earlier release forked the log within one history, if a disk that was rolled back was vouched for. */
    @Test
    void aFollowerOnAnotherForkAcknowledgesNothingThatItDoesNotStore() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode forked = cluster.leader();
            List<TestNode> rest = cluster.others(forked);
            Runnable rollBack = cluster.copyDisk(rest.getFirst());
            rest.getFirst().start();
            cluster.awaitAllConfirmed();
            rest.getLast().stop();
            cluster.commit(OLD);
            cluster.isolate(forked);
            rollBack.run();
            rest.forEach(TestNode::start);
            cluster.trustWithinTheHistory(rest);
            cluster.commitAmong(rest, "new");
            TestNode leader = cluster.leaderAmong(rest);
            cluster.wires.mend();
            cluster.await(
                    "it to follow",
                    () -> forked.consensus().term() == leader.consensus().term());

            rest.stream().filter(node -> !node.equals(leader)).forEach(TestNode::kill);
            leader.offer("on one disk");

            Eventually.throughout(
                    TestCluster.A_WHILE.multipliedBy(2),
                    () -> assertThat(leader.applied().keys).doesNotContain("on one disk"));
        }
    }

    @Test
    void anotherClusterOnRetiredMachinesStopsNobody() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            List<TestNode> retired = List.copyOf(cluster.nodes);
            List<TestNode> production = Stream.generate(cluster::newNode)
                    .limit(3)
                    .map(TestNode::start)
                    .toList();
            for (int i = 0; i < 3; i++) {
                TestNode old = retired.get(i);
                TestNode next = production.get(i);
                change(cluster, () -> cluster.leader().consensus().replaceVoter(old.id, next.id, next.address));
                old.wipe();
            }
            production.forEach(TestNode::stop);
            retired.forEach(TestNode::start);
            Eventually.result(retired.getFirst().consensus().found());

            for (TestNode node : production)
                Consensus.checkFolder(cluster.options(node.start().directory), node.network());
            cluster.commitAmong(production, "after");

            Eventually.throughout(
                    Duration.ofSeconds(3), () -> assertThat(cluster.nodes).allMatch(node -> node.fatal.isEmpty()));

            TestNode wiped = production.getLast();
            wiped.wipe();
            wiped.start();
            cluster.await(
                    "it to find its own cluster", () -> wiped.applied().keys.contains("after"));
        }
    }

    @Test
    void aFounderThatOnceVotedAloneDoesNotElectItselfAfterLosingItsLog() throws IOException {
        try (var cluster = TestCluster.founded(directory, 1)) {
            TestNode founder = cluster.leader();
            for (int i = 0; i < 2; i++)
                cluster.addAsAnEarlierReleaseDid(cluster.newNode().start());
            cluster.commit("sold");
            cluster.assertAllHold("sold");
            founder.stop();
            TestCluster.delete(founder.directory.resolve("log"));
            Files.delete(founder.directory.resolve("checkpoint-a"));
            Files.deleteIfExists(founder.directory.resolve("checkpoint-b"));

            cluster.isolate(founder);
            founder.start();

            cluster.assertNobodyIsConfirmed(List.of(founder));
            cluster.wires.mend();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("sold");
        }
    }

    /** Repeats it, as the command line does. */
    static void change(TestCluster cluster, Supplier<CompletableFuture<Void>> order) {
        cluster.await(
                "a change of voters",
                () -> order.get().handle((_, failure) -> failure == null).join());
    }

    @Test
    void aVoterWhoseLogIsDisputedDoesNotStandEvenWhenItIsToldTo() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode disputed = cluster.others(cluster.leader()).getFirst();
            cluster.commit("a");
            cluster.assertAllHold("a");
            disputed.disputed = true;

            disputed.raft().stand(disputed.consensus().term());

            Eventually.throughout(
                    TestCluster.A_WHILE, () -> assertThat(disputed.leads()).isFalse());
        }
    }
}
