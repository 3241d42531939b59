package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.model.Ancestor;
import io.kestrel.model.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A voter of the previous release follows a history that this one has begun. */
class VouchDuringUpgradeTest extends RealProcessTest {
    /** The limit includes the first build of the previous release. */
    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void aVoterThatFollowedOnThePreviousReleaseShowsTheSameAncestorsOnceItIsUpgraded() throws IOException {
        PreviousRelease previous = PreviousRelease.findOrBuild();
        Path seals = SealDirectory.usual().path().resolve("test-" + dir.getFileName());
        closedAfterwards(() -> Folders.delete(seals));
        cluster = closedAfterwards(
                LocalCluster.prepare(options(3).customise(spec -> spec.plusArguments("--seal-dir", seals.toString()))));
        List<NodeSpec> ofThisBuild =
                cluster.nodes().stream().map(LocalNode::spec).toList();
        cluster.nodes().forEach(node -> node.reconfigure(previous::runs));
        cluster.nodes().forEach(VouchDuringUpgradeTest::launch);
        cluster.found();
        cluster.awaitReady();
        committed(client().append(sale("A1", "ada")));
        logOfEveryNode();
        LocalNode late = cluster.node("n3");
        late.stop();
        committed(client().append(sale("A2", "ada")));
        cluster.allBut(late).forEach(node -> moveTo(ofThisBuild, node));
        cluster.allBut(late).forEach(LocalNode::awaitReady);
        cluster.killAll();
        Folders.delete(seals);
        cluster.allBut(late).forEach(VouchDuringUpgradeTest::launch);
        kestrel("member", "vouch", "--all").succeeded();
        NodeStatus vouched = cluster.node("n1").awaitReady();
        assertThat(vouched.ancestors()).extracting(Ancestor::followers).containsExactly(Ancestor.Followers.EVERYONE);
        launch(late);
        late.await("the new history", status -> status.ready() && Objects.equals(status.history(), vouched.history()));

        moveTo(ofThisBuild, late);

        late.await("the same ancestors", status -> status.ancestors().equals(vouched.ancestors()));
    }

    private static void moveTo(List<NodeSpec> specs, LocalNode node) {
        node.stop();
        specs.stream().filter(spec -> spec.id().equals(node.id())).forEach(spec -> node.reconfigure(_ -> spec));
        launch(node);
    }

    private static void launch(LocalNode node) {
        node.start();
        await(node + " to listen", () -> !node.isAlive() || node.status().isPresent());
    }
}
