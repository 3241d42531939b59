package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.SickDisk.State;
import io.kestrel.disks.FaultyDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SickDiskTest {
    private final Map<String, SickDisk> disks = new HashMap<>();

    @TempDir
    Path directory;

    private TestCluster threeVoters() throws IOException {
        return threeVoters(false);
    }

    private TestCluster threeVoters(boolean keepsSeals) throws IOException {
        TestCluster cluster = new TestCluster(directory, 3);
        cluster.keepsSeals = keepsSeals;
        cluster.tuning = options -> options.withDiskStallLimit(Duration.ofMillis(700));
        for (TestNode node : cluster.nodes)
            node.disk = new FaultyDisk(directory.resolve(node.id + "-undo"), diskOf(node), _ -> false)::wrap;
        return cluster.startAndFound();
    }

    private SickDisk diskOf(TestNode node) {
        return disks.computeIfAbsent(node.id, _ -> new SickDisk());
    }

    @ParameterizedTest
    @EnumSource(names = {"STALLED", "FULL"})
    void aLeaderHandsOverAndCatchesUpOnceItsDiskRecovers(State sickness) throws IOException {
        try (var cluster = threeVoters()) {
            TestNode sick = cluster.leader();

            diskOf(sick).state = sickness;
            sick.offer("a");
            cluster.commitAmong(cluster.others(sick), "a");
            cluster.commitAmong(cluster.others(sick), "b");

            cluster.await("it to say so", () -> sick.waitingFor().contains("this node's disk"));
            cluster.await("it to apply from memory", () -> sick.applied().keys.contains("b"));
            assertThat(sick.consensus().durableIndex())
                    .isLessThanOrEqualTo(sick.log().lastIndex())
                    .isLessThan(sick.applied().indexes.getLast());
            diskOf(sick).state = State.WELL;
            cluster.assertAllHold("a", "b");
        }
    }

    @Test
    void anAppliedEntryIsNotDurableWhileTheDiskHoldsAStaleOneOfTheSameIndex() throws IOException {
        try (var cluster = threeVoters()) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode old = cluster.leader();
            long shared = old.log().lastIndex();
            cluster.isolate(old);
            IntStream.range(0, 10).forEach(i -> old.offer("stale" + i));
            cluster.await("the stale tail", () -> old.log().lastIndex() == shared + 10);
            cluster.commitAmong(cluster.others(old), "b");

            diskOf(old).state = State.STALLED;
            cluster.wires.mend();

            cluster.await("it to apply from memory", () -> old.applied().keys.contains("b"));
            assertThat(old.consensus().durableIndex()).isEqualTo(shared);
            diskOf(old).state = State.WELL;
            cluster.assertAllHold("a", "b");
        }
    }

    @Test
    void nothingCommitsWhileAMajorityOfDisksIsFull() throws IOException {
        try (var cluster = threeVoters()) {
            TestNode leader = cluster.leader();
            cluster.others(leader).forEach(follower -> diskOf(follower).state = State.FULL);

            leader.offer("a");

            Eventually.throughout(
                    TestCluster.A_WHILE, () -> assertThat(leader.applied().keys).isEmpty());
            disks.values().forEach(disk -> disk.state = State.WELL);
            cluster.commit("a");
            cluster.assertAllHold("a");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"STALLED", "FULL"})
    void aVoterThatRestartsBesideASickDiskCounts(State sickness) throws IOException {
        try (var cluster = threeVoters(true)) {
            TestNode sick = sickenOneFollowerAndRestartTheOther(cluster, sickness);
            try {
                cluster.commitAmong(cluster.others(sick), "b");
            } finally {
                diskOf(sick).state = State.WELL;
            }
            cluster.assertAllHold("a", "b");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"STALLED", "FULL"})
    void afterARebootBesideASickDiskTheVotersSayWhatEndsTheWait(State sickness) throws IOException {
        try (var cluster = threeVoters(false)) {
            TestNode sick = sickenOneFollowerAndRestartTheOther(cluster, sickness);
            try {
                for (TestNode node : cluster.others(sick)) {
                    cluster.await(
                            node.id + " to say so",
                            () -> node.waitingFor().matches(".*" + sick.id + ", which .*cannot write.*vouch --all.*"));
                }
                cluster.vouchFor(cluster.others(sick));
                cluster.commitAmong(cluster.others(sick), "b");
            } finally {
                diskOf(sick).state = State.WELL;
            }
            sick.changeHistory();
            cluster.assertAllHold("a", "b");
        }
    }

    @Test
    void aFollowerWhoseLogHasFilledItsDiskVotesAfterTheLeadersReboot() throws IOException {
        try (var cluster = threeVoters(false)) {
            TestNode leader = cluster.leader();
            TestNode full = cluster.others(leader).getFirst();
            diskOf(full).state = State.NO_ROOM_FOR_ENTRIES;
            try {
                cluster.commitAmong(cluster.others(full), "a");
                cluster.await("it to say so", () -> full.waitingFor().contains("disk is full"));

                leader.kill();
                leader.start();

                cluster.commitAmong(cluster.others(full), "b");
            } finally {
                diskOf(full).state = State.WELL;
            }
            cluster.assertAllHold("a", "b");
        }
    }

    /** Returns the sick one. */
    private TestNode sickenOneFollowerAndRestartTheOther(TestCluster cluster, State sickness) {
        List<TestNode> followers = cluster.others(cluster.leader());
        TestNode sick = followers.getFirst();
        diskOf(sick).state = sickness;
        cluster.commitAmong(cluster.others(sick), "a");
        cluster.await("it to say so", () -> sick.waitingFor().contains("this node's disk"));
        followers.getLast().kill();
        followers.getLast().start();
        return sick;
    }

    @Test
    void aFailedSyncIsFatalToThatNodeAlone() throws IOException {
        try (var cluster = threeVoters()) {
            TestNode leader = cluster.leader();

            diskOf(leader).state = State.SYNC_FAILS;
            leader.offer("a");

            cluster.await("the failure", () -> !leader.fatal.isEmpty());
            assertThat(leader.fatal).singleElement().isInstanceOf(UncheckedIOException.class);
            leader.fatal.clear();
            diskOf(leader).state = State.WELL;
            leader.kill();
            cluster.commit("a");
        }
    }

    @Test
    void aLeaderWhoseLogCannotBeReadInTimeGivesWay() throws IOException {
        try (var cluster = threeVoters()) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode leader = cluster.leader();
            diskOf(leader).readsHang = true;
            var read = CompletableFuture.supplyAsync(() -> leader.log().event(1), Thread.ofPlatform()::start);
            try {
                cluster.commitAmong(cluster.others(leader), "b");
            } finally {
                diskOf(leader).readsHang = false;
                read.join();
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void soDoesOneThatHangsInAProbeUnderRaftsLock() throws IOException {
        try (var cluster = threeVoters(true)) {
            restartALaggardBesideAHungProbe(cluster, others -> cluster.commitAmong(others, "c"));

            cluster.assertAllHold("a", "b", "c");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void alsoIfTheLaggardStartsWhileItStillLeads() throws IOException {
        try (var cluster = threeVoters(true)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode laggard = cluster.others(cluster.leader()).getFirst();
            laggard.kill();
            // Or a probe would reach it before one hangs, and no other would follow.
            cluster.isolate(laggard);
            laggard.start();
            cluster.commitAmong(cluster.others(laggard), "b");
            TestNode leader = cluster.leader();
            assertThat(leader.leads()).isTrue();

            diskOf(leader).hungReader = "ChainProbe";
            try {
                cluster.await("its probe to hang", () -> diskOf(leader).thatReaderHasHung);
                cluster.wires.mend();
                cluster.commitAmong(cluster.others(leader), "c");
            } finally {
                diskOf(leader).hungReader = "";
            }
            cluster.assertAllHold("a", "b", "c");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void orJustAsItsProbeHangs() throws IOException {
        try (var cluster = threeVoters(true)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode laggard = cluster.others(cluster.leader()).getFirst();
            laggard.kill();
            cluster.commit("b");
            TestNode leader = cluster.leader();

            diskOf(leader).hungReader = "ChainProbe";
            try {
                // First, since a probe that was made before could still reach the laggard, and no other would follow.
                cluster.await("its probe to hang", () -> diskOf(leader).thatReaderHasHung);
                laggard.start();
                cluster.commitAmong(cluster.others(leader), "c");
            } finally {
                diskOf(leader).hungReader = "";
            }
            cluster.assertAllHold("a", "b", "c");
        }
    }

    /** The others need its vote, and it does not count as stalled. */
    @Test
    void ifTheLaggardHasRebootedTheOthersGoOnOrSayWhomTheyAwait() throws IOException {
        try (var cluster = threeVoters(false)) {
            restartALaggardBesideAHungProbe(cluster, others -> {
                String hung = cluster.nodes.stream()
                        .filter(node -> !others.contains(node))
                        .findAny()
                        .orElseThrow()
                        .id;
                cluster.await(
                        "them to go on, or to name it",
                        () -> others.stream().anyMatch(TestNode::leads)
                                || others.stream()
                                        .allMatch(node -> node.waitingFor()
                                                .matches(".*the vote of [^.]*" + hung + ".*unfitToLead.*")));
            });
        }
    }

    @Test
    void ifTheLaggardHasRebootedTheOthersElectALeader() throws IOException {
        try (var cluster = threeVoters(false)) {
            restartALaggardBesideAHungProbe(cluster, SickDiskTest::assertOneIsElected);
        }
    }

    @Test
    void alsoIfTheLeaderHangsInReadingThatLaggardsEntries() throws IOException {
        try (var cluster = threeVoters(false)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode laggard = cluster.others(cluster.leader()).getFirst();
            laggard.kill();
            cluster.commit("b");
            cluster.commit("c");
            TestNode leader = cluster.leader();
            long term = leader.consensus().term();

            diskOf(leader).hungReader = "LazyEntry";
            try {
                laggard.start();
                cluster.await("it to hang and give way", () -> diskOf(leader).thatReaderHasHung && !leader.leads());
                assertOneIsElected(cluster.others(leader));
                cluster.await(
                        "it to store its successor's entry",
                        () -> leader.log().termAt(leader.log().lastIndex()) > term);
            } finally {
                diskOf(leader).hungReader = "";
            }
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a", "b", "c");
        }
    }

    private static void assertOneIsElected(List<TestNode> voters) {
        assertThat(Eventually.within(
                        TestCluster.A_WHILE.multipliedBy(3),
                        () -> voters.stream().anyMatch(TestNode::leads)))
                .as("one of the others is elected")
                .isTrue();
    }

    private void restartALaggardBesideAHungProbe(TestCluster cluster, Consumer<List<TestNode>> withTheOthers) {
        cluster.commit("a");
        cluster.assertAllHold("a");
        TestNode laggard = cluster.others(cluster.leader()).getFirst();
        laggard.kill();
        cluster.commit("b");
        TestNode leader = cluster.leader();

        diskOf(leader).hungReader = "ChainProbe";
        try {
            cluster.await("it to hang and give way", () -> diskOf(leader).thatReaderHasHung && !leader.leads());
            laggard.start();
            withTheOthers.accept(cluster.others(leader));
        } finally {
            diskOf(leader).hungReader = "";
        }
        cluster.awaitAllConfirmed();
    }

    @Test
    void aFollowerThatHangsInAProbeHoldsNobodyUp() throws IOException {
        try (var cluster = threeVoters()) {
            TestNode sick = cluster.leader();
            cluster.isolate(sick);
            sick.offer("never committed");
            cluster.commitAmong(cluster.others(sick), "a");

            diskOf(sick).hungReader = "ChainProbe";
            try {
                cluster.wires.mend();
                cluster.await("its answer to hang", () -> diskOf(sick).thatReaderHasHung);
                cluster.commitAmong(cluster.others(sick), "b");
            } finally {
                diskOf(sick).hungReader = "";
            }
            cluster.assertAllHold("a", "b");
        }
    }
}
