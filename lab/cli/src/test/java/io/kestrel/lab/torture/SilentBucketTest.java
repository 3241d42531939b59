package io.kestrel.lab.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.bucket.FaultyBucket.Trouble;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.cli.torture.TorturedNode;
import io.kestrel.lab.torture.BucketFaults.Turn;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The fault run must not hold voters to a limit while its own bucket forbids them to elect. */
@Tag("slow")
class SilentBucketTest {
    private static final Turn SILENT = new Turn(Trouble.STALLS, 100, Duration.ofSeconds(14));

    @Test
    void stallsThatWouldNeverEndAreCutShortForVotersThatHaveLostTheirSeals(@TempDir Path folder) throws IOException {
        var round = new TortureOptions(
                folder, Duration.ZERO, 1, 3, 0, false, 0, Set.of(), TorturedNode.class.getName(), List.of(), false);
        try (var history = new HistoryWriter(folder.resolve("history"));
                var bucket = new BucketFaults(round, Stream.generate(() -> SILENT));
                var rig = new Rig(round, history, bucket)) {
            Strike reboot = new MachineFaults(history, new Dice(1)).reboot(rig.machines());
            assertThat(Patience.within(Duration.ofMinutes(1), bucket::isTroubled))
                    .isTrue();
            reboot.heal().run();

            boolean elected =
                    rig.recoversWithin(Duration.ofMinutes(2), () -> rig.leader().isPresent());

            assertThat(elected).as(rig::describe).isTrue();
        }
    }
}
