package io.kestrel.lab.cli.torture;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The planted bugs that show only if a hand-over goes as the episode means it to. {@code EndedEpochTest} forces them in one node. */
@Isolated("an order must reach a stalled leader within a moment, which other tests' nodes would make a matter of luck")
@Tag("slow")
class PlantedRaces {
    static final String NAMES = "ENDED_EPOCH_.*";

    @Test
    void theRunCatchesAnEndedEpochThatDeclines(@TempDir Path folder) throws IOException, ClassNotFoundException {
        PlantedBugTest.assertIsCaught(Bug.ENDED_EPOCH_DECLINES, folder);
    }

    /** The stalled round has a batch of its own, whose loss voids its verdicts. See journal/intermittent-tests.md. */
    @Test
    @EnabledIfSystemProperty(
            named = "missed",
            matches = "true",
            disabledReason = "it is expected to fail: no episode reaches this bug. -Dmissed=true runs it")
    void theRunCatchesAnEndedEpochThatKnowsALostKey(@TempDir Path folder) throws IOException, ClassNotFoundException {
        PlantedBugTest.assertIsCaught(Bug.ENDED_EPOCH_KNOWS_A_LOST_KEY, folder);
    }
}
