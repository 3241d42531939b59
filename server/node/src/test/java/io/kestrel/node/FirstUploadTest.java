package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.WholeNodes.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.node.config.ArchiveOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    void turningItOnWithNoSealsWaitsForTheStepThatTheStatusNames(@TempDir Path root) throws IOException {
        Path place = Files.createDirectory(root.resolve("archive"));
        var archive = new AtomicReference<ArchiveOptions>();
        var nodes = new WholeNodes(root, config -> config.withArchive(archive.get()));
        try {
            nodes.found();
            nodes.sellThrough("n1", "seat:1");
            UUID history = nodes.status("n1").history();
            VOTERS.forEach(nodes::stop);
            VOTERS.forEach(id -> SealDirectory.usual().removeSealsOf(nodes.disk(id)));
            archive.set(
                    new ArchiveOptions(new ArchiveLocation.Folder(place), Duration.ofMillis(200), Duration.ofHours(1)));
            VOTERS.forEach(nodes::start);
            Matcher advice = Pattern.compile("create an empty folder named `(.+?)` in it")
                    .matcher("");
            await(() -> VOTERS.stream()
                    .allMatch(id -> advice.reset(String.valueOf(nodes.status(id).waitingFor()))
                            .find()));
            assertThat(place).isEmptyDirectory();

            Files.createDirectory(place.resolve(advice.group(1)));

            await(() -> VOTERS.stream().allMatch(id -> nodes.status(id).ready()));
            nodes.sellThrough("n1", "seat:2");
            await(() -> nodes.status("n1").details().get("archive") instanceof Map<?, ?> status
                    && "2".equals(String.valueOf(status.get("position"))));
            assertThat(nodes.status("n1").history()).isEqualTo(history);
        } finally {
            nodes.close();
        }
    }

    /** Founders that are killed have no seals yet, so only the claim lets them go on. */
    @Test
    void aFounderClaimsItsFolderBeforeTheHistoryBegins(@TempDir Path root) throws IOException {
        Path place = Files.createDirectory(root.resolve("archive"));
        var archive = new ArchiveOptions(new ArchiveLocation.Folder(place), Duration.ofHours(1), Duration.ofHours(1));
        try (var nodes = new WholeNodes(root, config -> config.withArchive(archive))) {
            nodes.start("n1");
            assertThat(place).isEmptyDirectory();

            assertThat(nodes.node("n1").administration().found()).failsWithin(ScriptedNode.PATIENCE);

            assertThat(nodes.status("n1").history()).isNull();
            await(() -> Files.isDirectory(place.resolve(".kestrel")));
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
