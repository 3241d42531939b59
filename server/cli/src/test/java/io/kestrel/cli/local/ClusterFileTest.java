package io.kestrel.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.disks.PowerCut;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
    @Test
    void itSurvivesAPowerCutOnceWritten(@TempDir Path root) throws IOException {
        Path undo = root.resolve("undo");
        Path dir = root.resolve("data");
        var written = new ClusterFile("local-1", false, "n1=127.0.0.1:3", List.of());

        written.writeTo(new FaultyDisk(undo, new DiskHealth() {}, _ -> false).wrap(dir));
        PowerCut.apply(undo, PowerCut.Survivors.NONE, new SplittableRandom(1));

        assertThat(ClusterFile.readFrom(dir)).contains(written);
    }
}
