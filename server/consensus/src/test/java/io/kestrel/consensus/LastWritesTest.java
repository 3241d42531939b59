package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.write.SyncMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a voter's folder says of its last moments, with no seal and no checkpoint of them. */
@Tag("slow")
class LastWritesTest {
    @TempDir
    Path directory;

    @Test
    void itKnowsOfItsLastCommit() {
        try (var cluster = new TestCluster(directory, 3)) {
            cluster.tuning = options -> options.withCheckpointInterval(Duration.ofHours(1));
            cluster.startAndFound().commit("sold");
            cluster.assertAllHold("sold");
            TestNode node = cluster.leader();
            long sale = node.consensus().durableIndex();
            cluster.isolate(node);
            cluster.await("it to fall idle", () -> node.consensus().leader() == null);

            cutPower(node);

            SealTest.awaitStanding(cluster, node.start(), "unconfirmed");
            cluster.await("its log to be read", () -> node.consensus().details().containsKey("lastIndex"));
            assertThat(node.consensus().knownCommitIndex()).isGreaterThanOrEqualTo(sale);
        }
    }

    /** Only then does the log tell damage to its last entry from an unfinished write. */
    @Test
    void itsSyncedMarkCoversEveryEntryThatItHasAcknowledged() throws IOException {
        try (var cluster = TestCluster.founded(directory, 3)) {
            for (int sale = 0; sale < 20; sale++) {
                cluster.commit("sale " + sale);
                for (TestNode node : cluster.nodes) {
                    long acknowledged = node.log().lastIndex();
                    SyncMark.Reading mark = Objects.requireNonNull(SyncMark.read(syncedPartOf(node)));
                    assertThat(mark.index()).isGreaterThanOrEqualTo(acknowledged);
                }
            }
        }
    }

    private void cutPower(TestNode node) {
        Path copy = directory.resolve("copy");
        TestCluster.copy(node.directory, copy);
        node.wipe();
        TestCluster.copy(copy, node.directory);
        TestCluster.flipByte(node.directory.resolve("log/synced"), 0);
    }

    /** The first slot is never synced. */
    private Path syncedPartOf(TestNode node) throws IOException {
        Path mark = Files.write(directory.resolve("synced"), Files.readAllBytes(node.directory.resolve("log/synced")));
        TestCluster.flipByte(mark, 0);
        return directory;
    }
}
