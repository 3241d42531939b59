package io.kestrel.node.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class StagingTest {
    @Test
    void segmentsArriveBesideTheLog(@TempDir Path data) throws IOException {
        assertThat(FileCatchUp.stagingFor(Files.createDirectory(data.resolve("log"))))
                .isEqualTo(data.resolve("log.incoming"));
    }

    /** Nothing is written, so any mount point will do. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void orWithinItIfItIsAMountOfItsOwn() {
        assertThat(FileCatchUp.stagingFor(Path.of("/proc"))).isEqualTo(Path.of("/proc/incoming"));
    }
}
