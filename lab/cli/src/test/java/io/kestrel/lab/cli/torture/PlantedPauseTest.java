package io.kestrel.lab.cli.torture;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The one case of {@link PlantedBugTest} that needs the cores to itself. */
@Isolated("the run rightly excuses a pause for as long as other tests' nodes keep the voters from a core")
@Tag("slow")
class PlantedPauseTest {
    static final String NAME = "ELECTS_LATE";

    @Test
    void theCheckerCatchesALateElection(@TempDir Path folder) throws IOException, ClassNotFoundException {
        PlantedBugTest.assertIsCaught(Bug.valueOf(NAME), folder);
    }
}
