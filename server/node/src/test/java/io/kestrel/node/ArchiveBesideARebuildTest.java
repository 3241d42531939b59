package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.config.ArchiveOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveBesideARebuildTest {
    /** Commits count on such a follower, so the archive must be able to. The leader would wait for six intervals. */
    @Test
    void aFollowerUploadsThoughItRebuildsItsIndex(@TempDir Path root) throws IOException {
        var location = new ArchiveLocation.Folder(Files.createDirectory(root.resolve("archive")));
        var archive = new ArchiveOptions(location, Duration.ofMillis(200), Duration.ofHours(1));
        try (var nodes = new WholeNodes(root, config -> config.withArchive(archive))) {
            nodes.found();
            nodes.sellThrough("n1", "seat:A1");
            String leader = nodes.leader();
            var followers =
                    WholeNodes.VOTERS.stream().filter(id -> !id.equals(leader)).toList();
            for (String follower : followers) {
                nodes.node(follower).state().indexer().hold(true);
                nodes.node(follower).state().indexer().rebuild("the test says so");
                await(() -> !nodes.status(follower).ready());
            }

            nodes.sellThrough(leader, "seat:A2");

            await(() -> followers.stream().map(nodes::status).anyMatch(ArchiveBesideARebuildTest::hasUploadedTheSale));
            assertThat(followers).noneMatch(id -> nodes.status(id).ready());
        }
    }

    private static boolean hasUploadedTheSale(NodeStatus voter) {
        return voter.details().get("archive") instanceof Map<?, ?> archive
                && Boolean.TRUE.equals(archive.get("uploads"))
                && String.valueOf(archive.get("position")).equals("2");
    }
}
