package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.node.config.ArchiveOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReturningArchiveTest {
    /** Enough for twenty segments. */
    private static final int SALES = 120;

    @Test
    void itIsNotCalledGoneWhileItCatchesUp(@TempDir Path root) throws IOException {
        Path place = root.resolve("archive");
        var archive =
                new ArchiveOptions(new ArchiveLocation.Folder(place), Duration.ofMillis(200), Duration.ofHours(1));
        try (var voters = new InProcessVoters(root, 1)) {
            voters.stop("n1");
            voters.start("n1", voters.folder("n1"), config -> config.withArchive(archive));
            voters.sell(SALES);
            await(() -> archiveOf(voters).toString().contains("There is no such folder"));

            Files.createDirectory(place);

            await(() -> {
                Map<?, ?> said = archiveOf(voters);
                long archived = said.get("position") instanceof Number position ? position.longValue() : 0;
                if (archived > 0) assertThat(said.toString()).doesNotContain("There is no such folder");
                return archived == SALES;
            });
        }
    }

    private static Map<?, ?> archiveOf(InProcessVoters voters) {
        return voters.status("n1").details().get("archive") instanceof Map<?, ?> archive ? archive : Map.of();
    }
}
