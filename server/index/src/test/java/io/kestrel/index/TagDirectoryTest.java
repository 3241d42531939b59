package io.kestrel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.api.TagNeed;
import io.kestrel.index.api.TagOptions;
import io.kestrel.index.api.TagSummary;
import io.kestrel.index.api.TagSummary.Outcome;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.rocks.FileRecord;
import io.kestrel.index.tags.Boundary;
import io.kestrel.index.tags.RunWriter;
import io.kestrel.index.tags.Span;
import io.kestrel.index.tags.StoredSummaries;
import io.kestrel.index.tags.TagAudit;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.io.PageLoad;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link HandOverSimulation} also holds summaries against a plain scan, among crashes and failed flushes. */
class TagDirectoryTest {
    private static final long ALL = Long.MAX_VALUE;
    private static final IndexOptions TINY = IndexOptions.TINY.withFlushAge(Duration.ofNanos(1));
    private static final int FANS = 100_000;
    /** Room for all filters, and for the blocks of either the fans or the seats. */
    private static final IndexOptions HALF_COLD =
            TINY.withMemoryBytes(256 << 20).withTags(TagOptions.DEFAULT.withMostBytes(2400 << 10));

    @TempDir
    Path folder;

    private final SplittableRandom random = new SplittableRandom(Long.getLong("kestrel.seed", 1));
    private final RandomTraffic traffic = new RandomTraffic(random, 5);
    private final History history = new History(ChainHead.EMPTY);
    private final TagSummary summary = new TagSummary();

    @Test
    void aColdTagTakesOneReadAndThenNoneAndAnUnusedTagHardlyAny() {
        sellToEveryFan();
        try (var index = open(HALF_COLD.withTags(TagOptions.DEFAULT.withMostBytes(360 << 10)))) {
            index.summaries().settle();
            IndexView view = index.view();
            assertThat(summarize(view.withoutFileReads(), "fan:77")).isEqualTo(Outcome.NEEDS_DISK);
            assertThat(index.fileReads()).isZero();

            assertThat(summarize(view, "fan:77")).isEqualTo(Outcome.FILLED);
            assertThat(summarize(view.withoutFileReads(), "fan:77")).isEqualTo(Outcome.FILLED);
            assertThat(summary.last()).isEqualTo(78);
            assertThat(index.fileReads()).isOne();

            for (int fan = 0; fan < 10_000; fan++)
                assertThat(view.count(Query.tagged("fan:" + fan + "x"), 0, ALL)).isZero();
            assertThat(index.fileReads()).isLessThan(200);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aQuestionThatMayNotReadNamesThePageThatItLacks() throws IOException {
        sellToEveryFan();
        try (var index = open(HALF_COLD.withTags(TagOptions.DEFAULT.withMostBytes(360 << 10)))) {
            index.summaries().settle();
            IndexView view = index.view().withoutFileReads();
            assertThat(summarize(view, "fan:77")).isEqualTo(Outcome.NEEDS_DISK);
            var miss =
                    catchThrowableOfType(OutOfTimeException.class, () -> view.count(Query.tagged("seat:77"), 0, ALL));

            List<PageLoad> loads = List.of(summary.missing(), miss.missing());
            loads.forEach(PageLoad::start);
            for (PageLoad load : loads) load.finish();

            assertThat(view.count(Query.tagged("seat:77"), 0, ALL)).isOne();
            assertThat(summarize(view, "fan:77")).isEqualTo(Outcome.FILLED);
            assertThat(summary.last()).isEqualTo(78);
            assertThat(index.fileReads()).isEqualTo(2);
        }
    }

    @Test
    void aFlushReadsNoTailThatItsSummaryShowsToBeShort() {
        try (var index = open(HALF_COLD)) {
            Event[] sales = IntStream.range(0, 5000)
                    .mapToObj(n -> Event.of("Sold", "fan:" + n))
                    .toArray(Event[]::new);
            index.add(history.append("sales", sales));
            assertThat(index.flusher().flushOne(random)).isTrue();

            long tailsRead = index.fileReads() - index.summaries().reads();
            assertThat(tailsRead).as("only that of the type").isOne();
        }
    }

    /** With so little memory, a fan has any number of runs whose fences or blocks are missing. */
    @ParameterizedTest
    @ValueSource(ints = {128, 512, 2048})
    @EnabledOnOs(OS.LINUX)
    void loadsLeaveTrueSummariesAlsoWhenAFlushOvertakesThem(int memoryKib) throws IOException {
        sellToEveryFan();
        List<String> fans = random.ints(200, 0, FANS).mapToObj(n -> "fan:" + n).toList();
        int finished = 0;
        try (var index = open(TINY.withMemoryBytes(memoryKib << 10))) {
            for (int round = 0; round < 10; round++) {
                index.summaries().settle();
                List<String> asked = fans.subList(20 * round, 20 * round + 20);
                List<PageLoad> overtaken = new ArrayList<>();
                for (String fan : asked.subList(0, 10)) {
                    if (summarize(index.view().withoutFileReads(), fan) == Outcome.NEEDS_DISK)
                        overtaken.add(summary.missing());
                }
                index.add(history.append(
                        "more" + round,
                        fans.stream()
                                .filter(_ -> random.nextInt(3) == 0)
                                .map(fan -> Event.of(random.nextBoolean() ? "Sold" : "Held", fan))
                                .toArray(Event[]::new)));
                assertThat(index.flusher().flushOne(random)).isTrue();
                for (boolean more = true; more; ) more = index.flusher().flushOne(random);
                for (PageLoad load : overtaken) load.finish();

                for (String fan : asked) {
                    for (int tries = 0;
                            tries < 20 && summarize(index.view().withoutFileReads(), fan) == Outcome.NEEDS_DISK;
                            tries++, finished++)
                        Objects.requireNonNull(summary.missing()).finish();
                    SummaryCheck.require(index.view(), history, fan, 0);
                }
            }
        }
        assertThat(finished).isGreaterThan(20);
    }

    @ParameterizedTest
    @CsvSource({"fan:, seat:", "seat:, fan:"})
    void theTagsOfAKeptPrefixNeedNoDisk(String kept, String other) {
        sellToEveryFan();
        try (var index = open(HALF_COLD.withTags(HALF_COLD.tags().withKeptPrefixes(List.of(kept))))) {
            index.summaries().settle();
            IndexView view = index.view().withoutFileReads();

            assertThat(IntStream.range(0, FANS)
                            .mapToObj(n -> summarize(view, kept + n))
                            .distinct())
                    .containsOnly(Outcome.FILLED);
            assertThat(IntStream.range(0, FANS)
                            .mapToObj(n -> summarize(view, other + n))
                            .distinct())
                    .contains(Outcome.NEEDS_DISK);
        }
    }

    @Test
    void aWarmLookUpAllocatesNothing() {
        sellToEveryFan();
        try (var index = open(HALF_COLD)) {
            index.add(history.append(
                    "more",
                    IntStream.range(0, 1000)
                            .mapToObj(_ -> Event.of("Held", "fan:77"))
                            .toArray(Event[]::new)));
            IndexView view = index.view();
            byte[] fan = "fan:77".getBytes(UTF_8);
            var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
            for (int n = 0; n < 10; n++) view.summarize(fan, 0, fan.length, summary);

            long before = threads.getCurrentThreadAllocatedBytes();
            for (int n = 0; n < 10_000; n++) view.summarize(fan, 0, fan.length, summary);

            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(10_000);
            assertThat(summary.count(0) + summary.count(1)).isEqualTo(1001);
        }
    }

    @Test
    void anInterruptedReaderLeavesTheFileOpenForOthers() {
        sellToEveryFan();
        try (var index = open(TINY)) {
            Thread.currentThread().interrupt();
            assertThat(summarize(index.view(), "fan:1")).isEqualTo(Outcome.FILLED);
            assertThat(Thread.interrupted()).isTrue();
            assertThat(summary.last()).isEqualTo(2);
            long ofPostings = index.fileReads() - index.summaries().reads();

            assertThat(summarize(index.view(), "seat:1")).isEqualTo(Outcome.FILLED);
            assertThat(index.fileReads() - index.summaries().reads()).isEqualTo(ofPostings);
        }
    }

    @Test
    void summariesThatAnotherReleaseHasLeftBehindAreBuiltAgainWhileTheIndexServes() throws IOException {
        flushAndClose(10);
        Map<Path, byte[]> stale = runs();
        flushAndClose(10);
        putInPlace(stale);

        try (var index = open(TINY)) {
            assertThat(runs()).isEmpty();
            flush(index, 10);
            assertThat(index.summaries().isWhole()).isFalse();
            requireRightAndHealing(index);
        }
    }

    @Test
    void theSummariesOfAnotherHistoryWithTheSamePositionsAreNotBelieved() throws IOException {
        try (var index = open(TINY)) {
            index.add(new History(ChainHead.EMPTY).append("sale", Event.of("Sold", "seat:1")));
        }
        Map<Path, byte[]> foreign = runs();
        EventIndex.destroy(folder);
        try (var index = open(TINY)) {
            index.add(history.append("sale", Event.of("Sold", "seat:2")));
        }
        putInPlace(foreign);

        try (var index = open(TINY)) {
            SummaryCheck.require(index.view(), history, "seat:1", 0);
            requireRightAndHealing(index);
        }
    }

    /** More than a crash can leave: any choice among all the runs that there have ever been, with a draft beside them. */
    @Test
    void whicheverRunsAreLeftNoEventIsCountedTwiceOrNotAtAll() throws IOException {
        Map<Path, byte[]> ever = new TreeMap<>();
        try (var index = open(TINY)) {
            for (int n = 0; n < 12; n++) {
                flush(index, 1);
                do ever.putAll(runs());
                while (index.summaries().step());
            }
        }
        for (int trial = 0; trial < 12; trial++) {
            Map<Path, byte[]> left = new TreeMap<>(ever);
            if (trial > 0) left.keySet().removeIf(_ -> random.nextInt(4) == 0);
            putInPlace(left);
            Path draft = Files.write(folder.resolve("0-9-0.tags.new"), new byte[9]);
            try (var index = open(TINY)) {
                if (trial == 0) assertThat(index.summaries().isWhole()).isTrue();
                assertThat(draft).doesNotExist();
                assertThat(runs()).hasSize(index.summaries().runs());
                requireRightAndHealing(index);
            }
        }
    }

    /** The offsets are of a block, its fences, its filter, the footer, and the footer's length. */
    @ParameterizedTest
    @ValueSource(ints = {20, 4096 + 12, 4096 + 60, -30, -1})
    void aFlippedBitIsReportedAndHealedAndNeverAnswers(int offset) throws IOException {
        flushAndClose(3);
        var damaged = runs().entrySet().iterator().next();
        damaged.getValue()[Math.floorMod(offset, damaged.getValue().length)] ^= 1;
        Files.write(damaged.getKey(), damaged.getValue());
        assertThat(new ClosedIndexCheck(folder).problems())
                .singleElement()
                .asString()
                .contains(damaged.getKey().toString());

        try (var index = open(TINY)) {
            requireRight(index);
            audit(index);
            assertThat(index.summaries().takeReports()).hasSize(1);
            assertThat(Path.of(damaged.getKey() + ".damaged")).hasBinaryContent(damaged.getValue());
            requireRightAndHealing(index);
        }
        assertThat(new ClosedIndexCheck(folder).problems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, lack", "2, differ"})
    void theAuditFindsASummaryThatIsMissingOrDoubledUnderRightChecksums(int times, String fault) throws IOException {
        miscountAShow(times);
        FileRecord.ofAllIn(folder);

        assertThat(new ClosedIndexCheck(folder).problems())
                .singleElement()
                .asString()
                .contains(fault, "show:1");
        try (var index = open(TINY)) {
            assertThatThrownBy(() -> audit(index))
                    .isInstanceOf(DamagedIndexException.class)
                    .hasMessageContaining("show:1");
            assertThatThrownBy(() -> summarize(index.view(), "show:1")).isInstanceOf(DamagedIndexException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void suchASummaryDoesNotAnswerBeforeAnAuditEither(int times) throws IOException {
        miscountAShow(times);

        try (var index = open(TINY)) {
            requireRightAndHealing(index);
        }
    }

    private void miscountAShow(int times) throws IOException {
        flushAndClose(10);
        putInPlace(Map.of());
        try (var index = open(TINY)) {
            var files = new IndexFiles(index.database(), TINY);
            var span = new Span(
                    Boundary.of(new IndexCheckpoint(ChainHead.EMPTY, 0, 0)),
                    Boundary.of(Objects.requireNonNull(files.checkpoint())));
            try (var stored = new StoredSummaries(files, index.flushedThrough());
                    var writer = new RunWriter(
                            folder, span, true, new Miscounted(stored, Name.tag("show:1").bytes, times))) {
                writer.copy(Integer.MAX_VALUE);
                writer.finish();
            }
        }
    }

    @Test
    void anAuditThatBeganBeforeTheFirstEventFindsNoFault() {
        var abandoned = new AppendResult.Declined(new AppendResult.Abandoned(), Position.START, false);
        try (var index = open(TINY)) {
            index.add(history.commit(Map.of(), List.of(new ControlRecord.KeyClosed("order", abandoned))));
            assertThat(index.flusher().flushOne(random)).isTrue();

            try (TagAudit audit = index.summaries().audit()) {
                flush(index, 30);
                while (!audit.isOver()) audit.step();
            }

            requireRight(index);
        }
    }

    @Test
    void flushesMergeRunsThemselvesIfNobodyElseDoes() {
        try (var index = open(TINY)) {
            flush(index, 100);

            assertThat(index.summaries().runs()).isLessThanOrEqualTo(33);
            requireRight(index);
        }
    }

    /** The event at position {@code p} is on fan {@code p % fans}, so every answer follows from the view's head. */
    @Test
    void readersGetExactSummariesBesideFlushesAndMerges() {
        int fans = 701;
        var done = new AtomicBoolean();
        try (var index = EventIndex.open(folder, IndexOptions.TINY, () -> ALL)) {
            index.summaries().demand().adopt(List.of(new TagNeed(Name.tag("fan:").bytes, true, 100, 100, 100)));
            var readers = IntStream.range(0, 2)
                    .mapToObj(SplittableRandom::new)
                    .map(own -> CompletableFuture.runAsync(
                            () -> {
                                var found = new TagSummary();
                                while (!done.get()) {
                                    IndexView view = index.view();
                                    int fan = own.nextInt(1, fans);
                                    byte[] tag = ("fan:" + fan).getBytes(UTF_8);
                                    long count = Math.floorDiv(view.head() - fan, fans) + 1;
                                    assertThat(view.countByType(tag, 0, tag.length, found))
                                            .isEqualTo(Outcome.FILLED);
                                    assertThat(found.size() == 0 ? 0 : found.count(0))
                                            .isEqualTo(count);
                                    assertThat(view.summarize(tag, 0, tag.length, found))
                                            .isEqualTo(Outcome.FILLED);
                                    assertThat(found.size() == 0 ? 0 : found.count(0))
                                            .isEqualTo(count);
                                    assertThat(found.last()).isEqualTo(count == 0 ? 0 : fan + (count - 1) * fans);
                                }
                            },
                            Thread.ofPlatform()::start))
                    .toList();
            try {
                for (int first = 1; first < 30_000; first += 50) {
                    index.add(history.append(
                            "key" + first,
                            IntStream.range(first, first + 50)
                                    .mapToObj(p -> Event.of("Held", "fan:" + p % fans))
                                    .toArray(Event[]::new)));
                }
            } finally {
                done.set(true);
            }
            readers.forEach(CompletableFuture::join);
            audit(index);
        }
    }

    private void requireRightAndHealing(EventIndex index) {
        requireRight(index);
        index.summaries().settle();
        assertThat(index.summaries().isWhole()).isTrue();
        audit(index);
        requireRight(index);
        assertThat(index.summaries().takeReports()).isEmpty();
    }

    private void requireRight(EventIndex index) {
        history.tags(index.head().position())
                .forEach(tag -> SummaryCheck.require(
                        index.view(), history, tag, index.head().position() / 2));
    }

    private static void audit(EventIndex index) {
        try (TagAudit audit = index.summaries().audit()) {
            while (!audit.isOver()) audit.step();
        }
    }

    private Outcome summarize(IndexView view, String tag) {
        byte[] name = tag.getBytes(UTF_8);
        return view.summarize(name, 0, name.length, summary);
    }

    private void sellToEveryFan() {
        Batch sales = history.append(
                "sales",
                IntStream.range(0, FANS)
                        .mapToObj(n -> Event.of("Sold", "fan:" + n, "seat:" + n))
                        .toArray(Event[]::new));
        try (var index = open(HALF_COLD)) {
            index.add(sales);
        }
    }

    private void flushAndClose(int memtables) {
        try (var index = open(TINY)) {
            flush(index, memtables);
        }
    }

    private void flush(EventIndex index, int memtables) {
        for (int n = 0; n < memtables; n++) {
            index.add(traffic.commitTo(history));
            assertThat(index.flusher().flushOne(random)).isTrue();
        }
    }

    private EventIndex open(IndexOptions options) {
        return EventIndex.openWithoutFlushing(folder, options, () -> ALL, ChainHead.EMPTY);
    }

    private Map<Path, byte[]> runs() throws IOException {
        Map<Path, byte[]> runs = new TreeMap<>();
        try (var files = Files.newDirectoryStream(folder, "*.tags")) {
            for (Path file : files) runs.put(file, Files.readAllBytes(file));
        }
        return runs;
    }

    private void putInPlace(Map<Path, byte[]> runs) throws IOException {
        for (Path file : runs().keySet()) Files.delete(file);
        for (var run : runs.entrySet()) Files.write(run.getKey(), run.getValue());
    }
}
