package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.RunningNodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code up} in a folder that an earlier release's {@code up} has made. */
class UpAfterAnUpgradeTest extends RealProcessTest {
    @AfterEach
    void leaveNothingRunning() {
        if (cluster == null) return;
        ClusterFile.readFrom(cluster.dir())
                .ifPresent(
                        file -> new RunningNodes(cluster.dir(), file).list().forEach(ProcessHandle::destroyForcibly));
    }

    /** The limit includes the first build of the previous release. */
    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void afterARebootOneCommandAdoptsItThoughAVoterOfThreeWasRemoved() throws IOException {
        PreviousRelease previous = sellOnAnEarlierRelease();
        String first = cluster.node("n1").spec().grpc();
        String peer = cluster.node("n3").spec().peer();
        for (String change : List.of("replace n3 n4 " + peer, "add n4 " + peer, "remove n3", "vouch n2", "vouch --all"))
            assertThat(kestrel(("member " + change).split(" ", -1))
                            .endedWith(ExitCode.INVALID)
                            .err())
                    .contains("runs an earlier release");
        previous.kestrel("member", "remove", "n3", "--connect", first, "--timeout", "120");
        cluster.stopAll();
        cluster.killAllAndLoseSeals();
        String folder = cluster.dir().toString();

        CommandRun refused = CommandRun.of("up", "--detach", "--dir", folder).endedWith(ExitCode.FAILED);

        assertThat(CommandRun.of("up", "--nodes", "7", "--dir", folder).err()).contains("has 3 nodes");
        assertThat(refused.err()).contains("'kestrel member adopt " + folder + "'");
        CommandRun.of("member", "adopt", folder).succeeded();
        CommandRun.of("up", "--detach", "--dir", folder).succeeded();
        assertThat(CommandRun.of("read", "--dir", folder).succeeded().out()).contains("seat:A1");
    }

    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void itCannotBeAdoptedWhileThatReleaseRuns() throws IOException {
        sellOnAnEarlierRelease();

        CommandRun refused =
                CommandRun.of("member", "adopt", cluster.node("n1").dataDir().toString());

        assertThat(refused.endedWith(ExitCode.INVALID).err()).contains("An earlier release is running");
    }

    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void itIsResumedThoughOnlyTheLogsKnowOfARemoval() throws IOException {
        PreviousRelease previous = sellOnAnEarlierRelease();
        cluster.stopAll();
        Map<Path, byte[]> checkpoints = new HashMap<>();
        for (Path file : ArchiveFixture.filesIn(cluster.dir(), "/checkpoint-"))
            checkpoints.put(file, Files.readAllBytes(file));
        cluster.startAll();
        cluster.awaitReady();
        previous.kestrel(
                "member", "remove", "n3", "--connect", cluster.node("n1").spec().grpc(), "--timeout", "120");
        cluster.killAllAndLoseSeals();
        for (var checkpoint : checkpoints.entrySet()) Files.write(checkpoint.getKey(), checkpoint.getValue());
        String folder = cluster.dir().toString();
        CommandRun.of("member", "adopt", folder).succeeded();

        CommandRun.of("up", "--detach", "--dir", folder).succeeded();

        assertThat(CommandRun.of("read", "--dir", folder).succeeded().out()).contains("seat:A1");
    }

    private PreviousRelease sellOnAnEarlierRelease() throws IOException {
        PreviousRelease earlier = PreviousRelease.findOrBuild(PreviousRelease.WITHOUT_LIMITS);
        cluster = closedAfterwards(LocalCluster.prepare(options(3).customise(earlier::runs)));
        cluster.startAll();
        cluster.found();
        cluster.awaitReady();
        committed(at(cluster.leader()).settle(sale("A1", "ada")));
        return earlier;
    }
}
