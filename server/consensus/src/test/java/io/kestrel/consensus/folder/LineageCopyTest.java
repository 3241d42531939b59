package io.kestrel.consensus.folder;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Without its lineage a node knows no cursors, and a sole voter has nobody to ask. */
class LineageCopyTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eitherFileMendsTheOther(boolean isFounder, @TempDir Path directory) throws IOException {
        UUID parent = UUID.randomUUID();
        var own = new Lineage(UUID.randomUUID(), parent, new LogPoint(1, 1), Set.of());
        try (var log = SegmentLog.open(directory.resolve("log"), LogOptions.tiny())) {
            DataFolder folder = DataFolder.inspect(directory);
            UUID first = isFounder ? own.history() : parent;
            folder.saveIdentity(new Identity("test", "n1", Identity.Stage.FOUNDER, first, Map.of(), false));
            log.append(List.of(new LogEntry(1, 1, LogEntry.Kind.NO_OP, new byte[0])));
            if (isFounder) folder.saveLineage(own);
            else folder.enter(own, true);

            for (boolean isDeleted : new boolean[] {true, false}) {
                for (String lost : List.of("lineage", "lineage-left")) {
                    if (isDeleted) Files.delete(directory.resolve(lost));
                    else Files.write(directory.resolve(lost), new byte[64]);

                    DataFolder restarted = DataFolder.inspect(directory);
                    restarted.recover(log);

                    assertThat(restarted.lineage()).as("without %s", lost).isEqualTo(own);
                }
            }
        }
    }
}
