package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.folder.Vote;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.UnsealedStart;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopiedLogTest {
    @Test
    void theCheckpointKnowsWhatEverySkippedEntrySaidAndBlessesNothing(@TempDir Path dir) {
        Voters last = Voters.of(List.of("n1", "n2", "n4"));
        List<LogEntry> entries = List.of(
                configuration(1, Voters.of(List.of("n1", "n2", "n3"))),
                barrier(2, "n2", Map.of()),
                barrier(3, "n1", Map.of("n4", "host:4")),
                configuration(4, last),
                barrier(5, "n1", Map.of()));
        var vote = new Vote(1, "n2", new LogPoint(9, 1));
        DataFolder before = DataFolder.inspect(dir, "c", "n1");
        before.saveIdentity(new Identity("c", "n1", Identity.Stage.JOINED, UUID.randomUUID(), Map.of(), true));
        before.saveVote(vote);

        try (SegmentLog log = SegmentLog.open(dir.resolve("log"), LogOptions.tiny())) {
            log.append(entries);
            new CopiedLog(2, log.fingerprintAt(5), entries.subList(2, 5))
                    .checkpoint(DataFolder.inspect(dir, "c", "n1"), log);
        }

        DataFolder after = DataFolder.inspect(dir, "c", "n1");
        assertThat(after.lastCheckpoint())
                .isEqualTo(new Checkpoint(
                        5,
                        1,
                        last,
                        Map.of("n4", "host:4"),
                        Map.of(
                                "n1",
                                new UnsealedStart(new LogPoint(5, 1), Set.of(5L), Map.of(5L, new LogPoint(3, 1))),
                                "n2",
                                new UnsealedStart(new LogPoint(2, 1), Set.of(2L)))));
        assertThat(Objects.requireNonNull(after.identity()).lostData()).isTrue();
        assertThat(after.bootVote()).isEqualTo(vote);
    }

    private static LogEntry configuration(long index, Voters voters) {
        return new LogEntry(
                index,
                1,
                LogEntry.Kind.CONFIGURATION,
                voters.writeTo(new Encoder()).toBytes());
    }

    private static LogEntry barrier(long index, String unsealed, Map<String, String> addresses) {
        return new LogEntry(
                index, 1, LogEntry.Kind.BARRIER, new Barrier(Set.of(index), List.of(unsealed), addresses, 0).toBytes());
    }
}
