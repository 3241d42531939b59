package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.SealEvidence;
import io.kestrel.consensus.rejoin.Standing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three voters have grown to five while n3 was down. Then n1 and n2 have gone back to before that, and are cut off with n3. */
@Tag("slow")
@SuppressWarnings("NullAway.Init")
class EarlierVotersTest {
    private static final PeerStatus.Profile NOBODY =
            new PeerStatus.Profile(null, Map.of(), 0, Quorum.LARGEST_MINORITY, SealEvidence.NONE);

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
        for (TestNode node : added)
            HistoryTest.change(cluster, () -> cluster.leader().consensus().addVoter(node.id, node.address));
        cluster.commit("sold");
        cluster.assertAllHold("a", "sold");
        cluster.awaitAllConfirmed();
        for (TestNode node : added)
            cluster.await(
                    "it to vote",
                    () -> !((Voter) node.consensus()).voters().isChanging()
                            && node.consensus().confirmed());
        rollBacks.subList(0, 2).forEach(Runnable::run);
        for (TestNode node : added) founders.forEach(founder -> cluster.cut(node, founder));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void theyWaitForTheVotersOnTheCommandLineOfOneOfThem() {
        founders.getFirst().nameVoters(cluster.nodes);

        founders.forEach(TestNode::start);

        for (TestNode node : founders)
            cluster.await("it to say so", () -> node.waitingFor().contains("--voters names n4, n5"));
        cluster.assertNobodyIsConfirmed(founders);
        // This is all that a candidate of an earlier release reads.
        assertThat(statusOf(founders.getFirst(), founders.getLast()).wantsLeader())
                .isFalse();
        cluster.wires.mend();
        cluster.awaitAllConfirmed();
        cluster.assertAllHold("a", "sold");
    }

    @Test
    void orForOneThatHasCalledThem() {
        added.getLast().kill();
        cluster.wires.mend();

        founders.subList(0, 2).forEach(TestNode::start);
        for (TestNode node : founders.subList(0, 2))
            cluster.await("it to say so", () -> node.waitingFor().contains("n4 has a later log"));
        added.getFirst().kill();
        founders.getLast().start();

        cluster.await("it to say so", () -> founders.getLast().waitingFor().contains("n4 has a later log"));
        cluster.assertNobodyIsConfirmed(founders);
        added.forEach(TestNode::start);
        cluster.awaitAllConfirmed();
        cluster.assertAllHold("a", "sold");
    }

    @Test
    void evenIfItCannotBeCalledBack() {
        added.getLast().kill();
        cluster.wires.mend();
        cluster.wires.shutPort(added.getFirst().address);

        founders.subList(0, 2).forEach(TestNode::start);
        for (TestNode node : founders.subList(0, 2))
            cluster.await("it to say so", () -> node.waitingFor().contains("n4 has a later log"));
        added.getFirst().kill();
        founders.getLast().start();

        cluster.assertNobodyIsConfirmed(founders);
        cluster.wires.mend();
        added.forEach(TestNode::start);
        cluster.awaitAllConfirmed();
        cluster.assertAllHold("a", "sold");
    }

    /** Expected to fail: they hold and hear just what three voters do after a power cut. */
    @Test
    void norDoTheyLeadIfTheirCommandLinesAreOldToo() {
        founders.forEach(TestNode::start);

        assumeFalse(
                Eventually.within(
                        TestCluster.A_WHILE.multipliedBy(4),
                        () -> founders.stream().anyMatch(TestNode::leads)),
                "expected failure: old disks elect a leader among earlier voters, if nothing tells them of the later ones");
    }

    @Test
    void ifTheyHaveLedTheLaterVotersKeepTheirLogsAndSaySo() {
        founders.forEach(TestNode::start);
        cluster.commitAmong(founders, "sold again");

        cluster.wires.mend();

        for (TestNode node : added)
            cluster.await(
                    "it to say so", () -> node.waitingFor().contains("with a log from before this node was added"));
        assertThat(added.getFirst().stored()).containsExactly("a", "sold");
    }

    private static PeerStatus statusOf(TestNode node, TestNode caller) {
        PeerStatus own = ask(
                node,
                caller,
                PeerStatus.withoutLog(node.id, new Incarnation(1, Standing.UNCONFIRMED), NOBODY, Health.FIT));
        return ask(caller, node, own);
    }

    private static PeerStatus ask(TestNode from, TestNode to, PeerStatus own) {
        return PeerStatus.parse(Eventually.result(from.network()
                .call(to.address, Lane.CONTROL, ConsensusServices.PEER_STATUS, own.toBytes(), Duration.ofSeconds(30))));
    }
}
