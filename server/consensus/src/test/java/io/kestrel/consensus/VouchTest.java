package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Vouch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every vouch that is needed begins exactly one history, and the voters that were away find their way into it. */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class VouchTest {
    private static final Vouch FOR_ALL = Vouch.of(false, false, true);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commandsThatRunAtOnceBeginOneHistory(boolean acceptLoss) {
        try (var cluster = TestCluster.founded(directory, 5)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            cluster.await(
                    "the logs to be level",
                    () -> cluster.nodes.stream()
                                    .map(node -> node.log().lastIndex())
                                    .distinct()
                                    .count()
                            == 1);
            UUID old = cluster.leader().consensus().history();
            cluster.nodes.forEach(node -> node.network().close());
            cluster.nodes.forEach(TestNode::stop);
            List<TestNode> left = cluster.nodes.subList(0, 4);
            // Each of the two is the best log that it can see, and has a majority with the other two.
            cluster.cut(left.get(0), left.get(1));
            left.forEach(TestNode::start);

            left.stream()
                    .map(node -> node.consensus().vouch(Vouch.of(acceptLoss, false, true)))
                    .toList()
                    .forEach(CompletableFuture::join);
            cluster.followIntoNewHistory();
            cluster.wires.mend();
            cluster.commitAmong(left, "b");

            assertThat(left.stream().map(VouchTest::lineageOf).distinct())
                    .singleElement()
                    .matches(lineage ->
                            lineage.ancestors().size() == 1 && lineage.parent().equals(old));
        }
    }

    @Test
    void theBestLogIsTheBaseThoughTheNodeThatIsAskedCannotReachIt() {
        try (var cluster = TestCluster.founded(directory, 5)) {
            TestNode best = cluster.leader();
            List<TestNode> behind = cluster.others(best).subList(0, 3);
            cluster.commit("a");
            cluster.assertAllHold("a");
            cluster.others(best).forEach(TestNode::kill);
            best.offer("b");
            cluster.await("it to be stored", () -> best.log().head().position() == 2);
            best.kill();
            cluster.cut(best, behind.getFirst());
            best.start();
            behind.forEach(TestNode::start);
            cluster.await(
                    "them to meet",
                    () -> String.valueOf(behind.getLast().consensus().details().get("votersHeard"))
                            .contains(best.id));

            Eventually.result(behind.getFirst().consensus().vouch(Vouch.of(true, false, true)));
            cluster.await(
                    "it to say so",
                    () -> behind.getFirst().waitingFor().contains(best.id + " has not been vouched for"));
            Eventually.result(best.consensus().vouch(Vouch.ACCEPTING_LOSS));
            cluster.followIntoNewHistory();
            cluster.wires.mend();

            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a", "b");
        }
    }

    @Test
    void aVouchForAClusterThatCommitsChangesNothing() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");

            Eventually.result(cluster.leader().consensus().vouch(FOR_ALL));

            Eventually.throughout(
                    TestCluster.A_WHILE,
                    () -> assertThat(cluster.nodes)
                            .noneMatch(node -> node.applied().historyChange.isDone()));
        }
    }

    @Test
    void aVoterThatWasAwayForTwoVouchesFollowsAndAnEmptiedOneLearnsEveryAncestor() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode away = cluster.nodes.getLast();
            List<TestNode> left = cluster.others(away);
            for (String name : List.of("b", "c")) {
                cluster.nodes.forEach(TestNode::kill);
                left.forEach(TestNode::start);
                cluster.vouchFor(left);
                cluster.commitAmong(left, name);
            }
            Lineage lineage = lineageOf(left.getFirst());
            assertThat(lineage.ancestors())
                    .extracting(each -> each.sharedThrough().value())
                    .containsExactly(2L, 1L);
            assertThat(lineage.ancestors()).allMatch(each -> each.followers() == Ancestor.Followers.EVERYONE);

            away.start().changeHistory();
            cluster.awaitAllConfirmed();
            away.wipe();
            away.start();
            cluster.awaitAllConfirmed();

            assertThat(lineageOf(away)).isEqualTo(lineage);
            cluster.assertAllHold("a", "b", "c");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatDiedWithAnEventThatNeverCommittedSetsItAsideAndFollows(boolean reboots) {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode leader = cluster.leader();
            List<TestNode> left = cluster.others(leader);
            long before = leader.log().lastIndex();
            left.forEach(TestNode::kill);
            leader.offer("never committed");
            cluster.await("it to be stored", () -> leader.log().lastIndex() > before);
            leader.kill();
            left.forEach(TestNode::loseSeal);
            left.forEach(TestNode::start);
            cluster.vouchFor(left);
            cluster.commitAmong(left, "b");
            if (reboots) leader.loseSeal();

            leader.start();
            leader.changeHistory(() -> cluster.isolate(leader));
            assertThat(leader.consensus().details()).containsEntry("standing", "unconfirmed");
            cluster.wires.mend();
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a", "b");
            assertThat(leader.directory.resolve("log/damaged")).isNotEmptyDirectory();
        }
    }

    /** It knows nobody to ask, and those who call it have a leader, and so ask nobody. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoterThatWasAwayFollowsAlsoIfAllThatItKnewHaveBeenReplacedSince(boolean hasAStaleEvent) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode away = cluster.leader();
            List<TestNode> left = cluster.others(away);
            left.forEach(TestNode::kill);
            if (hasAStaleEvent) {
                away.offer("never committed");
                cluster.await("it to be stored", () -> away.log().head().position() == 2);
            }
            away.kill();
            left.forEach(TestNode::start);
            cluster.vouchFor(left);
            for (TestNode old : left) {
                TestNode newcomer = cluster.newNode();
                newcomer.nameVoters(cluster.running());
                newcomer.start();
                HistoryTest.change(
                        cluster,
                        () -> cluster.leader().consensus().replaceVoter(old.id, newcomer.id, newcomer.address));
                old.kill();
            }
            cluster.commit("b");

            away.start().changeHistory();

            cluster.awaitAllConfirmed();
            cluster.assertAllHold("a", "b");
        }
    }

    /** Its new process has not agreed to that history, which cannot commit without it. */
    @Test
    void aVoterWithAStaleEventThatRebootsInTheMiddleOfAVouchNeedsOnlyAnotherVouch() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode stale = cluster.leader();
            cluster.isolate(stale);
            stale.offer("never committed");
            cluster.await("it to be stored", () -> stale.log().head().position() == 2);
            cluster.commitAmong(cluster.others(stale), "b");
            TestNode base = cluster.leaderAmong(cluster.others(stale));
            cluster.nodes.forEach(TestNode::kill);
            cluster.wires.mend();
            List<TestNode> left = List.of(base.start(), stale.start());
            left.forEach(node -> Eventually.result(node.consensus().vouch(Vouch.PLAIN)));
            base.changeHistory(stale::kill);

            stale.start();
            cluster.await("its advice", () -> stale.waitingFor().contains("run `kestrel member vouch` here"));
            assertThat(stale.applied().historyChange).isNotDone();
            cluster.vouchFor(List.of(stale));
            cluster.vouchFor(left);

            cluster.commitAmong(left, "c");
            cluster.assertAllHold("a", "b", "c");
            assertThat(lineageOf(stale).ancestors()).allMatch(each -> each.followers() == Ancestor.Followers.EVERYONE);
        }
    }

    /** Entering a history would claim it, and it might be any cluster's. */
    @Test
    void aLogThatNamesNoOwnerIsNoBase() throws IOException {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");
            cluster.nodes.forEach(TestNode::kill);
            List<TestNode> left = cluster.nodes.subList(0, 2);
            for (TestNode node : left) TestCluster.asIfNeverOwned(node);
            left.forEach(TestNode::start);

            Eventually.result(left.getFirst().consensus().vouch(FOR_ALL));

            cluster.await("it to say so", () -> left.getFirst().waitingFor().contains("or has no owner"));
            assertThat(left).noneMatch(node -> node.applied().historyChange.isDone());
        }
    }

    @Test
    void aVouchBesideAVoterOfThePreviousReleaseIsRefusedWithAdvice() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.nodes.forEach(TestNode::kill);
            TestNode asked = cluster.nodes.getFirst().start();
            TestNode earlier = cluster.nodes.getLast();
            earlier.versions = new Versions("previous", 4, Versions.PREVIOUS_PROTOCOL, Versions.CURRENT.newestFormat());
            earlier.start();
            cluster.await(
                    "them to meet",
                    () -> String.valueOf(asked.consensus().details().get("votersHeard"))
                            .contains(earlier.id));

            assertThatThrownBy(() -> Eventually.result(asked.consensus().vouch(FOR_ALL)))
                    .hasMessageContainingAll(earlier.id + " still runs the previous release", "Nothing was changed");
        }
    }

    private static Lineage lineageOf(TestNode node) {
        return Objects.requireNonNull(node.consensus().lineage());
    }
}
