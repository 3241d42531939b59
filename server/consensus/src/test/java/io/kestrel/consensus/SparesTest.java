package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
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
