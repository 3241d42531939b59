package io.kestrel.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortsOfAFolderTest {
    @Test
    void theyStayClaimedFromARestoreUntilTheClusterStarts(@TempDir Path folder) {
        int port;
        try (var restored = LocalCluster.prepare(ClusterOptions.in(folder).nodes(1))) {
            restored.save();
            port = NodeSpec.port(restored.node("n1").spec().http());
        }
        assertThat(FreePorts.tryClaim(port)).as("free after the restore").isFalse();

        FreePorts.release(port);
        LocalCluster.prepare(ClusterOptions.in(folder)).close();

        assertThat(FreePorts.tryClaim(port)).as("free once it is resumed").isFalse();
    }
}
