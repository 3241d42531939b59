package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.UnsealedStart;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.log.SegmentLog;
import io.kestrel.model.Member;
import io.kestrel.model.Vouch;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter that would need hours to catch up. Here the backlog simply never reaches it, while small messages do. */
class LaggardTest {
    static final String[] BACKLOG =
            IntStream.range(0, 30).mapToObj(i -> "e" + i).toArray(String[]::new);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    @EnabledOnOs(OS.LINUX)
    void aColdStartCommitsWhileAWipedVoterHasNothing(int voters) {
        try (var cluster = TestCluster.founded(directory, voters)) {
            cluster.commit(BACKLOG);
            List<TestNode> laggards = cluster.others(cluster.leader()).subList(0, voters / 2);
            cluster.nodes.forEach(TestNode::kill);
            laggards.forEach(laggard -> wipeAndStarve(cluster, laggard));
            laggards.forEach(TestNode::loseSeal);
            cluster.keepsSeals = true;

            cluster.nodes.forEach(TestNode::start);
            cluster.commit("sold");

            for (TestNode laggard : laggards) {
                SealTest.awaitStanding(cluster, laggard, "catching_up");
                assertThat(laggard.log().lastIndex()).isZero();
                assertThat(laggard.consensus().confirmed()).isFalse();
            }
            cluster.wires.mend();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold(backlogAnd("sold"));
        }
    }

    /** Its floor completes the quorum of a cold start. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void orWhileOneOnAnOldDiskHasNextToNothingAndNoVoterHasASeal(int voters) {
        try (var cluster = TestCluster.founded(directory, voters)) {
            List<TestNode> laggards = cluster.others(cluster.leader()).subList(0, voters / 2);
            List<Runnable> rollBacks = laggards.stream().map(cluster::copyDisk).toList();
            cluster.commit(BACKLOG);
            cluster.nodes.forEach(TestNode::kill);
            rollBacks.forEach(Runnable::run);
            laggards.forEach(laggard -> cluster.wires.dropLargePacketsTo(laggard.address));

            cluster.nodes.forEach(TestNode::start);
            cluster.commit("sold");

            for (TestNode laggard : laggards) {
                SealTest.awaitStanding(cluster, laggard, "catching_up");
                assertThat(laggard.log().head().position()).isZero();
            }
            cluster.wires.mend();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold(backlogAnd("sold"));
        }
    }

    /** The laggard's command line and its old log name only the founders. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void alsoIfVotersThatWereAddedLaterLead(int replaced) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode laggard = cluster.nodes.getLast();
            Runnable rollBack = cluster.copyDisk(laggard);
            laggard.start();
            cluster.commit(BACKLOG);
            cluster.awaitAllConfirmed();
            for (TestNode founder : List.copyOf(cluster.nodes.subList(0, replaced))) {
                TestNode newcomer = cluster.newNode().start();
                Eventually.result(cluster.leader().consensus().addVoter(newcomer.id, newcomer.address));
                Eventually.result(cluster.leader().consensus().removeVoter(founder.id));
                founder.kill();
            }
            cluster.assertAllHold(BACKLOG);
            List<TestNode> voters = cluster.running();
            voters.forEach(TestNode::kill);
            rollBack.run();
            cluster.wires.dropLargePacketsTo(laggard.address);
            // A founder that has the log leaves the lead to the newcomer.
            cluster.nodes.get(1).disputed = true;

            voters.forEach(TestNode::start);
            cluster.commit("sold");

            SealTest.awaitStanding(cluster, laggard, "catching_up");
            assertThat(laggard.log().head().position()).isZero();
            cluster.await("it to know its leader", () -> laggard.consensus().leader() != null);
        }
    }

    @Test
    void aFollowerRebootsWhileTheOtherRefills() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit(BACKLOG);
            List<TestNode> followers = cluster.others(cluster.leader());
            TestNode laggard = followers.getFirst();
            wipeAndStarve(cluster, laggard);
            SealTest.awaitStanding(cluster, laggard.start(), "catching_up");

            followers.getLast().kill();
            followers.getLast().start();

            cluster.commit("sold");
            assertThat(laggard.log().lastIndex()).isZero();
        }
    }

    @Test
    void theLeaderDiesAndTheLaggardGoesOnCatchingUp() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit(BACKLOG);
            TestNode leader = cluster.leader();
            TestNode laggard = cluster.others(leader).getFirst();
            TestNode whole = cluster.others(leader).getLast();
            wipeAndStarve(cluster, laggard);
            SealTest.awaitStanding(cluster, laggard.start(), "catching_up");

            leader.kill();
            cluster.await("the reason", () -> whole.waitingFor().contains(laggard.id + " must catch up first"));
            assertThat(whole.waitingFor()).contains("bringing back " + leader.id);
            cluster.wires.mend();

            cluster.commit("sold");
            cluster.awaitAllConfirmed();
            cluster.assertAllHold(backlogAnd("sold"));
        }
    }

    @ParameterizedTest
    @CsvSource({"3, false", "5, false", "3, true", "5, true"})
    void theLeaderDiesWhileTheLaggardRestartsWithinItsProcess(int voters, boolean keepsSeal) {
        try (var cluster = TestCluster.founded(directory, voters)) {
            cluster.keepsSeals = keepsSeal;
            cluster.commit(BACKLOG);
            TestNode leader = cluster.leader();
            TestNode laggard = cluster.others(leader).getFirst();
            wipeAndStarve(cluster, keepsSeal ? laggard : withoutSeals(laggard));
            SealTest.awaitStanding(cluster, laggard.start(), "catching_up");

            laggard.reopen(() -> {
                leader.kill();
                cluster.running().stream().limit(voters / 2 - 1).forEach(TestNode::kill);
            });

            if (!keepsSeal) assertThat(laggard.consensus().details()).containsEntry("standing", "catching_up");
            assertThat(laggard.consensus().confirmed()).isFalse();
            cluster.wires.mend();
            cluster.commit("sold");
            cluster.awaitAllConfirmed();
            cluster.assertAllHold(backlogAnd("sold"));
        }
    }

    @ParameterizedTest(name = "emptied: {0}, and the dead voter led: {1}")
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    @EnabledOnOs(OS.LINUX)
    void itsProcessRestartsBesideADeadVoter(boolean emptied, boolean deadVoterLed) {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode leader = cluster.leader();
            TestNode laggard = cluster.others(leader).getFirst();
            laggard.kill();
            laggard.loseSeal();
            if (emptied) laggard.wipe();
            cluster.commit(BACKLOG);
            cluster.wires.dropLargePacketsTo(laggard.address);
            SealTest.awaitStanding(cluster, laggard.start(), "catching_up");
            (deadVoterLed ? leader : cluster.others(leader).getLast()).kill();

            for (int start = 0; start < 2; start++) {
                laggard.kill();
                SealTest.awaitStanding(cluster, laggard.start(), "sealed");
            }

            assertThat(laggard.consensus().confirmed()).isFalse();
            cluster.wires.mend();
            cluster.commit("sold");
            cluster.awaitAllConfirmed();
            cluster.assertAllHold(backlogAnd("sold"));
        }
    }

    /** Both leaders name it as an unsealed start, so a seal from the first barrier would have expired. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void alsoIfTheLeaderChangedBeforeItHeardOfItsBarrier() {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode first = cluster.leader();
            TestNode laggard = cluster.others(first).getFirst();
            TestNode second = cluster.others(first).getLast();
            laggard.kill();
            laggard.loseSeal();
            cluster.commit(BACKLOG);
            cluster.wires.dropLargePacketsTo(laggard.address);
            Runnable letItHear = cluster.wires.holdAnswersTo(laggard.address);
            Supplier<LogPoint> lastStart =
                    () -> second.raft().checkpoint().unsealedStarts().get(laggard.id) instanceof UnsealedStart start
                            ? start.at()
                            : LogPoint.START;
            long before = first.log().lastIndex();
            laggard.start();
            cluster.await("its barrier", () -> lastStart.get().index() > before);
            cluster.commit("between");
            LogPoint heard = lastStart.get();
            cluster.handLeadershipTo(second);
            cluster.await("another barrier", () -> lastStart.get().isAfter(heard));
            cluster.commit("after");
            cluster.await("both to apply it", () -> first.applied().keys.contains("after"));
            letItHear.run();
            SealTest.awaitStanding(cluster, laggard, "catching_up");

            List.of(first, laggard).forEach(TestNode::kill);
            laggard.start();
            cluster.wires.mend();

            cluster.commit("sold");
            cluster.awaitAllConfirmed();
        }
    }

    enum Mishap {
        REBOOTS,
        IS_EMPTIED_AGAIN,
        LOSES_ITS_VOTE
    }

    @ParameterizedTest
    @EnumSource
    @EnabledOnOs(OS.LINUX)
    void butItHasLostDataAgainIfIt(Mishap mishap) {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            cluster.commit(BACKLOG);
            TestNode leader = cluster.leader();
            TestNode laggard = cluster.others(leader).getFirst();
            wipeAndStarve(cluster, laggard);
            SealTest.awaitStanding(cluster, laggard.start(), "catching_up");
            leader.kill();
            laggard.kill();

            switch (mishap) {
                case REBOOTS -> laggard.loseSeal();
                case IS_EMPTIED_AGAIN -> laggard.wipe();
                case LOSES_ITS_VOTE ->
                    List.of("vote", "vote-copy")
                            .forEach(file -> TestCluster.flipByte(laggard.directory.resolve(file), 20));
            }
            laggard.start();

            cluster.await(
                    "its log to be read", () -> laggard.consensus().details().containsKey("lastIndex"));
            assertThat(laggard.consensus().details()).containsEntry("standing", "lost_data");
        }
    }

    /** Its floor and its seal are from before the run on the other machine, which acknowledged the sale. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void andItsSealExpiresIfItsNodeHasRunElsewhereSince() {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            cluster.commit(BACKLOG);
            TestNode leader = cluster.leader();
            TestNode laggard = cluster.others(leader).getFirst();
            TestNode stale = cluster.others(leader).getLast();
            wipeAndStarve(cluster, laggard);
            SealTest.awaitStanding(cluster, laggard.start(), "catching_up");
            laggard.kill();
            cluster.wires.mend();
            SealTest.onAnotherMachine(cluster, laggard, directory, _ -> {
                stale.stop();
                cluster.commit("sold");
                leader.kill();
            });

            SealTest.awaitStanding(cluster, laggard.start(), "sealed");
            stale.start();

            SealTest.assertNoneIsElected(cluster, List.of(laggard, stale));
            assertThatThrownBy(() -> Eventually.result(laggard.consensus().vouch(Vouch.PLAIN)))
                    .hasMessageContaining("--accept-loss");
            leader.start();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold(backlogAnd("sold"));
        }
    }

    /** The first round of copying takes its log past its floor, and leaves it far behind all the same. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLeaderDiesWhileTheLaggardRestartsAfterALaterRoundOfCopying(boolean keepsSeal) {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            cluster.commit(BACKLOG);
            TestNode leader = cluster.leader();
            TestNode laggard = cluster.others(leader).getFirst();
            wipeAndStarve(cluster, keepsSeal ? laggard : withoutSeals(laggard));
            SealTest.awaitStanding(cluster, laggard.start(), "catching_up");
            cluster.commit("past the floor");
            long copied = leader.log().lastIndex();
            for (String name : BACKLOG) cluster.commit("later " + name);
            laggard.reopen(() -> copyLog(leader, laggard, copied));
            SealTest.awaitStanding(cluster, laggard, "catching_up");
            cluster.commit("between the rounds");

            laggard.reopen(leader::kill);
            cluster.wires.mend();

            cluster.awaitAllConfirmed();
            cluster.commit("sold");
        }
    }

    @Test
    void itAlsoCountsIfItRestartsAgainBeforeItHasReadItsLog() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit(BACKLOG);
            TestNode laggard = cluster.others(cluster.leader()).getFirst();
            wipeAndStarve(cluster, withoutSeals(laggard));
            SealTest.awaitStanding(cluster, laggard.start(), "catching_up");
            Consensus first = laggard.consensus();
            cluster.nodes.forEach(TestNode::kill);
            CatchUpPromise promise = Objects.requireNonNull(first.promiseToKeep());

            try (var log = SegmentLog.open(laggard.directory.resolve("log"), laggard.logOptions);
                    var network = PeerNetwork.open(PeerOptions.of(
                            "test", new Member(laggard.id, laggard.address, "", "", true), laggard.address))) {
                Consensus second = Consensus.open(cluster.options(laggard.directory), log, network, laggard.fatal::add);
                second.resume(promise);
                second.close();

                assertThat(second.promiseToKeep()).isSameAs(promise);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaggardWhoseVoteIsLostDuringThatRestartDoesNotCount(boolean keepsSeal) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.keepsSeals = keepsSeal;
            cluster.commit(BACKLOG);
            TestNode laggard = cluster.others(cluster.leader()).getFirst();
            wipeAndStarve(cluster, keepsSeal ? laggard : withoutSeals(laggard));
            SealTest.awaitStanding(cluster, laggard.start(), "catching_up");

            laggard.reopen(() -> {
                cluster.nodes.forEach(TestNode::kill);
                List.of("vote", "vote-copy").forEach(file -> TestCluster.flipByte(laggard.directory.resolve(file), 20));
            });

            assertThat(laggard.consensus().details()).containsEntry("standing", "lost_data");
            cluster.await(
                    "its seal to be read", () -> laggard.consensus().details().containsKey("lastIndex"));
            assertThat(laggard.consensus().details()).containsEntry("standing", "lost_data");
        }
    }

    @Test
    void theFloorIsOnDiskAndOutlastsARestart() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit(BACKLOG);
            TestNode laggard = cluster.others(cluster.leader()).getFirst();
            long term = cluster.leader().consensus().term();
            wipeAndStarve(cluster, laggard);
            SealTest.awaitStanding(cluster, laggard.start(), "catching_up");
            // It goes first, so that it casts no vote from which it could take the term.
            laggard.kill();
            cluster.nodes.forEach(TestNode::kill);

            var floor = DataFolder.inspect(laggard.directory, "test", laggard.id)
                    .bootVote()
                    .floor();
            laggard.start();

            assertThat(floor.index()).isGreaterThan(BACKLOG.length);
            cluster.await(
                    "its log to be read", () -> laggard.consensus().details().containsKey("lastIndex"));
            assertThat(laggard.consensus().term()).isEqualTo(term);
            assertThat(laggard.consensus().details()).containsEntry("floorIndex", floor.index());
        }
    }

    @Test
    void acceptingALossGivesUpTheFloorToo() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit(BACKLOG);
            TestNode laggard = cluster.others(cluster.leader()).getFirst();
            TestNode rolledBack = cluster.others(cluster.leader()).getLast();
            Runnable rollBack = cluster.copyDisk(rolledBack);
            rolledBack.start();
            cluster.awaitAllConfirmed();
            wipeAndStarve(cluster, laggard);
            SealTest.awaitStanding(cluster, laggard.start(), "catching_up");
            cluster.others(laggard).forEach(TestNode::kill);
            rollBack.run();
            rolledBack.start();
            cluster.await("the wait", () -> rolledBack.waitingFor().contains("No safe command"));

            Eventually.result(rolledBack.consensus().vouch(Vouch.ACCEPTING_LOSS));
            List.of(rolledBack, laggard).forEach(TestNode::changeHistory);
            cluster.wires.mend();

            cluster.commit("anew");
        }
    }

    /** The laggard is trusted and empty, and the other seems to have its own disk. Only the floor says otherwise. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aLaggardVotesForNoLogThatEndsBeforeItsFloor() {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            cluster.commit(BACKLOG);
            TestNode leader = cluster.leader();
            TestNode moved = cluster.others(leader).getFirst();
            TestNode laggard = cluster.others(leader).getLast();
            SealTest.onAnotherMachine(cluster, moved, directory, _ -> {
                wipeAndStarve(cluster, laggard);
                SealTest.awaitStanding(cluster, laggard.start(), "catching_up");
                cluster.commit("sold");
                leader.kill();
            });

            SealTest.awaitStanding(cluster, moved.start(), "sealed");

            SealTest.assertNoneIsElected(cluster, List.of(moved, laggard));
            assertThat(laggard.waitingFor())
                    .startsWith("it needs " + leader.id + ", which")
                    .contains("No safe command");
            cluster.wires.mend();
            leader.start();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold(backlogAnd("sold"));
        }
    }

    /** Its log says that it is one of two voters, as it once was. A peer would give up a damaged tail on its word. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aLaggardDoesNotClaimToHoldEveryCommit() {
        try (var cluster = TestCluster.founded(directory, 2)) {
            TestNode laggard = cluster.others(cluster.leader()).getFirst();
            Runnable rollBack = cluster.copyDisk(laggard);
            laggard.start();
            cluster.awaitAllConfirmed();
            TestNode third = cluster.newNode().start();
            cluster.addAsAnEarlierReleaseDid(third);
            cluster.handLeadershipTo(third);
            cluster.commit(BACKLOG);

            rollBack.run();
            cluster.wires.dropLargePacketsTo(laggard.address);
            SealTest.awaitStanding(cluster, laggard.start(), "catching_up");

            assertThat(laggard.consensus().holdsEveryCommit()).isFalse();

            cluster.nodes.forEach(TestNode::kill);
            cluster.keepsSeals = true;
            SealTest.awaitStanding(cluster, laggard.start(), "sealed");
            cluster.await(
                    "its log to be read", () -> laggard.consensus().details().containsKey("lastIndex"));
            assertThat(laggard.consensus().holdsEveryCommit()).isFalse();

            Eventually.result(laggard.consensus().vouch(Vouch.PLAIN));
            assertThat(laggard.consensus().holdsEveryCommit()).isFalse();

            laggard.kill();
            laggard.loseSeal();
            laggard.start();
            cluster.await(
                    "its log to be read", () -> laggard.consensus().details().containsKey("lastIndex"));
            assertThat(laggard.consensus().holdsEveryCommit()).isFalse();
        }
    }

    /** Then only a {@link CatchUpPromise} carries its standing over a restart. */
    private static TestNode withoutSeals(TestNode node) {
        node.tuning = options -> options.withSeals(new SealDirectory(Path.of("/dev/null/seals")));
        return node;
    }

    private static void wipeAndStarve(TestCluster cluster, TestNode node) {
        node.wipe();
        cluster.wires.dropLargePacketsTo(node.address);
    }

    private static void copyLog(TestNode from, TestNode to, long through) {
        try (var log = SegmentLog.open(to.directory.resolve("log"), to.logOptions)) {
            log.append(LongStream.rangeClosed(log.lastIndex() + 1, through)
                    .mapToObj(from.log()::entry)
                    .toList());
        }
    }

    private static String[] backlogAnd(String name) {
        return Stream.concat(Stream.of(BACKLOG), Stream.of(name)).toArray(String[]::new);
    }
}
