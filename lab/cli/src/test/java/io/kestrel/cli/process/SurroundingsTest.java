package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hardened hosts and containers. Each node mounts its temporary folder in a namespace of its own. */
class SurroundingsTest extends RealProcessTest {
    @ParameterizedTest
    @ValueSource(strings = {"noexec", "ro", "size=1m"})
    void aNodeServesThoughItsTemporaryFolderCannotHoldLibraries(String mountOption) throws IOException {
        start(withTemporaryFolder(mountOption, dir.resolve("cache")));

        committed(client().append(sale("A1", "ada")));
    }

    @Test
    void withNowhereToUnpackThemItSaysSoAndLeavesTheDiskAlone() throws IOException {
        cluster = closedAfterwards(LocalCluster.prepare(withTemporaryFolder("noexec", dir.resolve("tmp/cache"))));
        LocalNode node = cluster.node("n1");

        node.start();

        assertThat(node.awaitExit()).isEqualTo(ExitCode.FAILED);
        assertThat(node.output())
                .contains("is mounted noexec", "-Djava.io.tmpdir")
                .doesNotContain("\tat ");
        assertThat(node.dataDir().resolve("log")).doesNotExist();
    }

    @Test
    void theImagesUserIsANumberAsRunAsNonRootDemands() {
        assertThat(Guide.read(Guide.ROOT.resolve("deploy/Dockerfile"))).containsPattern("(?m)^USER [1-9]\\d*:\\d+$");
    }

    private ClusterOptions withTemporaryFolder(String mountOption, Path cache) throws IOException {
        Process trial = new ProcessBuilder("sh", "-c", "unshare --map-root-user --mount true").start();
        assumeTrue(trial.onExit().join().exitValue() == 0, "this machine allows no mount namespace");
        Path tmp = Files.createDirectory(dir.resolve("tmp"));
        String mount = "mount -t tmpfs -o " + mountOption + " none \"$0\" && exec \"$@\"";
        return options(1)
                .customise(spec -> spec.plusJvmFlags("-Djava.io.tmpdir=" + tmp)
                        .withPrefix(
                                "unshare",
                                "--map-root-user",
                                "--mount",
                                "sh",
                                "-c",
                                mount,
                                tmp.toString(),
                                "env",
                                "CACHE_DIRECTORY=" + cache));
    }
}
