package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Vote;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamageTest {
    private static final String[] EVENTS =
            IntStream.range(0, 40).mapToObj(i -> "event-" + i + ".").toArray(String[]::new);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "identity",
                "vote",
                "vote vote-copy",
                "checkpoint-a checkpoint-b",
                "identity vote vote-copy checkpoint-a checkpoint-b"
            })
    void aDamagedFileIsSetAsideAndTheNodeReturns(String files) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode node = cluster.others(cluster.leader()).getFirst();
            cluster.commit("a");
            cluster.await("a checkpoint", () -> Files.exists(node.directory.resolve("checkpoint-a")));
            cluster.commit("b");
            cluster.assertAllHold("a", "b");
            node.stop();
            for (String file : files.split(" ")) TestCluster.flipByte(node.directory.resolve(file), 20);

            cluster.isolate(node);
            node.start().kill();
            node.start();

            assertThat(node.directory.resolve("damaged")).isNotEmptyDirectory();
            assertThat(node.consensus().details())
                    .containsEntry(
                            "standing",
                            files.contains("identity") || files.contains("vote vote-copy")
                                    ? "lost_data"
                                    : "unconfirmed");
            cluster.wires.mend();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a", "b");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"vote", "vote-copy"})
    void eitherVoteFileAloneHoldsTheLatestVote(String damaged) {
        try (var cluster = TestCluster.founded(directory, 1)) {
            TestNode only = cluster.leader();
            only.stop();
            only.start();
            cluster.awaitAllConfirmed();
            long term = only.consensus().term();
            only.stop();

            TestCluster.flipByte(only.directory.resolve(damaged), 20);
            assertThat(DataFolder.inspect(only.directory, "test", "n1").bootVote())
                    .isEqualTo(new Vote(term, "n1"));
        }
    }

    @Test
    void aSoleVoterRecoversItsFilesAloneButNotALostLog() {
        try (var cluster = TestCluster.founded(directory, 1)) {
            cluster.commit("a");
            TestNode only = cluster.leader();
            UUID history = only.consensus().history();
            cluster.assertAllHold("a");
            only.stop();

            TestCluster.flipByte(only.directory.resolve("identity"), 20);
            TestCluster.flipByte(only.directory.resolve("vote"), 20);
            TestCluster.flipByte(only.directory.resolve("vote-copy"), 20);
            only.start();
            cluster.awaitAllConfirmed();
            assertThat(only.consensus().history()).isEqualTo(history);

            only.stop();
            TestCluster.delete(only.directory.resolve("log"));
            only.start();
            cluster.await("it to say so", () -> only.waitingFor().contains("1 of 1 voters lost data"));
            cluster.assertNobodyIsConfirmed(cluster.nodes);
        }
    }

    @Test
    void aSoleVoterStopsAndSaysSoWhenItsLastWriteIsDamagedAsThePowerFails() throws IOException {
        try (var cluster = new TestCluster(directory, 1)) {
            cluster.tuning = options -> options.withCheckpointInterval(Duration.ofDays(1));
            TestNode only = cluster.startAndFound().leader();
            cluster.await("the one checkpoint", () -> Files.exists(only.directory.resolve("checkpoint-a")));
            cluster.commit("sold");
            Path mark = only.directory.resolve("log/synced");
            byte[] markAtTheCommit = Files.readAllBytes(mark);
            String payload =
                    new String(only.log().entry(only.log().lastIndex()).payload(), StandardCharsets.ISO_8859_1);
            only.stop();

            // The power takes the mark's unsynced first slot, and all that the polite stop wrote.
            Arrays.fill(markAtTheCommit, 0, 512, (byte) 0);
            Files.write(mark, markAtTheCommit);
            Files.deleteIfExists(only.directory.resolve("checkpoint-b"));
            Path segment = only.directory.resolve("log/0000000000000000001-0000000000000000001.log");
            int payloadAt =
                    Files.readString(segment, StandardCharsets.ISO_8859_1).indexOf(payload);
            TestCluster.flipByte(segment, payloadAt - 1);
            only.start();

            assertThat(only.log().recovery().mayHaveLostAcknowledgedData()).isTrue();
            cluster.await("it to say so", () -> only.waitingFor().contains("1 of 1 voters lost data"));
            cluster.assertNobodyIsConfirmed(cluster.nodes);
        }
    }

    @Test
    void damageInTheLeadersLogIsNotSentAndAWholeVoterTakesOver() throws IOException {
        try (var cluster = new TestCluster(directory, 3)) {
            cluster.tuning = options -> options.withDiskStallLimit(Duration.ofMillis(700));
            cluster.startAndFound().commit(EVENTS);
            cluster.assertAllHold(EVENTS);
            TestNode leader = cluster.leader();
            TestNode empty = cluster.others(leader).getFirst();
            flipEvent(leader, EVENTS[1]);

            empty.wipe();
            empty.start();

            cluster.await("it to be refilled", () -> empty.consensus().confirmed());
            assertThat(empty.applied().keys).containsExactly(EVENTS);
            assertThat(cluster.leader()).isNotSameAs(leader);
        }
    }

    @Test
    void aNodeThatCannotReadItsLogWaitsForTheRepair() throws IOException {
        try (var cluster = TestCluster.founded(directory, 1)) {
            cluster.commit(EVENTS);
            TestNode only = cluster.leader();
            only.stop();
            Files.deleteIfExists(only.directory.resolve("checkpoint-a"));
            Files.deleteIfExists(only.directory.resolve("checkpoint-b"));
            Runnable repair = flipEvent(only, EVENTS[1]);

            only.start();

            cluster.await("it to say so", () -> only.waitingFor().contains("repair"));
            repair.run();
            cluster.awaitAllConfirmed();
            assertThat(only.applied().keys).containsExactly(EVENTS);
        }
    }

    /** Changes a bit of that event in place, and returns a way to change it back. */
    private static Runnable flipEvent(TestNode node, String name) throws IOException {
        try (Stream<Path> files = Files.walk(node.directory.resolve("log"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                int offset = Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(name);
                if (offset < 0) continue;
                TestCluster.flipByte(file, offset);
                return () -> TestCluster.flipByte(file, offset);
            }
        }
        throw new AssertionError(name + " is in no file");
    }
}
