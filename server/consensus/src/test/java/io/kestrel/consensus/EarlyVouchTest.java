package io.kestrel.consensus;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator vouches for a node before the voter has started that knows of its last run. */
class EarlyVouchTest {
    @Test
    void oneWordIsEnough(@TempDir Path directory) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode early = cluster.nodes.getFirst();
            TestNode late = cluster.nodes.getLast();
            // Leaves the log as a power cut would, after the others had stored the barrier that names the run.
            Runnable dropItsBarrier = cluster.copyDisk(early);
            early.start();
            cluster.awaitAllConfirmed();
            long barrier = early.log().lastIndex();
            cluster.await("the barrier to spread", () -> late.log().lastIndex() >= barrier);
            cluster.nodes.reversed().forEach(TestNode::kill);
            dropItsBarrier.run();

            cluster.vouchFor(List.of(early.start(), late.start()));

            cluster.commitAmong(List.of(early, late), "b");
            cluster.assertAllHold("a", "b");
        }
    }
}
