package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.WholeNodes.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Vouch;
import io.kestrel.node.config.ArchiveOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two voters start with their volumes not mounted. The third has its own disk, but had missed the archive's last entry. */
@Tag("slow")
class EmptyMajorityTest {
    private static final List<String> EMPTIED = List.of("n2", "n3");

    private final Map<String, Path> ownDisks = new HashMap<>();

    @TempDir
    Path root;

    private WholeNodes nodes;

    @BeforeEach
    void sellASeatThatN1Misses() throws IOException {
        var location = new ArchiveLocation.Folder(Files.createDirectory(root.resolve("archive")));
        var options = new ArchiveOptions(location, Duration.ofMillis(200), Duration.ofHours(1));
        nodes = new WholeNodes(root, config -> config.withArchive(options));
        nodes.found();
        nodes.sellThrough("n1", "seat:A1");
        awaitEveryVoterAt(1);
        nodes.stop("n1");
        nodes.sellThrough("n2", "seat:A2");
        await(() -> nodes.status(nodes.leader()).details().get("archive") instanceof Map<?, ?> archive
                && String.valueOf(archive.get("position")).equals("2"));
        EMPTIED.forEach(nodes::stop);
        for (String id : EMPTIED) {
            ownDisks.put(id, nodes.disk(id));
            SealDirectory.usual().removeSealsOf(nodes.disk(id));
            nodes.mount(id, root.resolve("empty-" + id));
        }
    }

    @AfterEach
    void close() {
        nodes.close();
        EMPTIED.forEach(id -> SealDirectory.usual().removeSealsOf(root.resolve("empty-" + id)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theClusterGoesOnByItselfOnceTheirDisksAreBack(boolean n1Rebooted) {
        if (n1Rebooted) SealDirectory.usual().removeSealsOf(nodes.disk("n1"));
        UUID history = startAndCompare();

        EMPTIED.forEach(nodes::stop);
        ownDisks.forEach(nodes::mount);
        EMPTIED.forEach(nodes::start);

        awaitEveryVoterAt(2);
        assertThat(nodes.status("n1").history()).isEqualTo(history);
    }

    @Test
    void withoutThemOnlyAnAcceptedLossGoesOn() {
        UUID old = startAndCompare();
        forTwoSeconds(() -> {
            VOTERS.forEach(id -> vouch(id, false));
            assertThatNoneServes();
        });

        await(() -> {
            VOTERS.stream().filter(id -> old.equals(nodes.status(id).history())).forEach(id -> vouch(id, true));
            return VOTERS.stream().map(nodes::status).allMatch(NodeStatus::ready);
        });

        awaitEveryVoterAt(1);
        assertThat(nodes.status("n1").history()).isNotEqualTo(old);
    }

    private UUID startAndCompare() {
        VOTERS.forEach(nodes::start);
        await(() -> VOTERS.stream()
                .allMatch(id -> String.valueOf(nodes.status(id).waitingFor()).matches("its archive .*position 2.*")));
        forTwoSeconds(this::assertThatNoneServes);
        return Objects.requireNonNull(nodes.status("n1").history());
    }

    /** Long enough for many surveys, and for a verdict to be shown to the others. */
    private static void forTwoSeconds(Runnable step) {
        long untilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
        await(() -> {
            step.run();
            return System.nanoTime() - untilNanos > 0;
        });
    }

    private void assertThatNoneServes() {
        assertThat(VOTERS).noneMatch(id -> nodes.status(id).ready());
    }

    private void vouch(String id, boolean acceptLoss) {
        nodes.node(id)
                .administration()
                .vouch(Vouch.of(acceptLoss, false, false))
                .exceptionally(_ -> null)
                .join();
    }

    private void awaitEveryVoterAt(long position) {
        await(() -> VOTERS.stream()
                .map(nodes::status)
                .allMatch(status -> status.ready() && status.head().value() == position));
    }
}
