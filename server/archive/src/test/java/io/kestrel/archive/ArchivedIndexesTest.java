package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.compress.ByteSource;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchivedIndexesTest {
    private final MemoryStore store = new MemoryStore();
    private final ArchivedIndexes indexes = Archive.of(new UUID(1, 1), Archive.Kind.CLUSTER, store, Duration.ZERO)
            .indexes();

    ArchivedIndexesTest() throws IOException {}

    @Test
    void aYearOfHourlyCheckpointsLeavesFewAndNoneIsFarFromAnyPosition() {
        List<ArchivedIndex> kept = new ArrayList<>();
        int hours = 365 * 24;
        for (int hour = 1; hour <= hours; hour++) {
            kept.add(checkpoint(hour, "n1"));
            kept = ArchivedIndexes.worthKeeping(kept);
            assertThat(kept).hasSizeLessThan(28);
        }
        for (long wanted = 1; wanted <= hours; wanted++) {
            long from = 0;
            for (ArchivedIndex checkpoint : kept) {
                if (checkpoint.end().position() <= wanted)
                    from = checkpoint.end().position();
            }
            assertThat(wanted - from).isLessThanOrEqualTo(hours - wanted);
        }
    }

    @Test
    void filesGoWithTheirLastCheckpointButNotWhileAnotherVoterMayBeUploading() throws IOException {
        publish(1, "n2", "shared.sst", "old.sst");
        publish(2, "n2", "shared.sst");
        put("n2", "uploading.sst");
        put("n1", "abandoned.sst");
        publish(100, "n1", "new.sst");
        publish(101, "n1", "new.sst");

        indexes.thinOut("n1");

        assertThat(indexes.list()).extracting(index -> index.end().position()).containsExactly(2L, 100L, 101L);
        assertThat(indexes.storedFrom("n2")).containsExactlyInAnyOrder(file("shared.sst"), file("uploading.sst"));
        assertThat(indexes.storedFrom("n1")).containsExactly(file("new.sst"));
        indexes.checkNewest();

        store.objects.remove(store.keysWith("new.sst").getFirst());
        assertThatThrownBy(indexes::checkNewest).hasMessageContaining("new.sst");
    }

    @Test
    void aFileThatAnotherVotersUploadCountsOnOutlivesItsCheckpoint() throws IOException {
        publish(1, "n2", "shared.sst");
        publish(2, "n1", "new.sst");
        publish(100, "n1", "new.sst");
        publish(101, "n1", "new.sst");

        // Meanwhile n2 has found that it need not upload its file again.
        indexes.thinOut("n1");
        assertThat(indexes.list()).extracting(ArchivedIndex::node).doesNotContain("n2");
        indexes.publish(checkpoint(102, "n2"), List.of(file("shared.sst")));

        indexes.checkNewest();
    }

    private void publish(long position, String node, String... names) throws IOException {
        for (String name : names) put(node, name);
        indexes.publish(
                checkpoint(position, node),
                Stream.of(names).map(ArchivedIndexesTest::file).toList());
    }

    private void put(String node, String name) throws IOException {
        indexes.put(node, file(name), ByteSource.of(new byte[10]));
    }

    private static ArchivedIndex.File file(String name) {
        return new ArchivedIndex.File(name, 10, -7);
    }

    private static ArchivedIndex checkpoint(long position, String node) {
        return new ArchivedIndex(new ChainHead(position, ChainHash.ZERO, 0), position, node);
    }
}
