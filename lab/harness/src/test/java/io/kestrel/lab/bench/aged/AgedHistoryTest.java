package io.kestrel.lab.bench.aged;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.ContentCheck;
import io.kestrel.index.EventIndex;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.LogDigest;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.index.tags.TagAudit;
import io.kestrel.lab.bench.load.Ids;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.scale.Past;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.read.BatchCursor;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.HistoryIds;
import io.kestrel.tickets.TicketEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgedHistoryTest {
    private static final AgedModel MODEL = new AgedModel(200_000);

    @TempDir
    Path folder;

    private final List<String> said = new CopyOnWriteArrayList<>();

    @Test
    void theIndexPassesTheCheckThatANodeMakesAgainstItsLog() {
        assertThat(history(MODEL, 1).provide(said::add)).isGreaterThanOrEqualTo(SortedRuns.COUNT);

        try (SegmentLog log = SegmentLog.open(folder.resolve("log"), MODEL.applyTo(LogOptions.defaults()))) {
            var digest = new LogDigest();
            BatchCursor batches = log.batchesAfter(log.chainAt(0));
            while (batches.next() instanceof Batch batch) digest.add(batch);
            ContentCheck.require(
                    folder.resolve("index"), AgedIndex.options(MODEL), log.head(), digest.value(), () -> {});
        }
    }

    @Test
    void itsTagSummariesAreThoseOfAllItsPostingsAndLieInSeveralRuns() {
        history(MODEL, 1).provide(said::add);

        try (var index = EventIndex.openWithoutFlushing(
                        new RocksStore(folder.resolve("index"), AgedIndex.options(MODEL)),
                        AgedIndex.options(MODEL),
                        () -> 0,
                        ChainHead.EMPTY);
                TagAudit audit = index.summaries().audit()) {
            assertThat(index.summaries().isWhole()).isTrue();
            assertThat(index.summaries().runs()).isEqualTo(5);
            while (!audit.isOver()) audit.step();
        }
    }

    @Test
    void everySeatAndFanOfTheOnSaleHasAPastWhateverTheSeed() {
        history(MODEL, 1).provide(said::add);

        OnSalePlan plan = plan(2);
        Ids ids = Fans.of(MODEL, plan).ofOnSale();
        LogOptions logOptions = MODEL.applyTo(LogOptions.defaults());
        try (SegmentLog log = SegmentLog.open(folder.resolve("log"), logOptions);
                EventIndex index = EventIndex.open(
                        folder.resolve("index"),
                        AgedIndex.options(MODEL),
                        () -> log.head().position())) {
            IndexFiles files = new IndexFiles(index.database(), AgedIndex.options(MODEL));
            for (int fan = 0; fan < plan.fans(); fan++)
                assertThat(files.readTail(Name.tag("fan:" + ids.fans().apply(fan)).bytes)
                                .after())
                        .isPositive();
            for (int rank = 0; rank < plan.shows(); rank++) {
                for (int seat = 0; seat < Ids.mostSeats(plan, rank); seat++) {
                    long last = files.readTail(Name.tag("seat:" + ids.show(rank) + "/" + seat).bytes)
                            .newest();
                    assertThat(log.event(last).event().type()).isEqualTo(TicketEvents.RELEASED);
                }
            }
        }
    }

    @Test
    void theWarmUpTouchesNoFanOfTheOnSale() {
        for (int active : new int[] {4_000, 3_333}) {
            var fans = new Fans(8_000, active);
            assertThat(IntStream.range(0, active)
                            .boxed()
                            .flatMap(fan -> Stream.of(
                                    fans.ofOnSale().fans().apply(fan),
                                    fans.ofWarmUp().fans().apply(fan)))
                            .distinct()
                            .count())
                    .isEqualTo(2L * active);
        }
    }

    @Test
    void itIsBuiltAgainOnlyForAnotherModel() {
        history(MODEL, 1).provide(_ -> {});

        history(MODEL, 2).provide(said::add);
        assertThat(said).singleElement().asString().startsWith("Using");

        history(new AgedModel(100_000), 2).provide(said::add);
        assertThat(said.get(1)).startsWith("Building");
    }

    @Test
    void aNodesDataFolderIsNeverTakenForOne() throws IOException {
        Path precious =
                Files.writeString(Files.createDirectory(folder.resolve("log")).resolve("1.log"), "events");

        assertThatThrownBy(() -> history(MODEL, 1).provide(said::add))
                .hasMessageContaining("neither empty nor an aged history");
        assertThat(precious).exists();
    }

    /** The low bits of this seed are those of the id of a fork. Clients would wait for ever to hear of its ancestors. */
    @Test
    void noSeedMakesThePastLookLikeAFork() {
        var past = new Past("c", Map.of("n1", "127.0.0.1:1"), plan(0x3EA2798F), 300);

        assertThat(HistoryIds.hasParent(past.history())).isFalse();
    }

    private AgedHistory history(AgedModel model, long seed) {
        return new AgedHistory(folder, model, new Past("c", Map.of("n1", "127.0.0.1:1"), plan(seed), 300));
    }

    private static OnSalePlan plan(long seed) {
        return OnSalePlan.scaled(0.001, seed);
    }
}
