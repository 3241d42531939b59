package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.WholeNodes.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Vouch;
import io.kestrel.node.config.ArchiveOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Voters start while their archive does not answer. Who must wait for it, and who must not? */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class SilentArchiveTest {
    enum Silence {
        NO_FOLDER,
        BARE_MOUNT_POINT,
        SOMETHING_ELSE,
        ANOTHER_EMPTY_PLACE
    }

    private final Map<String, Path> places = new ConcurrentHashMap<>();
    private final Map<String, Path> snapshots = new HashMap<>();

    @TempDir
    Path root;

    private Path place;
    private WholeNodes nodes;

    @BeforeEach
    void found() throws IOException {
        place = Files.createDirectory(root.resolve("archive"));
        nodes = new WholeNodes(
                root,
                config -> config.withArchive(new ArchiveOptions(
                        new ArchiveLocation.Folder(places.getOrDefault(config.id(), place)),
                        Duration.ofMillis(200),
                        Duration.ofHours(1))));
        nodes.found();
        sell(1);
        await(() -> VOTERS.stream().allMatch(id -> Files.exists(noteOf(id))));
    }

    @AfterEach
    void close() {
        nodes.close();
    }

    @ParameterizedTest
    @EnumSource
    void disksThatWentBackElectNobodyAndTakeTheVerdictOnceItAnswers(Silence silence) throws IOException {
        takeSnapshots(VOTERS);
        sell(2);
        VOTERS.forEach(this::goBack);
        silence(silence);

        VOTERS.forEach(nodes::start);

        await(() -> VOTERS.stream().allMatch(this::waitsForTheArchive));
        assertThatNobodyIsElected();
        List<Object> lengths = lengthsOfTheLogs();
        endTheSilence();
        await(() -> VOTERS.stream().allMatch(this::hasTheVerdict));
        await(() -> lengthsOfTheLogs().equals(lengths));
    }

    @ParameterizedTest
    @EnumSource(names = {"BARE_MOUNT_POINT", "SOMETHING_ELSE"})
    void norDoDisksThatHaveNoNoteOfAnArchive(Silence silence) throws IOException {
        takeSnapshots(VOTERS);
        sell(2);
        VOTERS.forEach(this::goBack);
        for (String id : VOTERS) Files.delete(noteOf(id));
        silence(silence);

        VOTERS.forEach(nodes::start);

        await(() -> VOTERS.stream().allMatch(this::waitsForTheArchive));
        assertThatNobodyIsElected();
    }

    @Test
    void afterAPowerCutItsAnswerToOneVoterIsEnough() throws IOException {
        VOTERS.forEach(this::reboot);
        silence(Silence.NO_FOLDER);
        for (String id : List.of("n2", "n3")) places.put(id, root.resolve("out-of-reach"));
        VOTERS.forEach(nodes::start);
        await(() -> VOTERS.stream().allMatch(this::waitsForTheArchive));

        endTheSilence();

        awaitReady(VOTERS);
        nodes.sellThrough("n2", "seat:2");
    }

    /** The laggard keeps its seal, and would be elected by the other two. */
    @Test
    void aSealedMinorityIsNotEnough() throws IOException {
        takeSnapshots(List.of("n2", "n3"));
        nodes.sellThrough("n1", "seat:2");
        await(() -> nodes.status("n1").head().value() == 2);
        nodes.stop("n1");
        sell(3);
        List.of("n2", "n3").forEach(this::goBack);
        silence(Silence.NO_FOLDER);

        VOTERS.forEach(nodes::start);

        await(() -> waitsForTheArchive("n2") && waitsForTheArchive("n3"));
        await(() -> waitingFor("n1").contains("its archive does not answer"));
        assertThatNobodyIsElected();
        endTheSilence();
        await(() -> VOTERS.stream().allMatch(this::hasTheVerdict));
    }

    @Test
    void aSealedMajorityGoesOnWithoutIt() throws IOException {
        VOTERS.forEach(nodes::stop);
        silence(Silence.BARE_MOUNT_POINT);

        List.of("n1", "n2").forEach(nodes::start);

        nodes.sellThrough("n1", "seat:2");
        assertThat(place).isEmptyDirectory();
    }

    @Test
    void soDoesAVoterThatRebootsUnderALeaderAndItsVoteThenCounts() throws IOException {
        silence(Silence.NO_FOLDER);
        reboot("n3");

        nodes.start("n3");

        awaitReady(VOTERS);
        List.of("n1", "n2", "n3").forEach(nodes::stop);
        List.of("n2", "n3").forEach(nodes::start);
        nodes.sellThrough("n3", "seat:2");
    }

    @Test
    void anEndThatOnlyAVoterWhichIsDownCanHoldIsWaitedFor() throws IOException {
        takeSnapshots(List.of("n2"));
        nodes.stop("n1");
        sell(2);
        nodes.stop("n3");
        goBack("n2");

        List.of("n1", "n2").forEach(nodes::start);

        await(() -> waitingFor("n1").matches(".*position 2, .* none of the voters that answer.*"));
        nodes.start("n3");
        awaitReady(VOTERS);
        await(() -> VOTERS.stream().allMatch(id -> nodes.status(id).head().value() == 2));
    }

    @Test
    void aVoterOnAnEmptyDiskLearnsFromTheLogThatAnEmptyPlaceIsNoNewArchive() throws IOException {
        silence(Silence.BARE_MOUNT_POINT);
        nodes.stop("n1");
        nodes.mount("n1", root.resolve("empty"));

        nodes.start("n1");

        await(() -> warningsOf("n1").contains("was there, and is gone"));
        assertThat(place).isEmptyDirectory();
        await(() -> Files.exists(noteOf("n1")));
        VOTERS.forEach(this::reboot);
        VOTERS.forEach(nodes::start);
        await(() -> waitsForTheArchive("n1"));
    }

    @Test
    void aVouchEndsTheWaitAndItsHistoryCarriesTheArchiveOnOnceThatIsBack() throws IOException {
        UUID old = nodes.status("n1").history();
        VOTERS.forEach(this::reboot);
        silence(Silence.BARE_MOUNT_POINT);
        VOTERS.forEach(nodes::start);

        UUID next = vouchForAll();

        nodes.sellThrough("n1", "seat:2");
        await(() -> VOTERS.stream().allMatch(id -> warningsOf(id).contains("was there, and is gone")));
        assertThat(place).isEmptyDirectory();
        endTheSilence();
        sell(3);
        try (ObjectStore store = new ArchiveLocation.Folder(place).open()) {
            Archive archive = Archive.open(store, Duration.ZERO);
            assertThat(archive.history()).isEqualTo(next);
            assertThat(Lineage.parse(Objects.requireNonNull(archive.lineage())).parent())
                    .isEqualTo(old);
            assertThat(ArchiveReader.endOf(archive.log()).chain().position()).isEqualTo(3);
        }
    }

    @Test
    void disksThatGoBackToBeforeAVouchAreStoppedByTheArchiveThatItCarriedOn() throws IOException {
        takeSnapshots(VOTERS);
        VOTERS.forEach(this::reboot);
        silence(Silence.NO_FOLDER);
        VOTERS.forEach(nodes::start);
        vouchForAll();
        endTheSilence();
        sell(2);
        VOTERS.forEach(this::goBack);

        VOTERS.forEach(nodes::start);

        await(() -> VOTERS.stream().allMatch(this::hasTheVerdict));
    }

    @Test
    void aVouchForDisksThatHadGoneBackLeavesTheArchiveAsItIsAndIsCalledWrong() throws IOException {
        takeSnapshots(VOTERS);
        sell(2);
        VOTERS.forEach(this::goBack);
        List<Path> archived = FileKind.filesIn(place);
        silence(Silence.NO_FOLDER);
        VOTERS.forEach(nodes::start);
        vouchForAll();
        for (int seat = 3; seat <= 9; seat++) nodes.sellThrough("n1", "seat:" + seat);

        endTheSilence();

        await(() -> VOTERS.stream().allMatch(id -> warningsOf(id).contains("were vouched for had gone back")));
        nodes.sellThrough("n1", "seat:10");
        assertThat(FileKind.filesIn(place)).isEqualTo(archived);
    }

    @Test
    void aVouchIsRefusedIfTheArchiveShowsThatItWouldLoseASale() throws IOException {
        UUID old = nodes.status("n1").history();
        takeSnapshots(List.of("n1", "n2"));
        sell(2);
        List.of("n1", "n2").forEach(this::goBack);
        nodes.stop("n3");
        List.of("n1", "n2").forEach(nodes::start);
        await(() -> waitingFor("n1").contains("none of the voters")
                && waitingFor("n2").contains("none of the voters"));

        assertThat(nodes.node("n1").administration().vouch(Vouch.of(false, false, true)))
                .failsWithin(ScriptedNode.PATIENCE)
                .withThrowableOfType(ExecutionException.class)
                .withMessageContaining("archive");

        assertThat(nodes.status("n1").history()).isEqualTo(old);
    }

    /** As the status advises. Returns the new history. */
    private UUID vouchForAll() {
        await(() -> VOTERS.stream().allMatch(this::waitsForTheArchive));
        UUID old = nodes.status("n1").history();
        assertThat(nodes.node("n1").administration().vouch(Vouch.of(false, false, true)))
                .succeedsWithin(ScriptedNode.PATIENCE);
        await(() -> VOTERS.stream()
                .map(nodes::status)
                .allMatch(status -> status.ready() && !Objects.equals(status.history(), old)));
        return Objects.requireNonNull(nodes.status("n1").history());
    }

    private String warningsOf(String id) {
        return String.valueOf(nodes.status(id).details().get("warnings"));
    }

    private void sell(int position) {
        String leader = nodes.leader();
        nodes.sellThrough(leader, "seat:" + position);
        await(() -> nodes.status(leader).details().get("archive") instanceof Map<?, ?> archive
                && String.valueOf(archive.get("position")).equals(String.valueOf(position)));
    }

    private void takeSnapshots(List<String> voters) throws IOException {
        voters.forEach(nodes::stop);
        for (String id : voters) snapshots.put(id, nodes.copyDisk(id));
        voters.forEach(nodes::start);
        awaitReady(VOTERS);
    }

    private void goBack(String id) {
        reboot(id);
        nodes.mount(id, Objects.requireNonNull(snapshots.get(id)));
    }

    private void reboot(String id) {
        nodes.stop(id);
        SealDirectory.usual().removeSealsOf(nodes.disk(id));
    }

    private void silence(Silence how) throws IOException {
        Files.move(place, root.resolve("away"));
        switch (how) {
            case NO_FOLDER -> {}
            case BARE_MOUNT_POINT -> Files.createDirectory(place);
            case SOMETHING_ELSE -> Files.createFile(Files.createDirectory(place).resolve("holiday.jpg"));
            case ANOTHER_EMPTY_PLACE -> place = Files.createDirectory(root.resolve("another"));
        }
    }

    private void endTheSilence() throws IOException {
        Files.deleteIfExists(place.resolve("holiday.jpg"));
        Files.move(root.resolve("away"), place, StandardCopyOption.ATOMIC_MOVE);
    }

    /** For several election timeouts. */
    private void assertThatNobodyIsElected() {
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
        while (System.nanoTime() - endNanos < 0) {
            for (String id : VOTERS) {
                NodeStatus status = nodes.status(id);
                assertThat(status.role()).isEqualTo(NodeStatus.Role.FOLLOWER);
                assertThat(status.ready()).isFalse();
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    private List<Object> lengthsOfTheLogs() {
        return VOTERS.stream()
                .map(id -> nodes.status(id).details().getOrDefault("lastIndex", "unknown"))
                .toList();
    }

    private void awaitReady(List<String> voters) {
        await(() -> voters.stream().allMatch(id -> nodes.status(id).ready()));
    }

    private boolean waitsForTheArchive(String id) {
        return waitingFor(id).contains("needs an answer from its archive");
    }

    private boolean hasTheVerdict(String id) {
        return waitingFor(id).contains("its archive shows that this cluster has lost");
    }

    private String waitingFor(String id) {
        return String.valueOf(nodes.status(id).waitingFor());
    }

    private Path noteOf(String id) {
        return nodes.disk(id).resolve("archive-seen");
    }
}
