package io.kestrel.lab.cli.torture;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Few of the load's calls show these cases of {@link PlantedBugTest}, and on busy cores a round may draw none. */
@Isolated("a single call may be all that shows the bug, and it must not time out behind other tests' nodes")
@Tag("slow")
class PlantedRareBugsTest {
    @ParameterizedTest
    @EnumSource(names = {"RULE_APPLIES_LATE", "STALE_FRESH_READS", "ANSWERS_HTTP_LATE"})
    void withNoRandomLoadTheRunCatches(Bug bug, @TempDir Path folder) throws IOException, ClassNotFoundException {
        PlantedBugTest.assertIsCaught(bug, folder, 0, PlantedBugTest.LENGTH);
    }
}
