package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.NewerFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** This release beside an imagined next one. */
class VersionsTest {
    private static final int OLD = EntryFormat.NEWEST;
    private static final int NEW = OLD + 1;
    private static final int PROTOCOL = Versions.CURRENT.newestProtocol();
    private static final Versions NEXT = new Versions("next", PROTOCOL, PROTOCOL + 1, NEW);

    @TempDir
    Path directory;

    @Test
    void theFormatRisesOnlyWhenEveryVoterReadsIt() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode last = cluster.nodes.getLast();
            cluster.others(last).forEach(node -> upgrade(cluster, node));
            cluster.commit("mixed");
            last.kill();
            cluster.commit("one is away");
            Eventually.throughout(
                    TestCluster.A_WHILE,
                    () -> assertThat(formats(cluster.running())).containsOnly(OLD));

            upgrade(cluster, last);

            cluster.await("the new format", () -> formats(cluster.nodes).equals(List.of(NEW, NEW, NEW)));
            cluster.assertAllHold("mixed", "one is away");
        }
    }

    @Test
    void aNewClusterHasTheNewestFormatAtOnceAndADeadVoterDoesNotTakeItBack() {
        try (var cluster = new TestCluster(directory, 3)) {
            cluster.nodes.forEach(node -> node.versions = NEXT);
            cluster.startAndFound();
            assertThat(formats(cluster.nodes)).containsOnly(NEW);

            TestNode dead = cluster.leader();
            TestNode wiped = cluster.others(dead).getFirst();
            wiped.wipe();
            wiped.start();
            cluster.awaitAllConfirmed();
            dead.kill();
            cluster.commit("after");

            assertThat(formats(cluster.running())).containsOnly(NEW);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesTheLossOfItsFile(boolean isDeleted) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode node = stopAllAfterACheckpoint(cluster);
            if (isDeleted) TestCluster.delete(node.directory.resolve("format"));
            else TestCluster.flipByte(node.directory.resolve("format"), 11);

            assertThat(node.start().consensus().writableFormat()).isEqualTo(OLD);
        }
    }

    /** The previous release keeps no copy of that file. */
    @Test
    void withoutACopyTheLogShowsThatItsEntriesAreChained() throws IOException {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode node = stopAllAfterACheckpoint(cluster);
            Files.deleteIfExists(node.directory.resolve("format-copy"));
            TestCluster.flipByte(node.directory.resolve("format"), 11);

            assertThat(node.start().consensus().writableFormat()).isGreaterThanOrEqualTo(EntryFormat.CHAINED_ENTRIES);
        }
    }

    private static TestNode stopAllAfterACheckpoint(TestCluster cluster) {
        cluster.commit("a");
        cluster.assertAllHold("a");
        TestNode node = cluster.nodes.getFirst();
        cluster.await(
                "a checkpoint",
                () -> DataFolder.inspect(node.directory, "test", node.id)
                                .lastCheckpoint()
                                .index()
                        == node.log().lastIndex());
        cluster.nodes.forEach(TestNode::kill);
        return node;
    }

    @Test
    void aNodeTooOldForItsDiskOrItsClusterSaysSoAndChangesNothing() {
        try (var cluster = new TestCluster(directory, 3)) {
            cluster.nodes.forEach(node -> node.versions = NEXT);
            cluster.startAndFound().commit("one");
            TestNode old = cluster.others(cluster.leader()).getFirst();
            old.stop();
            old.versions = Versions.CURRENT;

            assertThatThrownBy(old::start).isInstanceOf(NewerFormatException.class);

            old.wipe();
            old.start();
            cluster.await("its complaint", () -> old.waitingFor().contains("too old"));
            cluster.commit("two");
            assertThat(old.waitingFor()).contains("entry format " + OLD, "release next");
            assertThat(old.consensus().history()).isNull();
            assertThat(old.log().lastIndex()).isZero();
        }
    }

    @Test
    void releasesWithNoProtocolInCommonDoNotTalk() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode old = cluster.nodes.getLast();
            cluster.others(old).forEach(node -> upgrade(cluster, node));
            old.kill();
            old.versions = new Versions("ancient", PROTOCOL - 1, PROTOCOL - 1, OLD);
            old.start();

            cluster.await("its complaint", () -> old.waitingFor().contains("too old"));
            cluster.commit("one");
            assertThat(old.consensus().confirmed()).isFalse();
        }
    }

    /** It vouches within a history, and keeps to no limits on a change of voters. */
    @Test
    void aNodeOfProtocolThreeIsRefused() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode old = cluster.nodes.getLast();
            old.kill();
            old.versions = new Versions("2f8ca06c", 2, 3, EntryFormat.NEWEST);
            old.start();

            cluster.await("its complaint", () -> old.waitingFor().contains("speaks protocol 3 at most"));
            cluster.commit("one");
            assertThat(old.consensus().confirmed()).isFalse();
        }
    }

    @Test
    void aClusterIsFoundedWithOneRelease() {
        try (var cluster = new TestCluster(directory, 3)) {
            cluster.nodes.getLast().versions = NEXT;

            assertThatThrownBy(cluster::startAndFound).hasMessageContaining("one release on every voter");
        }
    }

    private static void upgrade(TestCluster cluster, TestNode node) {
        node.stop();
        node.versions = NEXT;
        node.start();
        cluster.awaitAllConfirmed();
    }

    private static List<Integer> formats(List<TestNode> nodes) {
        return nodes.stream().map(node -> node.consensus().writableFormat()).toList();
    }
}
