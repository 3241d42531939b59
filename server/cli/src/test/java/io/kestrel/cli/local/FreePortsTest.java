package io.kestrel.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreePortsTest {
    @Test
    void nobodyElseCanClaimAnyOfSeveralConsecutivePorts() {
        int first = FreePorts.claimConsecutive(16);

        for (int port = first; port < first + 16; port++) {
            assertThat(FreePorts.tryClaim(port))
                    .as("a second claim of %d", port)
                    .isFalse();
            FreePorts.release(port);
        }
    }

    @Test
    void aFoldersPortStaysClaimedUntilTheFolderIsGone(@TempDir Path dir) throws IOException {
        Path folder = Files.createDirectory(dir.resolve("cluster"));
        int port = FreePorts.claim();
        FreePorts.releaseOnceGone(port, folder);

        FreePorts.release(FreePorts.claim());
        assertThat(FreePorts.tryClaim(port)).as("a second claim").isFalse();

        Files.delete(folder);
        FreePorts.release(FreePorts.claim());
        assertThat(FreePorts.isClaimedHere(port)).isFalse();
    }

    @Test
    void portsLieBelowThoseThatThisMachineGivesToOutgoingConnections(@TempDir Path dir) throws IOException {
        Path range = dir.resolve("range");

        assertThat(FreePorts.endBelow(range)).isEqualTo(32_768);
        assertThat(FreePorts.endBelow(Files.writeString(range, "16384\t32767\n")))
                .isEqualTo(16_384);
        assertThat(FreePorts.endBelow(Files.writeString(range, "49152\t65535\n")))
                .isEqualTo(32_768);
    }
}
