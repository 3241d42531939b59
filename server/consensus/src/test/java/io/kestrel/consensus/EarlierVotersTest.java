package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.AdoptionRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** An earlier release has grown three voters to five while n3 was down. Then n1 and n2 have gone back to before that, and are cut off with n3. */
@Tag("slow")
@SuppressWarnings("NullAway.Init")
class EarlierVotersTest {
    private TestCluster cluster;
    private List<TestNode> founders;
    private List<TestNode> added;

    @BeforeEach
    void growSellAndPutTwoDisksBack(@TempDir Path directory) {
        cluster = TestCluster.founded(directory, 3);
        founders = List.copyOf(cluster.nodes);
        cluster.commit("a");
        cluster.assertAllHold("a");
        List<Runnable> rollBacks = founders.stream().map(cluster::copyDisk).toList();
        founders.forEach(TestNode::start);
        cluster.awaitAllConfirmed();
        founders.getLast().kill();
        added = List.of(cluster.newNode().start(), cluster.newNode().start());
        added.forEach(cluster::addAsAnEarlierReleaseDid);
        cluster.commit("sold");
        cluster.assertAllHold("a", "sold");
        cluster.awaitAllConfirmed();
        for (TestNode node : added)
            cluster.await(
                    "it to vote",
                    () -> !((Voter) node.consensus()).voters().isChanging()
                            && node.consensus().confirmed());
        rollBacks.subList(0, 2).forEach(Runnable::run);
        founders.forEach(TestCluster::asAnEarlierReleaseLeftIt);
        for (TestNode node : added) founders.forEach(founder -> cluster.cut(node, founder));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theyElectNobodyThoughNothingTellsThemOfTheLaterVoters() throws IOException {
        List<TestNode> old = founders.subList(0, 2);
        old.forEach(TestNode::loseSeal);
        cluster.keepsSeals = true;
        // That word is true, and must not be taken for one about the others.
        AdoptionRequest.file(founders.getLast().directory);

        founders.forEach(TestNode::start);

        for (TestNode node : old)
            cluster.await("it to say so", () -> node.waitingFor().contains("kestrel member adopt " + node.directory));
        Eventually.throughout(
                TestCluster.A_WHILE.multipliedBy(4), () -> assertThat(founders).noneMatch(TestNode::leads));
        cluster.wires.mend();
        cluster.awaitAllConfirmed();
        cluster.assertAllHold("a", "sold");
    }

    @Test
    void ifAnOperatorAdoptsThemWronglyTheLaterVotersKeepTheirLogsAndSaySo() throws IOException {
        for (TestNode node : founders) AdoptionRequest.file(node.directory);
        founders.forEach(TestNode::start);
        cluster.commitAmong(founders, "sold again");

        cluster.wires.mend();

        for (TestNode node : added)
            cluster.await(
                    "it to say so", () -> node.waitingFor().contains("with a log from before this node was added"));
        assertThat(added.getFirst().stored()).containsExactly("a", "sold");
    }
}
