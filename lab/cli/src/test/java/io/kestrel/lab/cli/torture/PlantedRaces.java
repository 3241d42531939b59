package io.kestrel.lab.cli.torture;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The planted bugs that a run brings out most of the time, but not always: a hand-over has to go as the episode means it to. So
 * the suite leaves them out, and {@code EndedEpochTest} forces them there. Run these with {@code -Dtest=PlantedRaces}.
 */
@Tag("slow")
@EnabledIfSystemProperty(named = "test", matches = ".*PlantedRaces.*")
class PlantedRaces {
    static final String NAMES = "ENDED_EPOCH_.*";

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = NAMES)
    void theRunCatches(Bug bug, @TempDir Path folder) throws IOException, ClassNotFoundException {
        PlantedBugTest.assertIsCaught(bug, folder);
    }
}
