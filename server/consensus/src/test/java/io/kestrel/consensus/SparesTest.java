package io.kestrel.consensus;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A spare runs on an empty folder, and has not been added yet. */
@Tag("slow")
class SparesTest {
    @Test
    void twoSparesThatEveryCommandLineNamesHoldUpNoElectionAfterAPowerCut(@TempDir Path directory) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            List<TestNode> founders = List.copyOf(cluster.nodes);
            cluster.commit("a");
            List<TestNode> spares = List.of(cluster.newNode(), cluster.newNode());
            cluster.nodes.forEach(node -> node.nameVoters(cluster.nodes));
            spares.forEach(TestNode::start);
            for (TestNode spare : spares)
                cluster.await(
                        "it to hear of the history", () -> spare.waitingFor().contains("is not a voter"));

            cluster.nodes.forEach(TestNode::kill);
            cluster.nodes.forEach(TestNode::start);

            cluster.commitAmong(founders, "b");
        }
    }
}
