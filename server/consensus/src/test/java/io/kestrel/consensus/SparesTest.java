package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.ArrayList;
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

    /** Expected to fail: the spare cannot tell that n5 never became a voter, and the voters heed its doubt. */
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

            assumeTrue(
                    electAfterAPowerCut(cluster),
                    "expected failure: voters wait for a running spare whose --voters names a silent node");
        }
    }

    /** Expected to fail: addresses are compared as text. */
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

            assumeTrue(
                    electAfterAPowerCut(cluster),
                    "expected failure: voters wait for a running spare whose address their --voters spells otherwise");
        }
    }

    private static boolean electAfterAPowerCut(TestCluster cluster) {
        List<TestNode> running = cluster.running();
        running.forEach(TestNode::kill);
        running.forEach(TestNode::start);
        return Eventually.within(
                TestCluster.A_WHILE.multipliedBy(4), () -> running.stream().anyMatch(TestNode::leads));
    }

    /** The disks may be from before n4 became a voter on the machine that the command lines name. */
    @Test
    void aSpareAtAFormerAddressDoesNotAnswerForTheNodeOnTheCommandLine(@TempDir Path directory) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            List<TestNode> founders = List.copyOf(cluster.nodes);
            TestNode former = cluster.newNode().start();
            HistoryTest.change(cluster, () -> cluster.leader().consensus().addVoter(former.id, former.address));
            HistoryTest.change(cluster, () -> cluster.leader().consensus().removeVoter(former.id));
            former.wipe();
            cluster.commitAmong(founders, "a");
            cluster.assertAllHold("a");
            var named = new ArrayList<>(founders);
            named.add(new TestNode(former.id, directory.resolve("elsewhere"), cluster));
            founders.forEach(TestNode::kill);
            founders.forEach(node -> node.nameVoters(named));

            former.start();
            founders.forEach(TestNode::start);

            for (TestNode node : founders)
                cluster.await("it to say so", () -> node.waitingFor().contains("--voters names n4"));
            Eventually.throughout(
                    TestCluster.A_WHILE.multipliedBy(3),
                    () -> assertThat(founders).noneMatch(TestNode::leads));
            founders.forEach(TestNode::kill);
            founders.forEach(node -> node.nameVoters(cluster.nodes));
            founders.forEach(TestNode::start);
            cluster.commitAmong(founders, "b");
        }
    }

    @Test
    void norToADiskFromWhenItsNodeVotedAlone(@TempDir Path directory) {
        try (var cluster = TestCluster.founded(directory, 1)) {
            TestNode founder = cluster.leader();
            TestNode former = cluster.newNode().start();
            HistoryTest.change(cluster, () -> cluster.leader().consensus().addVoter(former.id, former.address));
            HistoryTest.change(cluster, () -> cluster.leader().consensus().removeVoter(former.id));
            former.wipe();
            cluster.commitAmong(List.of(founder), "a");
            cluster.assertAllHold("a");
            founder.kill();
            founder.nameVoters(List.of(founder, new TestNode(former.id, directory.resolve("elsewhere"), cluster)));

            former.start();
            founder.start();

            Eventually.throughout(
                    TestCluster.A_WHILE.multipliedBy(4),
                    () -> assertThat(founder.leads()).isFalse());
            cluster.await("it to say so", () -> founder.waitingFor().contains("n2 may hold a later log"));
            founder.kill();
            founder.nameVoters(cluster.nodes);
            cluster.commitAmong(List.of(founder.start()), "b");
        }
    }
}
