package io.kestrel.consensus;

import io.kestrel.model.Vouch;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The voter with the longest log is silent while the others accept a loss. */
@Tag("slow")
class SilentDuringALossTest {
    private static final Vouch ACCEPTING_LOSS = Vouch.of(true, false, true);

    @TempDir
    Path directory;

    @Test
    void itFollowsIfItsLastEntriesHoldNoBatch() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode silent = acceptALossWithoutTheLeader(cluster, leader -> {
                var _ = leader.consensus().barrier(leader.applied().leaderTerm);
            });

            assertFollows(cluster, silent);
        }
    }

    @Test
    void orIfItWasToldToAcceptTheLossToo() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode silent = acceptALossWithoutTheLeader(cluster, leader -> leader.offer("only here"));
            Eventually.result(silent.consensus().vouch(ACCEPTING_LOSS));

            assertFollows(cluster, silent);
        }
    }

    /** The lost disk may have helped to acknowledge that event, so a whole node keeps a copy and raises an alarm. */
    @Test
    void orWithNoWordAtAll() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode silent = acceptALossWithoutTheLeader(cluster, leader -> leader.offer("only here"));

            assertFollows(cluster, silent);
        }
    }

    private static void assertFollows(TestCluster cluster, TestNode silent) {
        cluster.wires.mend();
        silent.changeHistory();
        cluster.awaitAllConfirmed();
        cluster.assertAllHold("before", "after");
    }

    private static TestNode acceptALossWithoutTheLeader(TestCluster cluster, Consumer<TestNode> addAnEntry) {
        cluster.commit("before");
        cluster.assertAllHold("before");
        TestNode silent = cluster.leader();
        List<TestNode> rest = cluster.others(silent);
        rest.forEach(node -> node.network().close());
        long shared = silent.raft().lastIndex();
        addAnEntry.accept(silent);
        cluster.await("it to be stored", () -> silent.log().lastIndex() > shared);
        cluster.nodes.forEach(TestNode::kill);
        rest.getLast().wipe();
        cluster.isolate(silent);
        cluster.nodes.forEach(TestNode::start);
        cluster.await("the empty one to join", () -> rest.getLast().consensus().history() != null);
        Eventually.result(rest.getFirst().consensus().vouch(ACCEPTING_LOSS));
        rest.forEach(TestNode::changeHistory);
        cluster.commitAmong(rest, "after");
        return silent;
    }
}
