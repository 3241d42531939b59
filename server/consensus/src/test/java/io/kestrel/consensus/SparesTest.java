package io.kestrel.consensus;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

    @Test
    void norDoesOneWhoseOwnCommandLineNamesASilentNode(@TempDir Path directory) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            List<TestNode> founders = List.copyOf(cluster.nodes);
            TestNode spare = cluster.newNode();
            founders.forEach(node -> node.nameVoters(cluster.nodes));
            cluster.newNode();
            spare.nameVoters(cluster.nodes);
            spare.start();
            cluster.await("it to hear of the history", () -> spare.waitingFor().contains("is not a voter"));

            assertElectAfterAPowerCut(cluster);
        }
    }

    @Test
    void norOneWhoseAddressTheySpellOtherwiseThanItsAdditionDid(@TempDir Path directory) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            List<TestNode> founders = List.copyOf(cluster.nodes);
            TestNode spare = cluster.newNode().start();
            String byName = spare.address.replace("127.0.0.1", "localhost");
            HistoryTest.change(cluster, () -> cluster.leader().consensus().addVoter(spare.id, spare.address));
            HistoryTest.change(cluster, () -> cluster.leader().consensus().removeVoter(spare.id));
            spare.wipe();
            cluster.commitAmong(founders, "a");
            cluster.assertAllHold("a");
            spare.start();
            Map<String, String> named = new TreeMap<>(Map.of(spare.id, byName));
            founders.forEach(node -> named.put(node.id, node.address));
            founders.forEach(node -> node.nameVoters(named));

            assertElectAfterAPowerCut(cluster);
        }
    }

    private static void assertElectAfterAPowerCut(TestCluster cluster) {
        List<TestNode> running = cluster.running();
        running.forEach(TestNode::kill);
        running.forEach(TestNode::start);
        cluster.leader();
    }
}
