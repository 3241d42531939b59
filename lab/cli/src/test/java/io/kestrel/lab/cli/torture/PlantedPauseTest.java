package io.kestrel.lab.cli.torture;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The one case of {@link PlantedBugTest} that needs the cores to itself. */
@Isolated("the run rightly excuses a pause for as long as other tests' nodes keep the voters from a core")
@Tag("slow")
class PlantedPauseTest {
    static final String NAME = "ELECTS_LATE";

    /** Enough for several elections, since about one in ten comes soon enough to break no promise. */
    private static final Duration LENGTH = Duration.ofSeconds(30);

    /** With fewer, the full rate has the run's own clients keep the voters from the cores, which excuses half of a pause. */
    private static final int CORES_FOR_THE_FULL_RATE = 8;

    @Test
    void theRunCatchesALateElection(@TempDir Path folder) throws IOException, ClassNotFoundException {
        int cores = Math.min(Runtime.getRuntime().availableProcessors(), CORES_FOR_THE_FULL_RATE);
        PlantedRound.assertIsCaught(
                Bug.valueOf(NAME), folder, PlantedRound.RATE * cores / CORES_FOR_THE_FULL_RATE, LENGTH);
    }
}
