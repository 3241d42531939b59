package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Vouch;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** No start destroys a seal's proof, whichever history the disk has gone back to, and however often. */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class RollbackAcrossAHistoryTest {
    private static final Vouch FOR_ALL = Vouch.of(false, false, true);

    @TempDir
    Path directory;

    @Test
    void aDiskFromBeforeAVouchFollowsAgainAndIsStillKnownToBeOld() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            snapshotAndVouch(cluster);
            TestNode old = cluster.nodes.getFirst();
            TestNode stale = cluster.nodes.getLast();
            stale.stop();
            sellAndStop(cluster);

            rollBack(old);
            old.start();
            cluster.await("it to say so", () -> old.waitingFor().contains("had gone on to history"));
            old.kill();
            old.loseSeal();
            stale.start();
            old.start().changeHistory();

            cluster.await("it to say so", () -> old.waitingFor().contains("knows of an entry"));
            cluster.await("the other to say so", () -> stale.waitingFor().contains("knows of an entry"));
            assertThatThrownBy(() -> Eventually.result(stale.consensus().vouch(FOR_ALL)))
                    .hasMessageContaining("Nothing was changed");
            cluster.nodes.get(1).start();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("before", "sold");
        }
    }

    @Test
    void oneSealStopsAClusterWhoseDisksAllWentBackToBeforeAVouchEvenTwice() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            snapshotAndVouch(cluster);
            sellAndStop(cluster);
            TestNode witness = cluster.nodes.getLast();

            for (int round = 0; round < 2; round++) {
                cluster.nodes.forEach(TestNode::kill);
                for (TestNode node : cluster.nodes) rollBack(node);
                cluster.others(witness).forEach(TestNode::loseSeal);
                cluster.nodes.forEach(TestNode::start);
                cluster.assertNobodyIsConfirmed(cluster.nodes);
                cluster.await(
                        "them to say so",
                        () -> cluster.nodes.stream()
                                .allMatch(node -> node.waitingFor().contains("No safe command")));
                assertThatThrownBy(() -> Eventually.result(
                                cluster.nodes.getFirst().consensus().vouch(FOR_ALL)))
                        .hasMessageContainingAll(witness.id, "Nothing was changed");
            }

            Eventually.result(witness.consensus().vouch(Vouch.of(true, false, true)));
            cluster.followIntoNewHistory();
            cluster.commit("new");
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("before", "new");
        }
    }

    @Test
    void aSecondRollbackWithinAHistoryIsProvedToo() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 1)) {
            TestNode only = cluster.leader();
            snapshot(only);
            only.start();
            sellAndStop(cluster);

            for (int round = 0; round < 2; round++) {
                rollBack(only);
                only.start();
                cluster.assertNobodyIsConfirmed(cluster.nodes);
                cluster.await("it to say so", () -> only.waitingFor().contains("old disk"));
                only.kill();
            }
        }
    }

    @Test
    void aNewClusterInTheSameFoldersIsNotHeldUpByTheOldOnesSeals() {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            sellAndStop(cluster);
            cluster.nodes.forEach(TestNode::wipe);

            cluster.startAndFound().commit("new");
            cluster.assertAllHold("new");
        }
    }

    private void snapshotAndVouch(TestCluster cluster) {
        cluster.commit("before");
        cluster.assertAllHold("before");
        cluster.nodes.forEach(node -> node.network().close());
        cluster.nodes.forEach(this::snapshot);
        cluster.nodes.forEach(TestNode::loseSeal);
        TestNode late = cluster.nodes.getLast();
        cluster.others(late).forEach(TestNode::start);
        cluster.vouchFor(cluster.others(late));
        cluster.awaitAllConfirmed();
        late.start().changeHistory();
        cluster.awaitAllConfirmed();
    }

    private static void sellAndStop(TestCluster cluster) {
        cluster.commit("sold");
        cluster.await(
                "all to apply it",
                () -> cluster.running().stream().allMatch(node -> node.stored().contains("sold")));
        cluster.running().forEach(node -> node.network().close());
        cluster.nodes.forEach(TestNode::stop);
    }

    private void snapshot(TestNode node) {
        node.kill();
        TestCluster.copy(node.directory, directory.resolve(node.id + "-copy"));
    }

    private void rollBack(TestNode node) throws IOException {
        SealTest.rollBackInPlace(node, directory.resolve(node.id + "-copy"));
    }
}
