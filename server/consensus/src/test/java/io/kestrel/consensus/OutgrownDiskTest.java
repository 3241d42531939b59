package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Candidacy;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.consensus.seal.Sealer;
import io.kestrel.log.SegmentLog;
import io.kestrel.model.Vouch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An earlier release has grown the cluster to three. The founder has a disk from when it voted alone, or has been refilled only that far. */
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
        List.of(second, third).forEach(cluster::addAsAnEarlierReleaseDid);
        cluster.commit("sold");
        cluster.assertAllHold("a", "sold");
        rollBack.run();
        TestCluster.asAnEarlierReleaseLeftIt(founder);
        cluster.leaderAmong(List.of(second, third));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"true, does not grow in place", "false, kestrel member adopt"})
    void cutOffItDoesNotLeadWhateverItsCommandLineNames(boolean namesTheOthers, String reason) {
        if (namesTheOthers) founder.nameVoters(cluster.nodes);
        cluster.isolate(founder);

        founder.start();

        cluster.await("it to say so", () -> founder.waitingFor().contains(reason));
        assertDoesNotLead();
        cluster.wires.mend();
        cluster.awaitAllConfirmed();
        cluster.assertAllHold("a", "sold");
    }

    @Test
    void ifItHasLedItStopsAsSoonAsItMeetsTheOthersAndIsMarked() {
        forkOnAMistakenAdoption();

        cluster.wires.mend();

        cluster.await("it to give up its standing", () -> founder.applied().forfeited);
        assertThat(founder.consensus().confirmed()).isFalse();
        cluster.isolate(founder);
        founder.stop();
        founder.start();
        assertDoesNotLead();
        assertThat(founder.consensus().details()).containsEntry("standing", "lost_data");
        cluster.wires.mend();
        cluster.await(
                "it to know who judges its log",
                () -> founder.consensus().members().size() == 3);
    }

    @Test
    void alsoIfTheyCanCallItButCannotBeCalled() {
        forkOnAMistakenAdoption();
        // With no leader among them, only their questions reach it.
        third.kill();
        second.kill();
        cluster.wires.mend();
        cluster.wires.shutPort(second.address);

        second.start();

        cluster.await("it to give up its standing", () -> founder.applied().forfeited);
        assertThat(founder.consensus().confirmed()).isFalse();
    }

    /** A fork that is longer than the cluster's log holds the point of any barrier. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void andASealFromHearingOfItsBarrierDoesNotLetItLeadAloneAgain() {
        forkOnAMistakenAdoption();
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

        SealTest.awaitStanding(cluster, founder.start(), "sealed");

        assertDoesNotLead();
    }

    @Test
    void onceItHasCaughtUpItIsAdoptedAndNeedsNoCommandAfterAPowerCut() {
        founder.nameVoters(cluster.nodes);
        founder.start();
        cluster.awaitAllConfirmed();

        cluster.nodes.forEach(TestNode::kill);

        assertThat(DataFolder.inspect(founder.directory, founder.clusterName, founder.id)
                        .logStatus())
                .isEqualTo(Candidacy.Log.ADOPTED);
        cluster.nodes.forEach(TestNode::start);
        cluster.awaitAllConfirmed();
    }

    /** Adopted, it would lead alone at once. */
    @Test
    void nobodyAsksForItsAdoptionWhileTheLaterVotersAnswer() {
        List.of(second, third).forEach(TestNode::kill);

        cluster.nodes.forEach(TestNode::start);

        for (TestNode node : cluster.nodes) {
            cluster.await("it to say so", () -> node.waitingFor().contains("n1 runs on a disk from before"));
            assertThat(node.waitingFor()).doesNotContain("member adopt");
        }
        founder.kill();
        cluster.await("the way on", () -> second.waitingFor().contains("kestrel member vouch --all"));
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
                        .vouch(Vouch.ACCEPTING_LOSS)
                        .handle((_, refusal) -> String.valueOf(refusal).contains("no loss to accept"))
                        .join());
    }

    @Test
    void anAcceptedLossKeepsTheLongerLogAndTheShorterOneNeverLeadsAlone() {
        acceptALossAndCutTheFounderOff();

        assertDoesNotLead();
        cluster.wires.mend();
        cluster.awaitAllConfirmed();
        cluster.assertAllHold("a", "sold");
    }

    /** The voters from before the refill and the end from after it would make a log that has led alone. */
    @Test
    void aRefillBetweenTwoLooksAtItsLogDoesNotCostItItsStanding() {
        acceptALossAndCutTheFounderOff();
        cluster.await("its log to be read", () -> founder.consensus().details().containsKey("lastIndex"));
        Raft raft = founder.raft();
        OutgrownDisk disk = ((Voter) founder.consensus()).outgrownDisk();
        raft.pauseFetching(Duration.ofHours(1));
        var refilled = new AtomicBoolean();

        disk.review(
                () -> {
                    if (refilled.get()) return raft.voters();
                    // Only now, or it might hear of its barrier first, and no longer count by the vouch.
                    cluster.wires.mend();
                    cluster.await("it to hear of the later voters", () -> disk.laterVoters() != null);
                    return raft.voters();
                },
                () -> {
                    raft.pauseFetching(Duration.ZERO);
                    cluster.awaitAllConfirmed();
                    refilled.set(true);
                    return raft.lastEntry();
                });

        assertThat(refilled).isTrue();
        assertThat(founder.consensus().details()).containsEntry("standing", "confirmed");
        cluster.commit("later");
        cluster.assertAllHold("a", "sold", "later");
    }

    @Test
    void aMarkedNodeNeedsAMajorityOfItsCommandLineToAcceptALoss() {
        markAsRefilling();
        founder.nameVoters(cluster.nodes);
        List.of(second, third).forEach(TestNode::kill);

        Eventually.result(founder.start().consensus().vouch(Vouch.ACCEPTING_LOSS));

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

        Eventually.result(founder.consensus().vouch(Vouch.ACCEPTING_LOSS));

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

    private void acceptALossAndCutTheFounderOff() {
        markAsRefilling();
        third.kill();
        cluster.await("the leader to go", () -> second.consensus().leader() == null);
        founder.start();
        cluster.await(
                "them to meet",
                () -> String.valueOf(second.consensus().details().get("votersHeard"))
                        .contains(founder.id));

        Eventually.result(founder.consensus().vouch(Vouch.ACCEPTING_LOSS));
        second.changeHistory();
        assertThat(Eventually.result(founder.applied().historyChange).lineage().history())
                .isEqualTo(second.consensus().history());
        cluster.isolate(founder);
        founder.changeHistory();
    }

    private void forkOnAMistakenAdoption() {
        DataFolder.inspect(founder.directory, founder.clusterName, founder.id).adoptLog();
        cluster.isolate(founder);
        cluster.commitAmong(List.of(founder.start()), "forked");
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
