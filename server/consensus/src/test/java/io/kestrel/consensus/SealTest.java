package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.kestrel.consensus.seal.SealDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart is not a rollback, and no rollback passes for a restart. */
@EnabledOnOs(OS.LINUX)
class SealTest {
    enum Harm {
        REBOOT,
        DAMAGED_SEAL,
        COPY_PUT_BACK
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void theLastMajorityRestartsBesideDeadVoters(int voters) {
        try (var cluster = TestCluster.sealed(directory, voters)) {
            cluster.others(cluster.leader()).subList(0, voters / 2).forEach(TestNode::kill);
            List<TestNode> left = cluster.running();
            cluster.commit("a");

            for (TestNode node : left) {
                node.kill();
                node.start();
                cluster.awaitAllConfirmed();
            }
            cluster.commit("b");
            // The second time, none has been confirmed since its last start.
            left.forEach(TestNode::kill);
            awaitStanding(cluster, left.getFirst().start(), "sealed");
            left.getFirst().kill();
            left.forEach(TestNode::start);

            cluster.commit("c");
            cluster.assertAllHold("a", "b", "c");
        }
    }

    @ParameterizedTest
    @EnumSource
    void anyDoubtCountsAsAnOldDiskHoweverOftenItRestarts(Harm harm) {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode node = cluster.nodes.getFirst();
            cluster.nodes.forEach(TestNode::kill);
            switch (harm) {
                case REBOOT -> node.loseSeal();
                case DAMAGED_SEAL -> TestCluster.flipByte(sealOf(node), 100);
                case COPY_PUT_BACK -> cluster.copyDisk(node).run();
            }

            assertNeverSealed(cluster, node);
        }
    }

    @Test
    void oldEntriesInTheSameFilesAreNoticed() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode node = cluster.others(cluster.leader()).getFirst();
            node.kill();
            Path copy = directory.resolve("copy");
            TestCluster.copy(node.directory, copy);
            node.start();
            cluster.commit("sold");
            cluster.assertAllHold("sold");
            cluster.nodes.forEach(TestNode::kill);

            // As a snapshot of the volume would: the folders stay the same, and the votes too.
            try (Stream<Path> files = Files.walk(copy)) {
                for (Path file : files.filter(Files::isRegularFile).toList())
                    Files.copy(
                            file, node.directory.resolve(copy.relativize(file)), StandardCopyOption.REPLACE_EXISTING);
            }

            assertNeverSealed(cluster, node);
        }
    }

    @Test
    void anOldVoteBesideAWholeLogIsNoticed() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode node = cluster.others(cluster.leader()).getFirst();
            byte[] oldVote = Files.readAllBytes(node.directory.resolve("vote"));
            cluster.handLeadershipTo(node);
            cluster.nodes.forEach(TestNode::kill);

            Files.write(node.directory.resolve("vote"), oldVote);
            Files.write(node.directory.resolve("vote-copy"), oldVote);

            assertNeverSealed(cluster, node);
        }
    }

    @Test
    void aSealIsNotKeptOnADisk() throws IOException {
        Path onDisk = Files.createTempDirectory(Path.of("target"), "seals").toAbsolutePath();
        assumeFalse(Files.getFileStore(onDisk).type().equals("tmpfs"));
        try (var cluster = new TestCluster(directory, 1)) {
            cluster.tuning = options -> options.withSeals(new SealDirectory(onDisk));

            TestNode node = cluster.startAndFound().leader();

            assertThat(node.consensus().details().get("seal")).asString().contains("not in memory");
            assertThat(onDisk).isEmptyDirectory();
        }
    }

    @ParameterizedTest(name = "known from a checkpoint: {0}")
    @ValueSource(booleans = {true, false})
    void aSealExpiresWhenItsNodeRunsOnAnotherMachine(boolean checkpointed) throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode leader = cluster.leader();
            TestNode moved = cluster.others(leader).getFirst();
            TestNode stale = cluster.others(leader).getLast();
            onAnotherMachine(cluster, moved, directory, _ -> {
                cluster.commit("a");
                cluster.assertAllHold("a");
                stale.stop();
                cluster.commit("sold");
                leader.kill();
            });

            awaitStanding(cluster, moved.start(), "sealed");
            if (!checkpointed) {
                for (String file : List.of("checkpoint-a", "checkpoint-b"))
                    Files.deleteIfExists(stale.directory.resolve(file));
            }
            stale.start();

            assertNoneIsElected(cluster, List.of(moved, stale));
            assertThat(stale.waitingFor()).contains("No safe command");
            assertThat(moved.waitingFor()).contains("No safe command", moved.id + " runs on an old disk");
            leader.start();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a", "sold");
        }
    }

    @Test
    void theLeaderDiesWhileASealedLaggardRestartsWithinItsProcess() {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode leader = cluster.leader();
            TestNode laggard = cluster.others(leader).getFirst();
            leaveBehind(cluster, laggard);

            laggard.reopen(leader::kill);
            cluster.wires.mend();

            cluster.commit("sold");
            cluster.awaitAllConfirmed();
        }
    }

    @Test
    void alsoIfItsSealHadExpired() {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode leader = cluster.leader();
            TestNode laggard = cluster.others(leader).getFirst();
            onAnotherMachine(cluster, laggard, directory, _ -> cluster.commit("elsewhere"));
            leaveBehind(cluster, laggard);

            laggard.reopen(leader::kill);
            cluster.wires.mend();

            cluster.commit("sold");
            cluster.awaitAllConfirmed();
        }
    }

    /** A process that resumes is never named as an unsealed start, so nothing would expire a seal that it failed to keep up. */
    @Test
    void aSealExpiresIfItIsOutOfSightWhileALaggardRestartsWithinItsProcess() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode leader = cluster.leader();
            TestNode laggard = cluster.others(leader).getFirst();
            TestNode stale = cluster.others(leader).getLast();
            leaveBehind(cluster, laggard);
            Path copy = directory.resolve("copy");
            laggard.reopen(() -> {
                TestCluster.copy(laggard.directory, copy);
                laggard.tuning = options -> options.withSeals(new SealDirectory(Path.of("/dev/null/seals")));
            });
            cluster.wires.mend();
            cluster.awaitAllConfirmed();
            cluster.commit("a");
            cluster.await("the barrier to spread", () -> stale.stored().contains("a"));
            stale.stop();
            cluster.commit("sold");
            cluster.nodes.forEach(TestNode::kill);

            rollBackInPlace(laggard, copy);
            laggard.tuning = options -> options;
            awaitStanding(cluster, laggard.start(), "sealed");
            stale.start();

            assertNoneIsElected(cluster, List.of(laggard, stale));
            leader.start();
            cluster.awaitAllConfirmed();
            assertThat(stale.stored()).contains("sold");
        }
    }

    /** As a snapshot of the volume would: the folders stay the same. */
    static void rollBackInPlace(TestNode node, Path copy) throws IOException {
        try (Stream<Path> files = Files.walk(node.directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) Files.delete(file);
        }
        try (Stream<Path> files = Files.walk(copy)) {
            for (Path file : files.filter(Files::isRegularFile).toList())
                Files.copy(file, node.directory.resolve(copy.relativize(file)));
        }
    }

    /** It restarts with its seal, and hears of its barrier, but the backlog never reaches it. */
    private static void leaveBehind(TestCluster cluster, TestNode node) {
        node.kill();
        for (int i = 0; i < 30; i++) cluster.commit("e" + i);
        cluster.wires.dropLargePacketsTo(node.address);
        awaitStanding(cluster, node.start(), "catching_up");
    }

    /** Runs the node with an empty disk and a memory of its own, and then stops it. Its first machine is left as it was. */
    static void onAnotherMachine(TestCluster cluster, TestNode node, Path directory, Consumer<TestNode> work) {
        Path memory = SealDirectory.usual().path().resolve("test-" + directory.getFileName());
        node.kill();
        node.disk = _ -> directory.resolve("elsewhere");
        node.tuning = options -> options.withSeals(new SealDirectory(memory));
        try {
            node.start();
            cluster.awaitAllConfirmed();
            work.accept(node);
        } finally {
            node.kill();
            TestCluster.delete(memory);
            node.disk = path -> path;
            node.tuning = options -> options;
        }
    }

    /** Not even if each stands without asking first, as it would if a leader had handed over to it. */
    static void assertNoneIsElected(TestCluster cluster, List<TestNode> nodes) {
        cluster.await(
                "them to hear each other",
                () -> nodes.stream()
                        .allMatch(node -> node.consensus().details().containsKey("lastIndex")
                                && !node.waitingFor().contains("needs a majority")));
        for (TestNode candidate : nodes) {
            long term = nodes.stream()
                    .mapToLong(node -> node.consensus().term())
                    .max()
                    .orElseThrow();
            candidate.raft().stand(term);
            Eventually.throughout(
                    TestCluster.A_WHILE,
                    () -> assertThat(nodes).noneMatch(node -> node.raft().leadingTerm() > 0));
        }
    }

    static void awaitStanding(TestCluster cluster, TestNode node, String standing) {
        cluster.await(
                node.id + " to be " + standing,
                () -> standing.equals(node.consensus().details().get("standing")));
    }

    private static void assertNeverSealed(TestCluster cluster, TestNode node) {
        for (int start = 0; start < 2; start++) {
            node.start();
            cluster.await("its log to be read", () -> node.consensus().details().containsKey("lastIndex"));
            assertThat(node.consensus().details()).containsEntry("standing", "unconfirmed");
            assertThat(SealDirectory.usual().sealsOf(node.directory)).isEmpty();
            node.kill();
        }
    }

    private static Path sealOf(TestNode node) {
        return SealDirectory.usual().sealsOf(node.directory).getFirst();
    }
}
