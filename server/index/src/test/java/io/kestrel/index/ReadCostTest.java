package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a question may cost, counted in look-ups in the files rather than in time. */
class ReadCostTest {
    private static final int EVENTS = 60_000;
    private static final long ALL = Long.MAX_VALUE;
    private static final long NOW = RandomTraffic.START_MILLIS + EVENTS;
    private static final String FAR_FUTURE_KEY = RandomTraffic.timedKey((1L << 48) - 1, 1);
    private static final String NEAR_FUTURE_KEY = RandomTraffic.timedKey(NOW + 5, 1);
    private static final IndexOptions OPTIONS =
            IndexOptions.TINY.withMemoryBytes(1 << 20).withFlushAge(Duration.ofDays(1));

    @TempDir
    static Path folder;

    private EventIndex index;
    private IndexView view;

    /** Every event is on one show. Only the first and the last two are refunds. */
    @BeforeAll
    static void sellOutAShow() {
        try (var index = open()) {
            sellOut(index::add);
        }
    }

    private static void sellOut(Consumer<Batch> index) {
        var history = new History(ChainHead.EMPTY);
        index.accept(history.append(FAR_FUTURE_KEY, Event.of("Refunded", "show:1", "fan:rare")));
        index.accept(history.append(NEAR_FUTURE_KEY, Event.of("Held", "show:1")));
        for (int n = 3; n < EVENTS - 1; n++) {
            String key = n % 100 == 0
                    ? new UUID(n, n).toString()
                    : RandomTraffic.timedKey(RandomTraffic.START_MILLIS + n, n);
            index.accept(history.append(key, Event.of(n % 2 == 0 ? "Held" : "Sold", "show:1", "fan:" + n % 500)));
        }
        index.accept(
                history.append("last", Event.of("Refunded", "show:1", "fan:rare"), Event.of("Refunded", "show:1")));
    }

    private static EventIndex open() {
        return EventIndex.open(folder, OPTIONS, () -> ALL);
    }

    @BeforeEach
    void openCold() {
        index = open();
        index.summaries().settle();
        view = index.view();
    }

    @AfterEach
    void close() {
        index.close();
    }

    @Test
    void allCountsOfATagOverItsWholeHistoryShareOneLookUp() {
        assertThat(view.count(Query.tagged("show:1"), 0, ALL)).isEqualTo(EVENTS);
        assertThat(view.count(Query.typeAndTags("Refunded", "show:1"), 0, ALL)).isEqualTo(3);
        assertThat(view.count(Query.typeAndTags("Held", "show:1").or(Query.typeAndTags("Sold", "show:1")), 0, ALL))
                .isEqualTo(EVENTS - 3);
        assertThat(view.find(Query.tagged("show:1"), 0, ALL, true, 1)).containsExactly(EVENTS);

        assertThat(index.fileReads()).isLessThanOrEqualTo(1);
    }

    /** Each of its runs then costs a read of the fences and one of a block. The postings cost what they always do. */
    @Test
    void beforeTheDirectoryIsLoadedATagCostsTwoReadsOfEachRunOnce() {
        index.close();
        index = EventIndex.openWithoutFlushing(folder, OPTIONS, () -> ALL, ChainHead.EMPTY);
        view = index.view();

        assertThat(view.count(Query.tagged("show:1"), 0, ALL)).isEqualTo(EVENTS);
        long ofRuns = index.summaries().reads();
        assertThat(ofRuns).isBetween(1L, 2L * index.summaries().runs());
        assertThat(view.count(Query.typeAndTags("Refunded", "show:1"), 0, ALL)).isEqualTo(3);
        assertThat(view.find(Query.tagged("show:1"), 0, ALL, true, 1)).containsExactly(EVENTS);
        assertThat(index.fileReads()).isEqualTo(ofRuns);

        assertThat(view.count(Query.typeAndTags("Sold", "show:1"), 1000, 51_000))
                .isEqualTo(25_000);
        assertThat(index.fileReads()).isEqualTo(ofRuns + 3);
    }

    /** Expected to fail. It held before there were tag summaries. */
    @Test
    void beforeTheDirectoryIsLoadedATagCostsOneRead() {
        index.close();
        index = EventIndex.openWithoutFlushing(folder, OPTIONS, () -> ALL, ChainHead.EMPTY);

        assertThat(index.view().count(Query.tagged("show:1"), 0, ALL)).isEqualTo(EVENTS);

        assumeTrue(index.fileReads() == 1, "expected failure: just after a start, a tag costs two reads of each run");
    }

    /** Expected to fail. It held before there was a filter of keys. */
    @Test
    void aNewTimeOrderedKeyReadsNoFileJustAfterABurst(@TempDir Path own) {
        var random = new SplittableRandom(1);
        try (var burst = EventIndex.openWithoutFlushing(own, OPTIONS, () -> ALL, ChainHead.EMPTY)) {
            sellOut(batch -> {
                burst.add(batch);
                burst.flusher().flushOne(random);
            });
            long before = burst.fileReads();

            for (long millis = NOW + 1; millis < NOW + 1000; millis++)
                assertThat(burst.view().lookUp(RandomTraffic.timedKey(millis, 2)))
                        .isNull();

            assumeTrue(
                    burst.fileReads() == before,
                    "expected failure: new keys read files until the filter has grown after a burst");
        }
    }

    @Test
    void aCountOfAnyRangeTakesThreeLookUps() {
        assertThat(view.count(Query.typeAndTags("Sold", "show:1"), 1000, 51_000))
                .isEqualTo(25_000);

        assertThat(index.fileReads()).isEqualTo(3);
    }

    @Test
    void theFirstEventOfAHugeTagTakesTwoLookUps() {
        assertThat(view.find(Query.tagged("show:1"), 0, ALL, false, 1)).containsExactly(1);

        assertThat(index.fileReads()).isEqualTo(2);
    }

    @Test
    void anIntersectionLeapsOverTheHugeTag() {
        assertThat(view.find(Query.tagged("show:1", "fan:rare"), 0, ALL, false, 10))
                .containsExactly(1, EVENTS - 1);

        assertThat(index.fileReads()).isLessThan(5);
    }

    @Test
    void anIntersectionReadsNoBlockOfTheHugeTagTwice() {
        Query query = Query.tagged("show:1", "fan:7");
        assertThat(view.find(query, 0, 20_000, true, 50)).hasSize(40);
        long reads = index.fileReads();
        assertThat(reads).isGreaterThan(40);

        assertThat(view.withoutFileReads().find(query, 0, 20_000, true, 50))
                .containsExactly(
                        LongStream.range(0, 40).map(n -> 19_507 - 500 * n).toArray());
        assertThat(index.fileReads()).isEqualTo(reads);
    }

    @Test
    void twoLongHistoriesThatShareTheirSlotsAreBothKept() {
        // These bits choose among the 16 pairs of slots that this index has.
        String rival = IntStream.range(0, 500)
                .mapToObj(fan -> "fan:" + fan)
                .filter(tag -> ((Name.tag(tag).hash ^ Name.tag("show:1").hash) & 30) == 0)
                .findFirst()
                .orElseThrow();
        Query query = Query.tagged("show:1", rival);
        long[] found = view.find(query, 0, 20_000, true, 50);

        assertThat(view.withoutFileReads().find(query, 0, 20_000, true, 50)).isEqualTo(found);
    }

    @Test
    void intersectionsKeepNoMoreBlocksThanTheirCacheHolds() {
        Query query = Query.tagged("show:1", "fan:7");
        assertThat(view.count(query, 0, ALL)).isEqualTo(120);
        long reads = index.fileReads();

        assertThat(view.count(query, 0, ALL)).isEqualTo(120);
        assertThat(index.fileReads()).isGreaterThan(reads);
    }

    @Test
    void aRareTypeOnAHugeTagIsFoundWithoutReadingItsThousandsOfBlocks() {
        Query refunds = Query.typeAndTags("Refunded", "show:1");

        assertThat(view.find(refunds, 0, ALL, false, 10)).containsExactly(1, EVENTS - 1, EVENTS);
        assertThat(view.find(refunds, 0, ALL, true, 10)).containsExactly(EVENTS, EVENTS - 1, 1);

        assertThat(index.fileReads()).isLessThan(100);
    }

    @Test
    void aWalkOverATypeThatIsNotQuiteSoRareCostsNoMoreThanReadingEveryBlock(@TempDir Path own) {
        int refunds = 200;
        List<Event> hundred = new ArrayList<>(Collections.nCopies(99, Event.of("Sold", "show:1")));
        hundred.add(Event.of("Refunded", "show:1"));
        var history = new History(ChainHead.EMPTY);
        try (var written = EventIndex.open(own, IndexOptions.TINY, () -> ALL)) {
            for (int n = 0; n < refunds; n++) written.add(history.append("key-" + n, hundred.toArray(Event[]::new)));
        }
        int blocks = refunds * hundred.size() / IndexOptions.TINY.blockPostings();

        try (var cold = EventIndex.open(own, IndexOptions.TINY, () -> ALL)) {
            assertThat(cold.view().find(Query.typeAndTags("Refunded", "show:1"), 0, ALL, false, 1000))
                    .hasSize(refunds);

            assertThat(cold.fileReads()).isLessThan(blocks + 100);
        }
    }

    @Test
    void aTagThatTricklesInOverManyFlushesKeepsAShortTail() {
        var files = new IndexFiles(index.database(), IndexOptions.TINY);

        double meanTail = IntStream.range(0, 500)
                .map(fan -> files.readTail(Name.tag("fan:" + fan).bytes).size())
                .average()
                .orElseThrow();

        // Each fan has 120 postings, and a block holds 8.
        assertThat(meanTail).isLessThan(20);
    }

    @Test
    void aTagThatWasNeverUsedReadsNoFileOnceTheTagsAreLoaded() {
        var seats = new AtomicInteger();
        Waiting.until("twenty unused seats in a row read no file", () -> {
            long before = index.fileReads();
            for (int n = 0; n < 20; n++)
                assertThat(view.count(Query.tagged("seat:" + seats.incrementAndGet()), 0, ALL))
                        .isZero();
            return index.fileReads() == before;
        });

        assertThat(IntStream.range(0, 500)
                        .mapToLong(fan -> view.count(Query.tagged("fan:" + fan), 0, ALL))
                        .sum())
                .isEqualTo(EVENTS - 4);
    }

    /**
     * The last page lets up to 1.1% through, by how full it is. So the whole show sells before the filter grows, which leaves that page
     * two fifths full every time. Then one key in 70,000 gets through, and three of these in under one run of a million.
     */
    @Test
    void aNewKeySeldomReadsAFileDespiteKeysFromTheFuture(@TempDir Path own) {
        var random = new SplittableRandom(1);
        try (var burst = EventIndex.openWithoutFlushing(own, OPTIONS, () -> ALL, ChainHead.EMPTY)) {
            sellOut(batch -> {
                burst.add(batch);
                burst.flusher().flushOne(random);
            });
        }
        index.close();
        index = EventIndex.open(own, OPTIONS, () -> ALL);
        view = index.view();
        index.keyFilter().settle();
        int letThrough = 0;
        for (long millis = NOW + 1; millis < NOW + 1000; millis++) {
            String key = RandomTraffic.timedKey(millis, 2);
            try {
                assertThat(view.withoutFileReads().lookUp(key)).isNull();
            } catch (OutOfTimeException needsAFile) {
                letThrough++;
            }
            assertThat(view.lookUp(key)).isNull();
        }
        assertThat(index.fileReads()).isEqualTo(letThrough).isLessThan(3);

        assertThat(view.lookUp(FAR_FUTURE_KEY)).isEqualTo(new KeyRange(1, 1));
        assertThat(view.lookUp(NEAR_FUTURE_KEY)).isEqualTo(new KeyRange(2, 2));
    }

    @Test
    void theCountsAndTheLatestEventOfAnActiveTagReadNoFileHoweverOftenItIsFlushed(@TempDir Path another) {
        var history = new History(ChainHead.EMPTY);
        try (var live = EventIndex.openWithoutFlushing(
                another, IndexOptions.TINY.withMemoryBytes(1 << 20), () -> ALL, ChainHead.EMPTY)) {
            for (int n = 1; n <= 30_000; n++) {
                live.add(history.append("key" + n, Event.of(n % 3 == 0 ? "Released" : "Held", "fan:" + n % 1000)));
                live.flusher().flushOne(new SplittableRandom(n));
            }
            IndexView now = live.view();
            assertThat(now.memoryStart()).isGreaterThan(10_000);
            long readsBefore = live.fileReads();
            for (int fan = 1; fan < 1000; fan++) {
                assertThat(now.count(Query.typeAndTags("Released", "fan:" + fan), 0, ALL))
                        .isEqualTo(10);
                assertThat(now.find(Query.tagged("fan:" + fan), 0, ALL, true, 2))
                        .containsExactly(29_000 + fan, 28_000 + fan);
            }
            // A bucket may overflow by chance.
            assertThat(live.fileReads() - readsBefore).isLessThan(50);
        }
    }

    @Test
    void questionsAboutWhatIsInMemoryReadNoFile(@TempDir Path another) {
        var history = new History(ChainHead.EMPTY);
        var traffic = new RandomTraffic(new SplittableRandom(1), 5);
        try (var live = EventIndex.openWithoutFlushing(
                another, IndexOptions.TINY.withMemoryBytes(1 << 20), () -> ALL, ChainHead.EMPTY)) {
            while (live.view().memoryStart() == 0) {
                live.add(traffic.commitTo(history));
                live.flusher().flushOne(new SplittableRandom(1));
            }
            IndexView recent = live.view();
            assertThat(recent.memoryStart()).isLessThan(live.flushedThrough());
            long readsBefore = live.fileReads();

            for (int n = 0; n < 500; n++) {
                recent.count(traffic.query(), recent.memoryStart(), ALL);
                recent.find(traffic.query(), recent.memoryStart(), ALL, n % 2 == 0, 1000);
                String key = traffic.newKey();
                try {
                    recent.withoutFileReads().lookUp(key);
                } catch (OutOfTimeException itWouldReadAFile) {
                    // It has said so instead.
                }
            }

            assertThat(live.fileReads()).isEqualTo(readsBefore);
        }
    }
}
