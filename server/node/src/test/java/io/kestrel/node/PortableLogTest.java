package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.model.Event;
import io.kestrel.node.importing.ImportOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore or an import may have a far larger heap than the node, which must hold a segment's offsets on its own. */
@SuppressWarnings("NullAway.Init")
class PortableLogTest {
    private static final int EVENTS_PER_BATCH = 1000;
    private static final int EVENTS = 700_000;
    private static final int MOST_EVENTS_PER_SEGMENT = (1 << 18) + EVENTS_PER_BATCH;

    @TempDir
    Path folder;

    @Test
    void aRestoreWritesNoSegmentOfMoreEventsThanASmallNodeCanOpen() throws IOException {
        try (var restorer = BackupRestorer.begin(folder)) {
            batches().forEach(restorer::add);
            restorer.finish();
        }
        assertSegmentsAreSmall();
    }

    @Test
    void neitherDoesAnImport() throws IOException {
        List<LogEntry> entries = new ArrayList<>();
        for (Batch batch : batches())
            entries.add(new LogEntry(entries.size() + 1, 1, LogEntry.Kind.BATCH, batch.bytes()));
        try (var log = SegmentLog.open(
                folder.resolve("log"), ImportOptions.forThisProcess().log())) {
            log.append(entries);
        }
        assertSegmentsAreSmall();
    }

    private static List<Batch> batches() {
        List<Batch> batches = new ArrayList<>();
        for (ChainHead head = ChainHead.EMPTY;
                head.position() < EVENTS;
                head = batches.getLast().head()) {
            var append =
                    EncodedAppend.of("key-" + head.position(), Collections.nCopies(EVENTS_PER_BATCH, Event.of("A")));
            batches.add(Batch.seal(head, 1, 1, List.of(append)));
        }
        return batches;
    }

    private void assertSegmentsAreSmall() throws IOException {
        long next = EVENTS + 1;
        for (Segment segment :
                SegmentCatalog.list(folder.resolve("log"), ChainHead.EMPTY).reversed()) {
            assertThat(next - segment.firstPosition()).isBetween(1L, (long) MOST_EVENTS_PER_SEGMENT);
            next = segment.firstPosition();
        }
    }
}
