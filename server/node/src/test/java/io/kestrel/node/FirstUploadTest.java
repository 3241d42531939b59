package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.WholeNodes.VOTERS;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.node.config.ArchiveOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@EnabledOnOs(OS.LINUX)
class FirstUploadTest {
    @Test
    void aPowerCutBeforeItNeedsNoOperator(@TempDir Path root) throws IOException {
        Path place = Files.createDirectory(root.resolve("archive"));
        var archive =
                new ArchiveOptions(new ArchiveLocation.Folder(place), Duration.ofMillis(200), Duration.ofHours(1));
        var archives = new AtomicBoolean();
        var nodes = new WholeNodes(root, config -> config.withArchive(archives.get() ? archive : null));
        try {
            nodes.found();
            nodes.sellThrough("n1", "seat:1");
            VOTERS.forEach(nodes::stop);
            VOTERS.forEach(id -> SealDirectory.usual().removeSealsOf(nodes.disk(id)));
            Files.createDirectory(place.resolve(".kestrel"));
            archives.set(true);

            VOTERS.forEach(nodes::start);

            await(() -> nodes.status("n1").details().get("archive") instanceof Map<?, ?> status
                    && "1".equals(String.valueOf(status.get("position"))));
        } finally {
            nodes.close();
        }
    }

    @Test
    void aNewClusterClaimsItsFolder(@TempDir Path root) throws IOException {
        Path place = Files.createDirectory(root.resolve("archive"));
        var archive = new ArchiveOptions(new ArchiveLocation.Folder(place), Duration.ofHours(1), Duration.ofHours(1));
        var nodes =
                new WholeNodes(root, config -> config.withArchive(config.id().equals("n3") ? archive : null));
        try {
            // n3 is never the first to upload.
            nodes.found();

            await(() -> Files.isDirectory(place.resolve(".kestrel")));
        } finally {
            nodes.close();
        }
    }
}
