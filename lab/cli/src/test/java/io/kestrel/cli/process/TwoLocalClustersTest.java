package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** {@code --dir} reaches the cluster in that folder, or none. */
class TwoLocalClustersTest extends RealProcessTest {
    @Test
    void aStrangerOnTheSamePortsIsNeverAsked() {
        start(3);
        kestrel("append", "SeatSold", "--tag", "seat:A1").succeeded();
        LocalNode first = cluster.node("n1");
        first.kill();
        LocalCluster stranger = closedAfterwards(LocalCluster.start(ClusterOptions.in(dir.resolve("stranger"))
                .nodes(1)
                .light()
                .customise(spec -> listeningAt(first.spec().grpc(), spec))));
        cluster.leader();

        kestrel("append", "SeatSold", "--unless", "tag=seat:A1", "--timeout", "120")
                .endedWith(ExitCode.CONFLICT);
        assertThat(kestrel("status").out()).containsPattern("n1 .* unreachable");
        kestrel("backup", dir.resolve("backup").toString(), "--timeout", "120").succeeded();

        cluster.killAll();
        assertThat(kestrel("append", "SeatSold").endedWith(ExitCode.UNAVAILABLE).err())
                .contains("is not running");
        kestrel("backup", dir.resolve("backup").toString()).endedWith(ExitCode.UNAVAILABLE);
        kestrel("status").endedWith(ExitCode.UNAVAILABLE);
        assertThat(stranger.leader().awaitReady().head().value()).isZero();
    }

    @Test
    void aCopyOfTheFolderNeitherReachesNorStopsTheOriginal() throws IOException {
        start(1);
        Path copy = Files.createDirectory(dir.resolve("copy"));
        Files.copy(cluster.dir().resolve(ClusterFile.NAME), copy.resolve(ClusterFile.NAME));
        Path link = Files.createSymbolicLink(dir.resolve("link"), cluster.dir());

        CommandRun.of("append", "SeatSold", "--dir", copy.toString()).endedWith(ExitCode.UNAVAILABLE);
        assertThat(CommandRun.of("down", "--dir", copy.toString()).succeeded().out())
                .contains("No node was running");

        CommandRun.of("append", "SeatSold", "--dir", link.toString()).succeeded();
        assertThat(logOfEveryNode()).hasSize(1);
    }

    private static NodeSpec listeningAt(String grpc, NodeSpec spec) {
        return new NodeSpec(
                spec.id(),
                spec.dataDir(),
                grpc,
                spec.http(),
                spec.peer(),
                spec.advertisedPeer(),
                spec.prefix(),
                spec.jvmFlags(),
                spec.mainClass(),
                spec.arguments());
    }
}
