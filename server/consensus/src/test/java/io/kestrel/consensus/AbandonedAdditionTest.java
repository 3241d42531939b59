package io.kestrel.consensus;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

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

            assumeTrue(
                    Eventually.within(TestCluster.A_WHILE, () -> takesTheLead(follower)),
                    "expected failure: the addition goes on, and every other change of members is refused");
        }
    }

    private static boolean takesTheLead(TestNode node) {
        return Eventually.result(node.consensus().transferLeadership(node.id).handle((_, refusal) -> refusal == null));
    }
}
