package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The folder {@code log} is a link to a disk that holds other nodes' logs too. */
class LinkedLogTest {
    @Test
    void aNodeDiscardsItsOwnUnfinishedCopiesAndTouchesNothingBesideItsLog(@TempDir Path root) throws IOException {
        Path log = Files.createDirectories(root.resolve("disk/n1"));
        Path folder = Files.createDirectories(root.resolve("n1"));
        Files.createSymbolicLink(folder.resolve("log"), log);
        Path neighbours = Files.createDirectories(root.resolve("disk/log.incoming"));
        Path own = Files.createDirectories(log.resolve("incoming"));
        Path ownIndex = Files.createDirectories(folder.resolve("index.incoming"));

        try (var voters = new InProcessVoters(root, 1)) {
            await(() -> Files.notExists(ownIndex));

            assertThat(neighbours).exists();
            assertThat(own).doesNotExist();
            assertThat(voters.fatal).isEmpty();
        }
    }
}
