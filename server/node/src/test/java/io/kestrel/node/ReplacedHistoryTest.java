package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.WholeNodes.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Archive;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.log.io.Disk;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Vouch;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.ArchiveOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The old voters of a cluster that a restore or a promotion has replaced. */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class ReplacedHistoryTest {
    private final Map<String, Path> places = new ConcurrentHashMap<>();

    @TempDir
    Path root;

    private Duration interval = Duration.ofMillis(200);
    private Path place;
    private WholeNodes nodes;

    @BeforeEach
    void found() throws IOException {
        place = Files.createDirectory(root.resolve("archive"));
        nodes = new WholeNodes(
                root,
                config -> config.withArchive(new ArchiveOptions(
                        new ArchiveLocation.Folder(places.getOrDefault(config.id(), place)),
                        interval,
                        Duration.ofHours(1))));
        nodes.found();
        nodes.sellThrough("n1", "seat:1");
        await(() -> VOTERS.stream().allMatch(id -> Files.exists(nodes.disk(id).resolve("archive-seen"))));
    }

    @AfterEach
    void close() {
        nodes.close();
    }

    @Test
    void thoseThatStillRunStopUntilTheMarkAndTheirNotesAreRemoved() throws IOException {
        mark(place);

        awaitThatAllStop();

        VOTERS.forEach(nodes::stop);
        Path away = Files.move(place, root.resolve("away"));
        VOTERS.forEach(nodes::start);
        awaitThatAllStop();

        VOTERS.forEach(nodes::stop);
        Files.move(away, place);
        try (Stream<Path> marks = Files.find(place, 3, (path, _) -> path.endsWith("ends/-replaced"))) {
            Disk.deleteTree(marks.findAny().orElseThrow());
        }
        for (String id : VOTERS) Files.delete(nodes.disk(id).resolve("replaced"));
        VOTERS.forEach(nodes::start);
        nodes.sellThrough("n2", "seat:2");
    }

    @Test
    void afterAPowerCutOneThatSeesTheMarkStopsThemAll() throws IOException {
        VOTERS.forEach(this::reboot);
        mark(place);
        for (String id : List.of("n2", "n3")) places.put(id, root.resolve("out-of-reach"));

        VOTERS.forEach(nodes::start);

        awaitThatAllStop();
    }

    /** No look at the archive is due, as if that were slow. To the voters, a minute passes between two instructions. */
    @Test
    void thoseThatStoodStillSellNothingBeforeTheyHaveAsked() throws IOException {
        interval = Duration.ofHours(1);
        VOTERS.forEach(nodes::stop);
        VOTERS.forEach(nodes::start);
        VOTERS.forEach(id -> nodes.sellThrough(id, "seat:" + id));
        nodes.letPass(Duration.ofMinutes(1));
        VOTERS.forEach(id -> nodes.sellThrough(id, "seat:later-" + id));
        mark(place);

        nodes.letPass(Duration.ofMinutes(1));

        VOTERS.forEach(this::assertThatItSellsNothing);
        awaitThatAllStop();
    }

    @Test
    void aVouchWhileTheArchiveIsAwayDoesNotShakeItOff() throws IOException {
        UUID old = nodes.status("n1").history();
        VOTERS.forEach(this::reboot);
        mark(place);
        Path away = Files.move(place, root.resolve("away"));
        VOTERS.forEach(nodes::start);
        await(() -> VOTERS.stream().allMatch(id -> waitingFor(id).contains("needs an answer from its archive")));
        assertThat(nodes.node("n1").administration().vouch(Vouch.of(false, false, true)))
                .succeedsWithin(ScriptedNode.PATIENCE);
        await(() -> VOTERS.stream()
                .map(nodes::status)
                .allMatch(status -> status.ready() && !Objects.equals(status.history(), old)));

        Files.move(away, place);

        awaitThatAllStop();
    }

    /** As when the old machines get the new cluster's settings. */
    @Test
    void theArchiveOfTheirSuccessorStopsThemToo() throws IOException {
        UUID old = Objects.requireNonNull(nodes.status("n1").history());
        VOTERS.forEach(nodes::stop);
        UUID next = UUID.randomUUID();
        Path later = Files.createDirectory(root.resolve("later"));
        try (ObjectStore first = new ArchiveLocation.Folder(place).open();
                ObjectStore second = new ArchiveLocation.Folder(later).open()) {
            Fork fork = Fork.promoting(
                    old, Archive.open(first, Duration.ZERO).log().end().lastListed(), true);
            Archive.of(next, Archive.Kind.CLUSTER, second, Duration.ZERO)
                    .carriedOnBy(next, 1, Lineage.of(next, fork, null, Set.of()).toBytes());
        }
        place = later;

        VOTERS.forEach(nodes::start);

        awaitThatAllStop();
    }

    private static void mark(Path place) throws IOException {
        try (ObjectStore store = new ArchiveLocation.Folder(place).open()) {
            Archive.open(store, Duration.ZERO).markReplaced();
        }
    }

    private void awaitThatAllStop() {
        await(() -> VOTERS.stream().allMatch(id -> waitingFor(id).contains("has replaced this cluster")));
        for (String id : VOTERS) {
            assertThat(nodes.status(id).ready()).isFalse();
            assertThatItSellsNothing(id);
        }
    }

    private void assertThatItSellsNothing(String id) {
        Group sale = Group.of(Append.of(Event.of("Sold", "seat:again")));
        assertThat(nodes.node(id)
                        .store()
                        .append(sale, Caller.within(1, Duration.ofMillis(200)))
                        .join()
                        .getFirst())
                .isNotInstanceOf(AppendResult.Committed.class);
    }

    private void reboot(String id) {
        nodes.stop(id);
        SealDirectory.usual().removeSealsOf(nodes.disk(id));
    }

    private String waitingFor(String id) {
        return String.valueOf(nodes.status(id).waitingFor());
    }
}
