package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.folder.AdoptionRequest;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.folder.Identity.Stage;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.StartupException;
import io.kestrel.model.UnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BootstrapTest {
    @TempDir
    Path directory;

    @Test
    void emptyNodesWaitForInitAndInitWaitsForEveryVoter() {
        try (var cluster = new TestCluster(directory, 3)) {
            TestNode first = cluster.nodes.get(0).start();
            TestNode second = cluster.nodes.get(1).start();

            assertThatThrownBy(() -> Eventually.result(second.consensus().found()))
                    .hasCauseInstanceOf(UnavailableException.class)
                    .hasMessageContaining("n3");
            first.kill();
            first.start();
            cluster.nodes.get(2).start();
            cluster.assertNobodyIsConfirmed(cluster.nodes);
            assertThat(first.waitingFor()).contains("kestrel init");

            UUID history = Eventually.result(second.consensus().found());
            cluster.awaitAllConfirmed();
            assertThat(cluster.nodes)
                    .allMatch(node -> history.equals(node.consensus().history()));
            assertThatThrownBy(() -> Eventually.result(first.consensus().found()))
                    .hasCauseInstanceOf(InvalidRequestException.class);
        }
    }

    @Test
    void aBootstrapInterruptedAfterItsFirstVoterTookItUpFinishesByItself() throws IOException {
        try (var cluster = new TestCluster(directory, 3)) {
            UUID history = UUID.randomUUID();
            Map<String, String> founders = cluster.options(directory).voters();
            for (TestNode node : cluster.nodes) {
                Stage stage = node.id.equals("n1") ? Stage.FOUNDER : Stage.PLEDGED;
                DataFolder.inspect(Files.createDirectories(node.directory), "test", node.id)
                        .saveIdentity(new Identity("test", node.id, stage, history, founders, false));
            }

            cluster.nodes.forEach(TestNode::start);

            cluster.awaitAllConfirmed();
            assertThat(cluster.nodes)
                    .allMatch(node -> history.equals(node.consensus().history()));
        }
    }

    @Test
    void initOnEveryNodeAtOnceFoundsOneHistory() {
        try (var cluster = new TestCluster(directory, 3)) {
            cluster.nodes.forEach(TestNode::start);

            cluster.nodes.forEach(node -> node.consensus().found());

            cluster.awaitAllConfirmed();
            assertThat(cluster.nodes.stream()
                            .map(node -> node.consensus().history())
                            .distinct())
                    .hasSize(1);
        }
    }

    @Test
    void aDiskFromAnotherClusterNodeOrHistoryIsRefused() {
        try (var cluster = TestCluster.founded(directory.resolve("ours"), 3);
                var namesake = TestCluster.founded(directory.resolve("theirs"), 3)) {
            TestNode node = cluster.nodes.getFirst();
            TestNode stranger = namesake.nodes.getFirst();
            node.stop();
            stranger.stop();

            node.clusterName = "other";
            assertThatThrownBy(node::start)
                    .isInstanceOf(StartupException.class)
                    .hasMessageContaining("of cluster test");
            assertThatThrownBy(() -> Consensus.checkFolder(node.directory, "test", "n2"))
                    .hasMessageContaining("belongs to node n1");
            node.clusterName = "test";
            node.wipe();
            TestCluster.copy(stranger.directory, node.directory);
            node.start();
            assertThatThrownBy(() -> Consensus.checkFolder(cluster.options(node.directory), node.network()))
                    .isInstanceOf(StartupException.class)
                    .hasMessageContaining("holds history");
            // One that was started while the others were away stops when it meets them.
            cluster.await("it to stop", () -> !node.fatal.isEmpty());
            assertThat(node.fatal.removeFirst()).isInstanceOf(StartupException.class);
        }
    }

    @Test
    void aFoundersDiskInItsRestoredStateRejoinsButANewRestoreOfTheSameEventsDoesNot() throws IOException {
        try (var cluster = new TestCluster(directory, 3)) {
            for (TestNode node : cluster.nodes) restore(node);
            TestNode last = cluster.nodes.getLast();
            Runnable rollBack = cluster.copyDisk(last);
            cluster.startAndFound().commit("after");

            rollBack.run();
            last.start();

            cluster.awaitAllConfirmed();
            cluster.assertAllHold("before", "after");

            last.wipe();
            restore(last);
            last.start();
            cluster.await("it to say so", () -> last.waitingFor().contains("never joins"));
            Eventually.throughout(
                    TestCluster.A_WHILE,
                    () -> assertThat(last.consensus().history()).isNull());
        }
    }

    @Test
    void aFoundersDiskInItsRestoredStateRejoinsAfterEveryOtherDiskHasBeenReplaced() throws IOException {
        try (var cluster = new TestCluster(directory, 3)) {
            for (TestNode node : cluster.nodes) restore(node);
            TestNode last = cluster.nodes.getLast();
            Runnable rollBack = cluster.copyDisk(last);
            cluster.startAndFound().commit("after");
            for (TestNode node : cluster.others(last)) {
                node.wipe();
                node.start();
                cluster.awaitAllConfirmed();
            }

            rollBack.run();
            last.start();

            cluster.awaitAllConfirmed();
            cluster.assertAllHold("before", "after");
        }
    }

    @Test
    void aVoterThatHasLostTheRecordOfRestoresTakesItFromTheOthers() throws IOException {
        try (var cluster = new TestCluster(directory, 3)) {
            for (TestNode node : cluster.nodes) restore(node);
            cluster.startAndFound();
            TestNode node = cluster.nodes.getLast();
            node.stop();
            Path record = node.directory.resolve("founding-restores");
            Files.delete(record);

            node.start();

            cluster.await("the record", () -> Files.exists(record));
        }
    }

    private static void restore(TestNode node) throws IOException {
        try (var log = SegmentLog.open(Files.createDirectories(node.directory).resolve("log"), node.logOptions)) {
            byte[] batch =
                    TestNode.batch(log.head(), RestoreMark.TERM, "before").bytes();
            log.append(List.of(new LogEntry(1, RestoreMark.TERM, LogEntry.Kind.BATCH, batch)));
            new RestoreMark(node.directory).finish(log);
        }
    }

    /** It is the first of two to be upgraded, and upgrading the second in the same way would leave neither able to lead. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aVoterOfTwoThatServesBesideALargerCommandLineSaysThatItCannotLead() throws IOException {
        try (var pair = TestCluster.sealed(directory, 2)) {
            TestNode upgraded = pair.others(pair.leader()).getFirst();
            upgraded.stop();
            TestCluster.asAnEarlierReleaseLeftIt(upgraded);
            AdoptionRequest.file(upgraded.directory);
            pair.newNode();
            upgraded.nameVoters(pair.nodes);

            upgraded.start();

            pair.awaitAllConfirmed();
            assertThat(upgraded.consensus().warnings())
                    .singleElement()
                    .asString()
                    .contains("cannot lead");
        }
    }

    /** The cluster has been restored onto three voters under the same name, and they are out of reach. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theCommandLineOfALargerClusterRefusesASmallOnesFolder(int voters) {
        try (var small = TestCluster.founded(directory, voters)) {
            TestNode node = small.nodes.getFirst();
            node.kill();
            while (small.nodes.size() < 3) small.newNode();
            node.nameVoters(small.nodes);

            assertThatThrownBy(node::start)
                    .isInstanceOf(StartupException.class)
                    .hasMessageContainingAll("is refused", "--voters names n1, n2, n3");
        }
    }
}
