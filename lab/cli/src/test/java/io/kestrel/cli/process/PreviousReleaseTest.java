package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real processes of the previous release and of this build, side by side and under load. */
class PreviousReleaseTest extends ArchiveFixture {
    private final Map<String, NodeSpec> ofThisBuild = new HashMap<>();

    /** The limit includes the first build of the previous release. */
    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void aClusterMovesToThisBuildOneNodeAtATimeAndBackAndItsCopiesRestore() throws IOException {
        PreviousRelease previous = PreviousRelease.findOrBuild();
        String archive = archiveFolder().toString();
        String backup = dir.resolve("backup").toString();
        Path seals = SealDirectory.usual().path().resolve("test-" + dir.getFileName());
        ClusterOptions options = archivingTo(archive, options(3).replicas(1)).customise(spec -> {
            NodeSpec held = spec.plusArguments("--max-entry-format", String.valueOf(PreviousRelease.NEWEST_FORMAT))
                    .plusArguments("--seal-dir", seals.toString());
            ofThisBuild.put(spec.id(), held);
            return previous.runs(held);
        });
        cluster = closedAfterwards(LocalCluster.prepare(options));
        cluster.nodes().forEach(PreviousReleaseTest::launch);
        cluster.found();
        cluster.awaitReady();
        Buyers buyers = startBuyers();
        previous.kestrel("backup", backup, "--connect", cluster.leader().spec().grpc());

        for (String id : List.of("r4", "n1", "n2")) restart(id, UnaryOperator.identity(), buyers);
        // Each release leads the other, and refills it.
        refill("n3", "n1", buyers);
        assertThat(protocolBetween("n1", "n3")).isEqualTo(PreviousRelease.NEWEST_PROTOCOL);
        assertThat(protocolBetween("n1", "n2"))
                .isEqualTo(Versions.CURRENT.newestProtocol())
                .isGreaterThan(PreviousRelease.NEWEST_PROTOCOL);
        refill("n2", "n3", buyers);
        restart("n3", UnaryOperator.identity(), buyers);

        for (String id : List.of("n1", "n2", "n3", "r4")) restart(id, previous::runs, buyers);
        List<StoredEvent> log = audit(buyers);
        awaitArchived();
        cluster.killAll();
        Folders.delete(seals);

        assertThat(logRestoredFrom(archive, "from-archive")).isEqualTo(log);
        List<StoredEvent> backedUp = logRestoredFrom(backup, "from-backup");
        assertThat(backedUp).isNotEmpty().isEqualTo(log.subList(0, backedUp.size()));
    }

    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void onceEveryVoterHasMovedItsLogIsChainedAndAnchoredWhileItSells() throws IOException {
        PreviousRelease previous = PreviousRelease.findOrBuild();
        String archive = archiveFolder().toString();
        Path seals = SealDirectory.usual().path().resolve("test-" + dir.getFileName());
        closedAfterwards(() -> Folders.delete(seals));
        cluster = closedAfterwards(LocalCluster.prepare(archivingTo(
                        archive, options(3).replicas(1))
                .customise(spec -> {
                    ofThisBuild.put(spec.id(), spec.plusArguments("--seal-dir", seals.toString()));
                    return previous.runs(Objects.requireNonNull(ofThisBuild.get(spec.id())));
                })));
        cluster.nodes().forEach(PreviousReleaseTest::launch);
        cluster.found();
        cluster.awaitReady();
        Buyers buyers = startBuyers();

        for (String id : List.of("r4", "n1", "n2", "n3")) restart(id, UnaryOperator.identity(), buyers);
        refill("n2", "n1", buyers);

        for (LocalNode node : cluster.nodes())
            node.await("anchored", status -> status.details().toString().contains("anchored=true"));
        List<StoredEvent> log = audit(buyers);
        kestrel("verify").succeeded();
        awaitArchived();
        cluster.killAll();
        assertThat(logRestoredFrom(archive, "from-archive")).isEqualTo(log);
    }

    private void restart(String id, UnaryOperator<NodeSpec> release, Buyers buyers) {
        LocalNode node = cluster.node(id);
        node.stop();
        buyers.awaitMoreSales();
        node.reconfigure(_ -> release.apply(Objects.requireNonNull(ofThisBuild.get(id))));
        launch(node);
        cluster.awaitReady();
        buyers.awaitMoreSales();
    }

    private void refill(String id, String leader, Buyers buyers) {
        await(leader + " to lead", () -> {
            kestrel("member", "transfer-leader", leader);
            return cluster.leader().id().equals(leader);
        });
        LocalNode node = cluster.node(id);
        node.kill();
        node.wipe();
        buyers.awaitMoreSales();
        launch(node);
        cluster.awaitReady();
        buyers.awaitMoreSales();
    }

    private static void launch(LocalNode node) {
        node.start();
        await(node + " to listen", () -> !node.isAlive() || node.status().isPresent());
    }

    private int protocolBetween(String id, String other) {
        Map<?, ?> voters = (Map<?, ?>)
                Objects.requireNonNull(cluster.node(id).awaitReady().details().get("voterVersions"));
        Map<?, ?> versions = (Map<?, ?>) Objects.requireNonNull(voters.get(other));
        return ((Number) Objects.requireNonNull(versions.get("protocol"))).intValue();
    }

    private List<StoredEvent> logRestoredFrom(String place, String folder) {
        restore(place, folder, "--nodes", "1");
        start(ClusterOptions.in(dir.resolve(folder)).light());
        List<StoredEvent> log = logOfEveryNode();
        cluster.killAll();
        return log;
    }
}
