package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Vouch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once a new history can begin, the old one acknowledges nothing more. */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class PledgeTest {
    @TempDir
    Path directory;

    @Test
    void noHistoryBeginsBesideALeaderThatTheVouchedVoterCannotReach() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode rebooted = cluster.nodes.getFirst();
            cluster.handLeadershipTo(cluster.nodes.getLast());
            cluster.commit("before");
            cluster.assertAllHold("before");
            rebooted.kill();
            cluster.cut(rebooted, cluster.nodes.getLast());
            rebooted.start();

            Eventually.result(rebooted.consensus().vouch(Vouch.PLAIN));

            Eventually.throughout(
                    TestCluster.A_WHILE.multipliedBy(4),
                    () -> assertThat(cluster.nodes)
                            .noneMatch(node -> node.applied().historyChange.isDone()));
            cluster.commit("sold");
            cluster.wires.mend();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("before", "sold");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"runs on", "restarts", "is rolled back"})
    void aVoterThatHasPledgedHelpsTheOldHistoryToNoLeader(String fate) throws IOException {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode base = pledgeTo(cluster, false);
            TestNode pledged = cluster.others(base).getFirst();
            TestNode away = cluster.others(base).getLast();
            cluster.isolate(base);

            if (!fate.equals("runs on")) {
                pledged.kill();
                if (fate.equals("is rolled back")) SealTest.rollBackInPlace(pledged, directory.resolve("copy"));
                pledged.start();
            }
            away.start();

            cluster.assertNobodyIsConfirmed(List.of(pledged, away));
            cluster.await("it to say so", () -> pledged.waitingFor().contains("give the vouch again"));
            cluster.wires.mend();
            cluster.followIntoNewHistory();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("before", "only on the base");
        }
    }

    @Test
    void aBaseThatRestartsWithItsSealBeforeItHasEnteredReleasesThePledges() {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode base = pledgeTo(cluster, true);
            UUID history = base.consensus().history();
            base.kill();
            base.start();
            cluster.others(base).getLast().start();

            cluster.awaitAllConfirmed();
            assertThat(cluster.leader().consensus().history()).isEqualTo(history);
        }
    }

    @Test
    void oneWithoutASealNeedsAnotherVouch() {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            pledgeTo(cluster, false);
            cluster.nodes.forEach(TestNode::kill);
            cluster.nodes.forEach(TestNode::start);
            cluster.assertNobodyIsConfirmed(cluster.nodes);
            cluster.await(
                    "each to say so",
                    () -> cluster.nodes.stream()
                            .allMatch(node -> node.waitingFor().contains("give the vouch again")));

            Eventually.result(cluster.nodes.getFirst().consensus().vouch(Vouch.of(false, false, true)));
            cluster.followIntoNewHistory();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("before", "only on the base");
        }
    }

    @Test
    void aBaseThatDiesAloneInItsHistoryJoinsTheOneThatASecondVouchBegan() {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode base = pledgeTo(cluster, false);
            goOnWithout(base, cluster);

            base.start();
            Consensus.checkFolder(cluster.options(base.directory), base.network());
            base.changeHistory();

            cluster.awaitAllConfirmed();
            cluster.assertAllHold("before", "after");
            assertThat(base.directory.resolve("log/damaged")).isNotEmptyDirectory();
        }
    }

    @Test
    void orOnAVouchIfThatHistoryNeedsItForAMajority() {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode base = pledgeTo(cluster, false);
            List<TestNode> rest = goOnWithout(base, cluster);
            TestNode rebooted = rest.getFirst();
            cluster.await("it to be stored", () -> rebooted.stored().contains("after"));
            rest.forEach(TestNode::kill);
            rebooted.loseSeal();
            rebooted.start();
            base.start();

            cluster.await("it to say so", () -> base.waitingFor().contains("its history came to nothing"));
            cluster.vouchFor(List.of(base));
            cluster.vouchFor(List.of(base, rebooted));

            cluster.commit("again");
            cluster.assertAllHold("before", "after", "again");
        }
    }

    /** The base dies alone in its history. Returns the others, which have committed in a sibling. */
    private static List<TestNode> goOnWithout(TestNode base, TestCluster cluster) {
        List<TestNode> rest = cluster.others(base);
        rest.forEach(TestNode::kill);
        base.changeHistory();
        base.kill();
        rest.forEach(TestNode::start);
        cluster.vouchFor(rest);
        cluster.commitAmong(rest, "after");
        return rest;
    }

    @Test
    void noLossIsAcceptedFromAShorterLogThanASilentBasesUntilThatIsDeclaredDead() {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            TestNode base = pledgeTo(cluster, false);
            List<TestNode> rest = cluster.others(base);
            cluster.nodes.forEach(TestNode::kill);
            rest.forEach(TestNode::start);
            Vouch acceptingLoss = Vouch.of(true, false, true);

            for (int attempt = 0; attempt < 3; attempt++)
                assertThatThrownBy(() ->
                                Eventually.result(rest.getFirst().consensus().vouch(acceptingLoss)))
                        .hasMessageContainingAll(base.id + " has a longer log", "Nothing was changed");

            Eventually.result(rest.getFirst().consensus().vouch(Vouch.of(true, true, true)));
            cluster.followIntoNewHistory();
            cluster.commit("after");
        }
    }

    /** Returns a base that has every pledge, and has yet to enter its history. The first of the others runs. */
    private TestNode pledgeTo(TestCluster cluster, boolean baseIsSealed) {
        cluster.commit("before");
        cluster.assertAllHold("before");
        TestNode base = cluster.leader();
        TestNode other = cluster.others(base).getFirst();
        cluster.others(base).forEach(node -> node.network().close());
        base.offer("only on the base");
        cluster.await("it to be stored", () -> base.log().head().position() == 2);
        cluster.nodes.forEach(TestNode::kill);
        TestCluster.copy(other.directory, directory.resolve("copy"));
        TestNode rebooted = baseIsSealed ? other : base;
        rebooted.loseSeal();
        base.start();
        other.start();
        Eventually.result(rebooted.consensus().vouch(Vouch.PLAIN));
        Eventually.result(base.applied().historyChange);
        return base;
    }
}
