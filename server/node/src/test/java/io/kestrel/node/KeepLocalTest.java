package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Snapshot;
import io.kestrel.node.config.ArchiveOptions;
import io.kestrel.node.config.KeepLocal;
import io.kestrel.node.heal.FolderCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@SuppressWarnings("NullAway.Init")
class KeepLocalTest {
    private static final int KEPT_BYTES = 16 << 10;

    @TempDir
    Path dir;

    private WholeNodes nodes;
    private @Nullable KeepLocal keep = KeepLocal.ofSize(KEPT_BYTES);
    private @Nullable Path votersArchive;
    private @Nullable Path replicasArchive;
    private int sold;

    @BeforeEach
    void prepare() {
        nodes = new WholeNodes(dir, config -> {
            Path archive = config.peer().self().voter() ? votersArchive : replicasArchive;
            return archive == null
                    ? config
                    : config.withArchive(new ArchiveOptions(
                            new ArchiveLocation.Folder(archive), Duration.ofMillis(200), Duration.ofHours(1)));
        });
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void itDropsAsTheLogGrowsAndAnswersAsAVoterDoesAlsoAfterARestartWithoutTheOption() throws IOException {
        nodes.found();
        start("s1");
        sell(150);
        await(() -> firstPosition("s1") > sold * 8L / 10);
        assertAnswersAsAVoter("s1");
        assertThat(figure("s1", "peerBytes")).isPositive();

        long fetched = figure("s1", "peerBytes");
        nodes.stop("s1");
        assertThat(FolderCheck.of(nodes.disk("s1"), _ -> {}).problems()).isEmpty();
        keep = null;
        start("s1");
        assertThat(nodes.node("s1").administration().verify().join().problems()).isEmpty();
        assertThat(figure("s1", "peerBytes"))
                .as("neither a start nor an audit reads the old log")
                .isLessThan(fetched / 2);
        assertAnswersAsAVoter("s1");
    }

    @Test
    void aNewOrLongAbsentReplicaNeverWritesTheOldLog() {
        nodes.found();
        for (int round = 0; round < 2; round++) {
            sell(150);
            startWithoutWaiting("s1");
            await(() -> nodes.node("s1").state().log().head().position() > sold / 4L * 3);
            assertThat(firstPosition("s1")).isGreaterThan(sold / 4L * 3);
            assertAnswersAsAVoter("s1");
            nodes.stop("s1");
        }
    }

    @Test
    void aSearchByTimeFetchesOnlyWhereItsAnswerLies() {
        nodes.found();
        start("s1");
        sell(150);
        await(() -> firstPosition("s1") > sold * 8L / 10
                && nodes.node("s1").state().indexed().head() == sold);
        List<StoredEvent> all = everything("n1");
        long fetched = figure("s1", "peerBytes");

        assertCountsSince(all.getLast().timestampMillis(), all);
        assertThat(figure("s1", "peerBytes")).as("a recent time needs no fetch").isEqualTo(fetched);
        assertCountsSince(all.get(sold / 3).timestampMillis(), all);
        long forOneTime = figure("s1", "peerBytes") - fetched;
        assertThat(everything("s1")).isEqualTo(all);
        assertThat(forOneTime).isPositive().isLessThan((figure("s1", "peerBytes") - fetched) / 3);
        for (StoredEvent stored : all) {
            assertCountsSince(stored.timestampMillis(), all);
            assertCountsSince(stored.timestampMillis() + 1, all);
        }
    }

    private void assertCountsSince(long millis, List<StoredEvent> all) {
        Selection count = Selection.count(Query.ALL).since(Instant.ofEpochMilli(millis));
        assertThat(nodes.node("s1")
                        .store()
                        .snapshot(Consistency.ANY, ScriptedNode.caller())
                        .join()
                        .select(count)
                        .count())
                .isEqualTo(all.stream()
                        .filter(stored -> stored.timestampMillis() >= millis)
                        .count());
    }

    @Test
    void anAgeGoesByTheEventsTimestamps() {
        keep = KeepLocal.ofAge(Duration.ofHours(1));
        nodes.found();
        sell(40);
        start("s1");
        assertAnswersAsAVoter("s1");
        assertThat(firstPosition("s1")).isOne();
        nodes.clockErrors.put("s1", Duration.ofHours(2));
        await(() -> firstPosition("s1") > sold * 8L / 10);
        assertAnswersAsAVoter("s1");
    }

    @Test
    void itDropsOnlyWhatTheArchiveHoldsAndReadsThatWithNoVoter() throws IOException {
        votersArchive = Files.createDirectory(dir.resolve("archive"));
        Path mount = dir.resolve("mount");
        replicasArchive = mount;
        nodes.found();
        start("s1");
        sell(100);
        await(() -> warnings("s1").contains("it keeps more of its log than --keep-local says: the archive"));
        assertThat(firstPosition("s1")).isOne();
        startWithoutWaiting("s2");
        await(() -> String.valueOf(nodes.status("s2").waitingFor()).contains("where its log is to begin (the archive"));

        Files.createSymbolicLink(mount, votersArchive);
        await(() -> firstPosition("s1") > sold * 7L / 10);
        assertAnswersAsAVoter("s2");
        List<StoredEvent> all = everything("n1");
        nodes.stop("s2");
        WholeNodes.VOTERS.forEach(nodes::stop);
        assertThat(read("s1", Selection.events(Query.ALL), Consistency.ANY)).isEqualTo(all);
        assertThat(figure("s1", "archiveBytes")).isPositive();
        assertThat(figure("s1", "peerBytes")).isZero();
    }

    @Test
    void aDamagedArchiveIsPassedOverAndReported() throws IOException {
        votersArchive = Files.createDirectory(dir.resolve("archive"));
        replicasArchive = votersArchive;
        nodes.found();
        start("s1");
        sell(100);
        await(() -> firstPosition("s1") > sold * 7L / 10);
        for (Path file : FileKind.filesIn(votersArchive)) {
            if (file.toString().contains(".full.")) flipABit(file);
        }
        assertAnswersAsAVoter("s1");
        assertThat(warnings("s1")).contains("it cannot fetch old events from the archive");
    }

    @Test
    void withNoSourceAnOldReadIsUnavailableAndTheRestIsAnswered() {
        nodes.found();
        start("s1");
        sell(100);
        await(() -> firstPosition("s1") > sold * 7L / 10
                && nodes.node("s1").state().indexed().head() == sold);
        WholeNodes.VOTERS.forEach(nodes::stop);

        for (Selection selection :
                List.of(Selection.events(Query.ALL), Selection.events(Query.ALL).backwards()))
            assertThatThrownBy(() -> read("s1", selection, Consistency.ANY))
                    .cause()
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContainingAll("keeps only the recent log", "n1: ", "n2: ", "n3: ");
        assertThatThrownBy(() -> backup("s1"))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("keeps only the recent log");
        assertThat(read("s1", Selection.events(Query.ALL).after(Position.of(sold - 1)), Consistency.ANY))
                .hasSize(1);
        assertThat(nodes.node("s1")
                        .store()
                        .read(new Read(List.of(Selection.count(Query.ALL)), Consistency.ANY), caller())
                        .join()
                        .first()
                        .count())
                .isEqualTo(sold);
        assertThat(figure("s1", "failedFetches")).isPositive();

        WholeNodes.VOTERS.forEach(nodes::start);
        assertAnswersAsAVoter("s1");
    }

    @Test
    void aLostIndexOrDamagedWaypointsOrADamagedStartHeal() throws IOException {
        nodes.found();
        start("s1");
        sell(100);
        await(() -> firstPosition("s1") > sold * 7L / 10);
        for (String name : List.of("log/waypoints", "log/start", "index/CURRENT")) {
            nodes.stop("s1");
            flipABit(nodes.disk("s1").resolve(name));
            assertThat(FolderCheck.of(nodes.disk("s1"), _ -> {}).problems())
                    .as(name)
                    .isNotEmpty();
            start("s1");
            nodes.node("s1").administration().verify().join();
            assertAnswersAsAVoter("s1");
            assertThat(firstPosition("s1")).isGreaterThan(sold * 7L / 10);
        }
        nodes.stop("s1");
        assertThat(FolderCheck.of(nodes.disk("s1"), _ -> {}).problems()).isEmpty();
    }

    @Test
    void aVoterRefusesItsLog() throws IOException {
        nodes.found();
        sell(60);
        start("s1");
        nodes.stop("s1");
        nodes.stop("n3");
        nodes.moveToNewMachine("n3");
        Files.move(
                nodes.disk("s1").resolve("log"),
                Files.createDirectory(nodes.disk("n3")).resolve("log"));
        assertThatThrownBy(() -> nodes.start("n3")).hasMessageContaining("a voter needs the whole log");
    }

    @Test
    void theLogOfAnotherClusterIsSetAsideWhole() throws IOException {
        Path foreign = dir.resolve("foreign");
        WholeNodes own = nodes;
        try (var other = new WholeNodes(dir.resolve("other"))) {
            nodes = other;
            other.found();
            sell(60);
            start("s1");
            other.stop("s1");
            Files.move(other.disk("s1").resolve("log"), foreign);
        } finally {
            nodes = own;
        }
        sold = 0;
        nodes.found();
        sell(100);
        start("s1");
        nodes.stop("s1");
        Disk.deleteTree(nodes.disk("s1").resolve("log"));
        Files.move(foreign, nodes.disk("s1").resolve("log"));
        start("s1");
        assertAnswersAsAVoter("s1");
        assertThat(nodes.disk("s1").resolve("log/damaged")).isNotEmptyDirectory();
    }

    @Test
    void agesAndSizesAreReadAsOperatorsWriteThem() {
        assertThat(KeepLocal.parse("7d")).isEqualTo(KeepLocal.ofAge(Duration.ofDays(7)));
        assertThat(KeepLocal.parse("1.5h"))
                .isEqualTo(KeepLocal.parse("90m"))
                .isEqualTo(KeepLocal.ofAge(Duration.ofMinutes(90)));
        assertThat(KeepLocal.parse("500GB"))
                .isEqualTo(KeepLocal.parse("0.5 tb"))
                .isEqualTo(KeepLocal.ofSize(500_000_000_000L));
        assertThat(KeepLocal.parse("20GiB")).isEqualTo(KeepLocal.parse("20Gi")).isEqualTo(KeepLocal.ofSize(20L << 30));
        for (String wrong : List.of("", "7", "500M", "-1d", "1w", "d", "1e9GB", "7d,1GB", "99999999999999999999d"))
            assertThat(KeepLocal.parse(wrong)).as(wrong).isNull();
    }

    private void assertAnswersAsAVoter(String id) {
        assertThat(everything(id)).hasSize(sold).isEqualTo(everything("n1"));
        for (Selection selection : List.of(
                Selection.events(Query.tagged("fan:3")),
                Selection.events(Query.tagged("fan:4")).backwards().limit(20),
                Selection.events(Query.tagged("seat:7")).limit(1)))
            assertThat(read(id, selection, Consistency.ANY))
                    .isNotEmpty()
                    .isEqualTo(read("n1", selection, Consistency.ANY));
        assertThat(backup(id)).containsExactlyElementsOf(backup("n1"));

        Snapshot snapshot =
                nodes.node(id).store().snapshot(Consistency.ANY, caller()).join();
        List<StoredEvent> paged = new ArrayList<>();
        Matches page;
        do {
            page = snapshot.select(Selection.events(Query.ALL).after(Position.of(paged.size())));
            paged.addAll(page.events());
        } while (page.truncated());
        assertThat(paged).isEqualTo(everything("n1"));
    }

    private List<byte[]> backup(String id) {
        return nodes.node(id)
                .administration()
                .batchesAfter(new byte[ChainHead.BYTES])
                .batches();
    }

    private List<StoredEvent> everything(String id) {
        var events = new AtomicReference<List<StoredEvent>>();
        await(() -> {
            try {
                events.set(read(id, Selection.events(Query.ALL), Consistency.FRESH));
            } catch (CompletionException failure) {
                assertThat(failure).hasCauseInstanceOf(UnavailableException.class);
            }
            return events.get() != null;
        });
        return Objects.requireNonNull(events.get());
    }

    private List<StoredEvent> read(String id, Selection selection, Consistency consistency) {
        return List.copyOf(nodes.node(id)
                .store()
                .read(new Read(List.of(selection), consistency), caller())
                .join()
                .first()
                .events());
    }

    /** Five seats at a time, in a kilobyte that does not compress. */
    private void sell(int orders) {
        for (int order = 0; order < orders; order++) {
            List<Event> seats = new ArrayList<>();
            for (int i = 0; i < 5; i++) {
                byte[] data = new byte[200];
                new Random(++sold).nextBytes(data);
                seats.add(Event.of("Sold", "seat:" + sold, "fan:" + sold % 13).withData(Data.wrap(data)));
            }
            Group sale = Group.of(Append.of(seats).withKey("order-" + sold));
            await(() -> nodes.node("n1").store().append(sale, caller()).join().getFirst()
                    instanceof AppendResult.Committed);
        }
    }

    private void start(String id) {
        startWithoutWaiting(id);
        await(() -> nodes.status(id).ready());
    }

    private void startWithoutWaiting(String id) {
        nodes.startReplica(id, keep);
    }

    private long firstPosition(String id) {
        return figure(id, "firstPosition");
    }

    private long figure(String id, String name) {
        Map<?, ?> local =
                (Map<?, ?>) Objects.requireNonNull(nodes.status(id).details().get("localLog"));
        return (Long) Objects.requireNonNull(local.get(name));
    }

    private String warnings(String id) {
        return String.valueOf(nodes.status(id).details().get("warnings"));
    }

    private static Caller caller() {
        return Caller.within(1, Duration.ofSeconds(30));
    }

    private static void flipABit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }
}
