package io.kestrel.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.EventIndex;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.NodeEnvironment;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadinessTest {
    @TempDir
    Path folder;

    private long entriesBehind = 5_000;

    @Test
    void aConfirmedNodeServesOnlyOnceItHasBeenNearTheHead() {
        try (var log = SegmentLog.open(folder.resolve("log"), LogOptions.tiny());
                var index = EventIndex.open(folder.resolve("index"), IndexOptions.SMALL, () -> 0);
                var deadlines = new Deadlines(NodeEnvironment.SYSTEM, _ -> {})) {
            var applied = new AppliedLog(log, ChainHead.EMPTY, () -> 0, 1 << 20);
            var indexed = new IndexedLog(deadlines, Runnable::run);
            var readiness = new Readiness(() -> true, () -> true, () -> null, () -> entriesBehind, applied, indexed);
            indexed.publish(index.view());
            assertThat(readiness.isReady()).as("with its log far behind").isFalse();

            var many = EncodedAppend.of("key", Collections.nCopies(20_000, Event.of("Viewed")));
            Batch batch = Batch.seal(ChainHead.EMPTY, 1, 0, List.of(many));
            applied.apply(1, batch);
            entriesBehind = 0;
            assertThat(readiness.isReady()).as("with its index far behind").isFalse();

            index.add(batch);
            indexed.publish(index.view());
            assertThat(readiness.isReady()).isTrue();

            entriesBehind = 5_000;
            assertThat(readiness.isReady()).as("when it falls behind again").isTrue();
        }
    }
}
