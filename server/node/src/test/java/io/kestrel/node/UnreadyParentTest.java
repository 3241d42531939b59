package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.NodeStatus;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreadyParentTest {
    @Test
    void aReadReplicaTakesAppendsWhileItsParentRebuildsItsIndex(@TempDir Path root) {
        try (var nodes = new WholeNodes(root)) {
            nodes.found();
            nodes.sellThrough("n1", "seat:A1");
            nodes.startReplica("r1");
            await(() -> nodes.status("r1").ready());
            await(() -> WholeNodes.VOTERS.stream()
                    .anyMatch(id -> id.equals(parentOf(nodes.status("r1"))) && !id.equals(nodes.leader())));
            String leader = nodes.leader();
            var followers =
                    WholeNodes.VOTERS.stream().filter(id -> !id.equals(leader)).toList();

            // Both, so that no move of the replica can help it.
            for (String follower : followers) {
                nodes.node(follower).state().indexer().hold(true);
                nodes.node(follower).state().indexer().rebuild("the test says so");
                await(() -> !nodes.status(follower).ready());
            }

            nodes.sellThrough("r1", "seat:A2");
            assertThat(followers).noneMatch(id -> nodes.status(id).ready());
        }
    }

    private static String parentOf(NodeStatus replica) {
        return replica.details().get("tree") instanceof Map<?, ?> tree ? String.valueOf(tree.get("parent")) : "";
    }
}
