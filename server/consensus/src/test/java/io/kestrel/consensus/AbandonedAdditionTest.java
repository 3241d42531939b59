package io.kestrel.consensus;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AbandonedAdditionTest {
    /** The newcomer never becomes fit, like one that needs days to build its index. */
    @Test
    void anAdditionWhoseCallerHasLeftBlocksNoOtherChange(@TempDir Path directory) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode follower = cluster.others(cluster.leader()).getFirst();
            TestNode newcomer = cluster.newNode();
            newcomer.serves = false;
            newcomer.start();
            CompletableFuture<Void> addition = cluster.leader().consensus().addVoter(newcomer.id, newcomer.address);
            cluster.await("it to be fed", () -> newcomer.log().lastIndex() > 0 || addition.isDone());

            addition.cancel(true);

            cluster.await("another change to be made", () -> takesTheLead(follower));
        }
    }

    private static boolean takesTheLead(TestNode node) {
        return Eventually.result(node.consensus().transferLeadership(node.id).handle((_, refusal) -> refusal == null));
    }
}
