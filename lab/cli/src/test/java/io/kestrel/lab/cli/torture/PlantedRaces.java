package io.kestrel.lab.cli.torture;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The planted bugs that show only if a hand-over goes as the episode means it to. {@code EndedEpochTest} forces them in one node. */
@Isolated("an order must reach a stalled leader within a moment, which other tests' nodes would make a matter of luck")
@Tag("slow")
class PlantedRaces {
    static final String NAMES = "ENDED_EPOCH_.*";

    @Test
    void theRunCatchesAnEndedEpochThatDeclines(@TempDir Path folder) throws IOException, ClassNotFoundException {
        PlantedRound.assertIsCaught(Bug.ENDED_EPOCH_DECLINES, folder);
    }

    @Test
    void theRunCatchesAnEndedEpochThatKnowsALostKey(@TempDir Path folder) throws IOException, ClassNotFoundException {
        PlantedRound.assertIsCaught(Bug.ENDED_EPOCH_KNOWS_A_LOST_KEY, folder);
    }
}
