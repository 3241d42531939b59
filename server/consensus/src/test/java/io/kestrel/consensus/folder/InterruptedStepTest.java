package io.kestrel.consensus.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter crashes between the files of its step into a sibling history. */
class InterruptedStepTest {
    @ParameterizedTest
    @ValueSource(strings = {"lineage", "log/owner", "identity"})
    void itStillKnowsWhereItsOwnHistoryBeganAndTakesTheStepAgain(String unwritten, @TempDir Path directory)
            throws IOException {
        UUID parent = UUID.randomUUID();
        var own = new Lineage(UUID.randomUUID(), parent, new LogPoint(1, 1), Set.of());
        var step = new HistoryChange(new Lineage(UUID.randomUUID(), parent, new LogPoint(1, 1), Set.of()), false);
        try (var log = SegmentLog.open(directory.resolve("log"), LogOptions.tiny())) {
            DataFolder folder = DataFolder.inspect(directory);
            folder.saveIdentity(new Identity("test", "n1", Identity.Stage.FOUNDER, parent, Map.of(), false));
            log.append(List.of(new LogEntry(1, 1, LogEntry.Kind.NO_OP, new byte[0])));
            folder.enter(own, true);

            Path obstacle = Files.createDirectory(directory.resolve(unwritten + ".new"));
            assertThatThrownBy(() -> step.applyTo(DataFolder.inspect(directory), log))
                    .isInstanceOf(UncheckedIOException.class);
            Files.delete(obstacle);

            assertThat(DataFolder.inspect(directory).lineage()).isEqualTo(own);
            assertThat(step.applyTo(DataFolder.inspect(directory), log)).isTrue();
            assertThat(DataFolder.inspect(directory).lineage()).isEqualTo(step.lineage());
        }
    }
}
