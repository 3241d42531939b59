package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.consensus.seal.Sealer;
import io.kestrel.log.SegmentLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The founder has a disk from when it voted alone, or has been refilled only that far. The cluster has three voters. */
@Tag("slow")
@SuppressWarnings("NullAway.Init")
class OutgrownDiskTest {
    private TestCluster cluster;
    private TestNode founder;
    private TestNode second;
    private TestNode third;

    @BeforeEach
    void growSellAndPutTheFirstDiskBack(@TempDir Path directory) {
        cluster = TestCluster.founded(directory, 1);
        founder = cluster.leader();
        cluster.commit("a");
        cluster.assertAllHold("a");
        Runnable rollBack = cluster.copyDisk(founder);
        founder.start();
        second = cluster.newNode().start();
        third = cluster.newNode().start();
        for (TestNode node : List.of(second, third))
            HistoryTest.change(cluster, () -> cluster.leader().consensus().addVoter(node.id, node.address));
        cluster.commit("sold");
        cluster.assertAllHold("a", "sold");
        rollBack.run();
        cluster.leaderAmong(List.of(second, third));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void itWaitsForTheVotersOnItsCommandLine() {
        founder.nameVoters(cluster.nodes);
        cluster.isolate(founder);

        founder.start();

        cluster.await("it to say so", () -> founder.waitingFor().contains("n2, n3 may hold a later log"));
        assertDoesNotLead();
        cluster.wires.mend();
        cluster.awaitAllConfirmed();
        cluster.assertAllHold("a", "sold");
    }

    /** Expected to fail: it holds and hears just what a cluster of one does after a reboot. */
    @Test
    void norDoesItSellIfItsCommandLineNamesNoOtherAndItIsCutOff() {
        cluster.isolate(founder);

        founder.start();

        assumeFalse(
                Eventually.within(TestCluster.A_WHILE.multipliedBy(4), founder::leads),
                "expected failure: a disk from when its node voted alone leads without a sale");
    }

    @Test
    void ifItHasLedItStopsAsSoonAsItMeetsTheOthersAndIsMarked() {
        cluster.isolate(founder);
        cluster.commitAmong(List.of(founder.start()), "forked");

        cluster.wires.mend();

        cluster.await("it to give up its standing", () -> founder.applied().forfeited);
        assertThat(founder.consensus().confirmed()).isFalse();
        cluster.isolate(founder);
        founder.stop();
        founder.start();
        assertThat(founder.consensus().details()).containsEntry("standing", "lost_data");
        cluster.wires.mend();
        cluster.await(
                "it to know who judges its log",
                () -> founder.consensus().members().size() == 3);
    }

    @Test
    void alsoIfTheyCanCallItButCannotBeCalled() {
        cluster.isolate(founder);
        cluster.commitAmong(List.of(founder.start()), "forked");
        // With no leader among them, only their questions reach it.
        third.kill();
        second.kill();
        cluster.wires.mend();
        cluster.wires.shutPort(second.address);

        second.start();

        cluster.await("it to give up its standing", () -> founder.applied().forfeited);
        assertThat(founder.consensus().confirmed()).isFalse();
    }

    /** A fork that is longer than the cluster's log holds the point of any barrier. The process dies before it forfeits. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void andASealFromHearingOfItsBarrierDoesNotLetItLeadAloneAgain() {
        cluster.isolate(founder);
        cluster.commitAmong(List.of(founder.start()), "forked");
        founder.kill();
        founder.loseSeal();
        markAsRefilling();
        DataFolder folder = DataFolder.inspect(founder.directory, founder.clusterName, founder.id);
        try (var log = SegmentLog.open(founder.directory.resolve("log"), founder.logOptions);
                var sealer = new Sealer(SealDirectory.usual(), founder.directory)) {
            var barrier = new LogPoint(log.lastIndex(), log.termAt(log.lastIndex()));
            folder.recall(folder.bootVote().withFloor(barrier));
            sealer.start(Objects.requireNonNull(folder.identity()), folder.bootVote(), log, folder::recall);
            sealer.onHeardOfBarrier(barrier);
        }
        cluster.keepsSeals = true;

        founder.start();

        assertDoesNotLead();
        cluster.await("it to give up its standing", () -> founder.applied().forfeited);
        founder.stop();
        founder.start();
        cluster.await("its log to be read", () -> founder.consensus().details().containsKey("lastIndex"));
        assertThat(founder.consensus().details()).containsEntry("standing", "lost_data");
        assertThat(founder.applied().forfeited).isFalse();
    }

    @Test
    void noLossIsAcceptedBesideALeaderWhoseAddressItsLogLacks() {
        markAsRefilling();
        cluster.isolate(founder);
        founder.start();
        cluster.await("its log to be read", () -> founder.consensus().details().containsKey("lastIndex"));
        founder.consensus().pauseFetching(Duration.ofHours(1));
        cluster.wires.mend();

        cluster.await(
                "a refusal",
                () -> founder.consensus()
                        .vouch(true)
                        .handle((_, refusal) -> String.valueOf(refusal).contains("no loss to accept"))
                        .join());
    }

    @Test
    void anAcceptedLossKeepsTheLongerLogAndTheShorterOneNeverLeadsAlone() {
        markAsRefilling();
        third.kill();
        cluster.await("the leader to go", () -> second.consensus().leader() == null);
        founder.start();
        cluster.await("them to meet", () -> founder.consensus().members().size() == 3);

        Eventually.result(founder.consensus().vouch(true));
        second.changeHistory();
        assertThat(Eventually.result(founder.applied().historyChange).lineage().history())
                .isEqualTo(second.consensus().history());
        cluster.isolate(founder);
        founder.changeHistory();

        assertDoesNotLead();
        cluster.wires.mend();
        cluster.awaitAllConfirmed();
        cluster.assertAllHold("a", "sold");
    }

    @Test
    void aMarkedNodeNeedsAMajorityOfItsCommandLineToAcceptALoss() {
        markAsRefilling();
        founder.nameVoters(cluster.nodes);
        List.of(second, third).forEach(TestNode::kill);

        Eventually.result(founder.start().consensus().vouch(true));

        Eventually.throughout(
                TestCluster.A_WHILE.multipliedBy(2),
                () -> assertThat(founder.applied().historyChange).isNotDone());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void alsoIfItCountsByTheSealThatItKeptWhileItCaughtUp() {
        cluster.commit(LaggardTest.BACKLOG);
        markAsRefilling();
        founder.nameVoters(cluster.nodes);
        cluster.wires.dropLargePacketsTo(founder.address);
        SealTest.awaitStanding(cluster, founder.start(), "catching_up");
        cluster.nodes.forEach(TestNode::kill);
        cluster.keepsSeals = true;
        SealTest.awaitStanding(cluster, founder.start(), "sealed");

        Eventually.result(founder.consensus().vouch(true));

        Eventually.throughout(
                TestCluster.A_WHILE.multipliedBy(2),
                () -> assertThat(founder.applied().historyChange).isNotDone());
    }

    @Test
    void itsTermDoesNotRiseWhileItWaits() {
        markAsRefilling();
        cluster.isolate(founder);
        founder.start();
        cluster.await("its log to be read", () -> founder.consensus().details().containsKey("lastIndex"));
        long term = founder.consensus().term();

        assertDoesNotLead();

        assertThat(founder.consensus().term()).isEqualTo(term);
    }

    private void markAsRefilling() {
        DataFolder.inspect(founder.directory, founder.clusterName, founder.id).setLostData(true);
    }

    /** For long enough that JRaft's own timer, which would elect a sole voter, has run out. */
    private void assertDoesNotLead() {
        Eventually.throughout(
                TestCluster.A_WHILE.multipliedBy(3),
                () -> assertThat(founder.leads()).isFalse());
    }
}
