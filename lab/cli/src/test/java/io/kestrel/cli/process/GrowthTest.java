package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.model.AppendResult;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A cluster that was once a sole voter, whose disk from those days comes back while the others are out of reach. */
class GrowthTest extends RealProcessTest {
    @Test
    void aSoleVoterGrowsOnlyByARestoreAndTheNewCommandLineRefusesItsFolder() throws IOException {
        start(1);
        Buyers buyers = startBuyers();
        LocalNode spare = cluster.addNode();
        spare.await("listening", _ -> true);
        assertThat(kestrel("member", "add", spare.id(), spare.spec().peer())
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("restore");
        cluster.discard(spare);
        buyers.awaitMoreSales();
        List<StoredEvent> log = audit(buyers);
        String backup = dir.resolve("backup").toString();
        kestrel("backup", backup).succeeded();
        cluster.stopAll();
        Path oldFolder = cluster.node("n1").dataDir();

        Path grown = dir.resolve("grown");
        CommandRun.of(
                        "restore",
                        backup,
                        "--parent-dead",
                        "--keep-rules",
                        "--dir",
                        grown.toString(),
                        "--nodes",
                        "3",
                        "--base-port",
                        "0")
                .succeeded();
        // Another name would refuse the old folder by itself.
        Path file = grown.resolve("cluster.json");
        Files.writeString(file, Files.readString(file).replaceAll("local-[0-9a-f]{8}", cluster.name()));
        start(ClusterOptions.in(grown).light());

        assertThat(logOfEveryNode()).isEqualTo(log);
        committed(client().append(sale("grown", "ada")));
        cluster.killAllAndLoseSeals();
        LocalNode founder = cluster.node("n1");
        Folders.copy(oldFolder, founder.dataDir());
        founder.start();
        assertThat(founder.awaitExit()).isNotZero();
        assertThat(founder.output()).contains("is refused, and nothing was changed");
    }

    /** The limit includes the first build of that release. */
    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void ifAnEarlierReleaseHasGrownItThatDiskSellsNothingAndThenCatchesUp() throws IOException {
        PreviousRelease previous = PreviousRelease.findOrBuild(PreviousRelease.WITHOUT_LIMITS);
        Map<String, NodeSpec> ofThisBuild = new HashMap<>();
        cluster = closedAfterwards(LocalCluster.prepare(options(1).customise(spec -> {
            ofThisBuild.put(spec.id(), spec);
            return previous.runs(spec);
        })));
        LocalNode founder = cluster.node("n1");
        founder.start();
        founder.await("listening", _ -> true);
        cluster.found();
        cluster.awaitReady();
        founder.stop();
        Path snapshot = dir.resolve("snapshot");
        Folders.copy(founder.dataDir(), snapshot);
        founder.start();
        founder.awaitReady();
        for (LocalNode node : List.of(cluster.addNode(), cluster.addNode())) {
            node.await("listening", _ -> true);
            previous.kestrel(
                    "member",
                    "add",
                    node.id(),
                    node.spec().peer(),
                    "--connect",
                    founder.spec().grpc());
        }
        cluster.stopAll();
        for (LocalNode node : cluster.nodes()) {
            node.reconfigure(_ -> Objects.requireNonNull(ofThisBuild.get(node.id())));
            CommandRun.of("member", "adopt", node.dataDir().toString()).succeeded();
        }
        cluster.startAll();
        cluster.awaitReady();
        Buyers buyers = startBuyers();
        int sales = audit(buyers).size();
        committed(client().append(sale("once", "ada")));

        founder.kill();
        founder.loseSeal();
        Folders.copy(snapshot, founder.dataDir());
        cluster.allBut(founder).forEach(LocalNode::pause);
        founder.start();

        founder.await(
                "it to say why",
                status -> String.valueOf(status.waitingFor()).matches(".*(member adopt|does not grow in place).*"));
        assertThat(at(founder).tryOnce(sale("once", "bo"))).matches(answer -> !Direct.isFinal(answer));
        cluster.allBut(founder).forEach(LocalNode::resume);
        assertThat(at(founder).settle(sale("once", "bo"))).isInstanceOf(AppendResult.Conflict.class);
        assertThat(logOfEveryNode()).hasSize(sales + 1);
    }
}
