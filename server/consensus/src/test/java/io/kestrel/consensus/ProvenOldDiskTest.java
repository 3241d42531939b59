package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.seal.EarlierSeals;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Position;
import io.kestrel.model.Vouch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A seal that proves its disk old goes on binding the node, whatever becomes of the seal. */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class ProvenOldDiskTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void oneSealStopsAClusterWhoseDisksAllWentBackUntilTheLossIsAccepted(int voters) throws IOException {
        try (var cluster = TestCluster.sealed(directory, voters)) {
            TestNode witness = cluster.nodes.getLast();
            UUID history = witness.consensus().history();
            snapshotAndSell(cluster, cluster.nodes);
            for (TestNode node : cluster.nodes) rollBack(node);
            cluster.others(witness).forEach(TestNode::loseSeal);

            cluster.nodes.forEach(TestNode::start);

            cluster.await(
                    "it to say so", () -> witness.waitingFor().contains("knows of an entry that none of them holds"));
            cluster.await(
                    "the others to hear it",
                    () -> cluster.nodes.stream()
                            .allMatch(node -> node.waitingFor().contains("No safe command")));
            assertThatThrownBy(() -> Eventually.result(
                            cluster.nodes.getFirst().consensus().vouch(Vouch.of(false, false, true))))
                    .hasMessageContainingAll(witness.id, "Nothing was changed", "--accept-loss");
            Eventually.throughout(
                    TestCluster.A_WHILE.multipliedBy(2),
                    () -> assertThat(cluster.nodes)
                            .noneMatch(node ->
                                    node.leads() || node.applied().historyChange.isDone()));

            Eventually.result(witness.consensus().vouch(Vouch.of(true, false, true)));
            cluster.followIntoNewHistory();
            cluster.commit("new");
            assertThat(witness.consensus().history()).isNotEqualTo(history);
        }
    }

    /** Such a seal names no commit, like that of a follower which stopped before the next heartbeat. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void soDoTheSealsOfAnEarlierReleaseIfAMajorityHasThem(int voters) throws IOException {
        try (var cluster = TestCluster.sealed(directory, voters)) {
            snapshotAndSell(cluster, cluster.nodes);
            for (TestNode node : cluster.nodes) {
                EarlierSeals.rewrite(node.directory);
                rollBack(node);
            }

            cluster.nodes.forEach(TestNode::start);

            cluster.await(
                    "them to say so",
                    () -> cluster.nodes.stream()
                            .allMatch(node -> node.waitingFor().contains("No safe command")));
            Eventually.throughout(
                    TestCluster.A_WHILE.multipliedBy(2),
                    () -> assertThat(cluster.nodes).noneMatch(TestNode::leads));
        }
    }

    /** On that word, the other would give up a damaged entry and all behind it, and not count as having lost data. */
    @Test
    void oneOfTwoVotersDoesNotClaimToHoldEveryCommitOnceItsSealHasShownThatItDoesNot() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 2)) {
            TestNode old = cluster.nodes.getLast();
            snapshotAndSell(cluster, List.of(old));
            rollBack(old);

            for (int start = 0; start < 2; start++) {
                old.start();
                cluster.await(
                        "its log to be read", () -> old.consensus().details().containsKey("lastIndex"));
                assertThat(old.consensus().holdsEveryCommit()).isFalse();
                old.kill();
            }

            cluster.nodes.forEach(TestNode::start);
            cluster.awaitAllConfirmed();
            assertThat(old.consensus().holdsEveryCommit()).isTrue();
        }
    }

    @Test
    void oldDisksThatAreVouchedForWhileTheWitnessIsAwayGoOnInAnotherHistoryAndTheWitnessStops() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode witness = cluster.nodes.getLast();
            List<TestNode> others = cluster.others(witness);
            UUID old = witness.consensus().history();
            snapshotAndSell(cluster, cluster.nodes);
            for (TestNode node : cluster.nodes) rollBack(node);

            rebootAndVouchFor(cluster, others);

            Lineage lineage =
                    Objects.requireNonNull(others.getFirst().consensus().lineage());
            Ancestor parent = lineage.ancestors().getFirst();
            assertThat(parent.history()).isEqualTo(old).isNotEqualTo(lineage.history());
            assertThat(parent.allowsAppender(Position.of(1), List.of(parent)))
                    .as("whoever was told of the sale")
                    .isFalse();
            for (int start = 0; start < 2; start++) {
                witness.start();
                cluster.await("it to stop", () -> !witness.fatal.isEmpty());
                assertThat(witness.fatal.removeFirst()).hasMessageContainingAll("gave up", "Keep this folder");
                witness.kill();
                witness.loseSeal();
            }
        }
    }

    /** With enough new sales, the others have an entry of the very index and term that its seal names. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void aWitnessThatWasAwayDoesNotServeWhatOthersElectedWithinItsHistory(int newSales) throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode witness = cluster.nodes.getLast();
            List<TestNode> others = cluster.others(witness);
            snapshotAndSell(cluster, cluster.nodes);
            for (TestNode node : cluster.nodes) rollBack(node);
            others.forEach(TestNode::loseSeal);
            others.forEach(TestNode::start);
            cluster.trustWithinTheHistory(others);
            for (int i = 0; i < newSales; i++) cluster.commit("sold again " + i);

            for (int start = 0; start < 2; start++) {
                witness.start();
                cluster.await("it to say so", () -> witness.waitingFor().contains("gone on without it"));
                cluster.commit("beside the witness " + start);
                assertThat(witness.consensus().confirmed()).isFalse();
                witness.kill();
                witness.loseSeal();
            }

            witness.wipe();
            witness.start();
            cluster.awaitAllConfirmed();
        }
    }

    @Test
    void butOneThatWasEmptiedHealsWhateverItsSealSays() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode emptied = cluster.nodes.getLast();
            List<TestNode> others = cluster.others(emptied);
            snapshotAndSell(cluster, cluster.nodes);
            for (TestNode node : others) rollBack(node);
            others.forEach(TestNode::loseSeal);
            others.forEach(TestNode::start);
            cluster.trustWithinTheHistory(others);
            others.forEach(TestNode::kill);
            emptied.wipe();

            emptied.start();
            others.forEach(TestNode::start);

            cluster.awaitAllConfirmed();
        }
    }

    /** Their seals match, but know nothing of the machines that replaced them. Unlike an emptied fork, this proof must hold. */
    @Test
    void itsProofAlsoStopsAMajorityWhoseReplacedMachinesReturnWithTheirSeals() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode witness = cluster.nodes.getLast();
            List<TestNode> replaced = cluster.others(witness);
            cluster.nodes.forEach(node -> node.network().close());
            cluster.nodes.forEach(TestNode::stop);
            snapshot(witness);
            for (TestNode node : replaced) TestCluster.copy(node.directory, elsewhere(node));
            for (TestNode node : replaced) {
                node.disk = _ -> elsewhere(node);
                node.tuning = options -> options.withSeals(new SealDirectory(Path.of("/dev/null/seals")));
            }
            cluster.nodes.forEach(TestNode::start);
            cluster.awaitAllConfirmed();
            cluster.commit("sold");
            cluster.assertAllHold("sold");
            cluster.nodes.forEach(TestNode::kill);
            rollBack(witness);
            for (TestNode node : replaced) {
                node.disk = path -> path;
                node.tuning = options -> options;
                node.disputed = true; // Until it has heard the witness.
            }

            cluster.nodes.forEach(TestNode::start);
            cluster.await(
                    "them to hear it",
                    () -> replaced.stream().allMatch(node -> node.waitingFor().contains("knows of an entry")));
            replaced.forEach(node -> SealTest.awaitStanding(cluster, node, "sealed"));
            replaced.forEach(node -> node.disputed = false);

            cluster.assertNobodyIsConfirmed(replaced);
        }
    }

    private Path elsewhere(TestNode node) {
        return directory.resolve(node.id + "-elsewhere");
    }

    @Test
    void theProofOutlastsASecondStart() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode old = cluster.nodes.get(1);
            TestNode stale = cluster.nodes.get(2);
            snapshot(old);
            old.start();
            cluster.awaitAllConfirmed();
            stale.stop();
            cluster.commit("sold");
            cluster.nodes.forEach(TestNode::kill);
            rollBack(old);
            old.start();
            cluster.await("its log to be read", () -> old.consensus().details().containsKey("lastIndex"));
            old.stop();

            List<TestNode> left = List.of(old.start(), stale.start());
            cluster.await("its log to be read", () -> old.consensus().details().containsKey("lastIndex"));

            assertThatThrownBy(() -> Eventually.result(old.consensus().vouch(Vouch.PLAIN)))
                    .hasMessageContaining("old copy of its disk");
            Eventually.result(stale.consensus().vouch(Vouch.PLAIN));
            SealTest.assertNoneIsElected(cluster, left);
            cluster.await("it to say so", () -> stale.waitingFor().contains("No safe command"));
            cluster.nodes.getFirst().start();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("sold");
        }
    }

    @Test
    void oneOldDiskOfTwoStillHealsByItself() throws IOException {
        try (var cluster = TestCluster.sealed(directory, 2)) {
            TestNode old = cluster.nodes.getFirst();
            snapshotAndSell(cluster, List.of(old));
            rollBack(old);

            cluster.nodes.forEach(TestNode::start);

            cluster.awaitAllConfirmed();
            cluster.assertAllHold("sold");
        }
    }

    private static void rebootAndVouchFor(TestCluster cluster, List<TestNode> nodes) {
        nodes.forEach(TestNode::loseSeal);
        nodes.forEach(TestNode::start);
        cluster.vouchFor(nodes);
        cluster.commitAmong(nodes, "after the vouch");
    }

    private void snapshotAndSell(TestCluster cluster, List<TestNode> nodes) {
        nodes.forEach(this::snapshot);
        nodes.forEach(TestNode::start);
        cluster.awaitAllConfirmed();
        cluster.commit("sold");
        cluster.assertAllHold("sold");
        cluster.await(
                "the logs to be level",
                () -> cluster.nodes.stream()
                                .map(node -> node.log().lastIndex())
                                .distinct()
                                .count()
                        == 1);
        cluster.nodes.forEach(node -> node.network().close());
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
