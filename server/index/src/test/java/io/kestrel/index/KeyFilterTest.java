package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.KeyState;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.rocks.SortedFile;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.io.Disk;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The filter of keys on a real RocksDB, with pages of 4 KiB. The test drives flushes and upkeep itself. */
class KeyFilterTest {
    private static final int PAGE_BYTES = 4096;
    private static final int PROBES = 20_000;

    private SplittableRandom random = new SplittableRandom(1);
    private History history = new History(ChainHead.EMPTY);
    private IndexOptions options = IndexOptions.TINY.withFlushAge(Duration.ofNanos(1));
    private long number;
    private Path folder;
    private EventIndex index;

    @BeforeEach
    void open(@TempDir Path empty) {
        folder = empty.resolve("index");
        index = EventIndex.openWithoutFlushing(folder, options, () -> Long.MAX_VALUE, ChainHead.EMPTY);
    }

    @AfterEach
    void crash() {
        index.close(false);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("kestrel.keyFilterSeeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noKeyIsEverMissed(long seed) throws IOException {
        random = new SplittableRandom(seed);
        List<Map<Path, byte[]>> earlierFiles = new ArrayList<>(List.of(Map.of()));
        for (int step = 0; step < 250; step++) {
            int choice = random.nextInt(100);
            if (choice < 30) commit(random.nextInt(1, 600), this::anyKey);
            else if (choice < 42) failAnIngestion();
            else if (choice < 80)
                for (int n = random.nextInt(6); n >= 0; n--) index.keyFilter().upkeep();
            else if (choice < 88) restart();
            else if (choice < 92) earlierFiles.add(filterFiles());
            else if (choice < 95) restartWith(earlierFiles.get(random.nextInt(earlierFiles.size())));
            else if (choice < 98) restartWith(mixOf(earlierFiles.getLast(), filterFiles()));
            else {
                options = options.withKeyFilterBytes((long) PAGE_BYTES << random.nextInt(6));
                restart();
            }
            requireEveryKeyInTheFilter();
        }
        flush();
        requireThePlainScansAnswers();
        audit();
    }

    @ParameterizedTest
    @ValueSource(strings = {"random", "timed", "counted"})
    void itGrowsWithTheLogAndANewKeySeldomReadsAFile(String kind) throws IOException {
        Supplier<String> keys = kind.equals("random")
                ? this::randomKey
                : kind.equals("timed") ? this::timedKey : () -> "order-" + number++;
        for (int round = 0; round < 6; round++) {
            grow(10_000, keys);
            assertThat(shareThatReads(keys)).isLessThan(0.02);
        }

        assertThat(8.0 * index.keyFilter().bytes() / 60_000).isBetween(10.0, 18.0);
        assertThat(filterFiles().values().stream()
                        .mapToLong(bytes -> bytes.length)
                        .sum())
                .isLessThan(2 * index.keyFilter().bytes());
        requireThePlainScansAnswers();
    }

    @Test
    void aStartLoadsItAndReplaysWhatWasFlushedSinceItWasSaved() {
        grow(20_000, this::randomKey);
        commit(300, this::randomKey);
        commit(300, this::randomKey);

        restart();

        assertThat(shareThatReads(this::randomKey)).isLessThan(0.02);
        requireThePlainScansAnswers();
    }

    @Test
    void aLargeOneLoadsInTheBackgroundWhileFlushesGoOn() throws IOException {
        options = options.withMemoryBytes(640 << 20).withKeyFilterBytes(1 << 30);
        restartWith(Map.of());
        grow(1000, this::randomKey);

        restart();
        assertThat(index.keyFilter().isLoading()).isTrue();
        for (int step = 0; step < 3; step++) {
            commit(100, this::randomKey);
            requireEveryKeyInTheFilter();
            index.keyFilter().upkeep();
        }
        while (index.keyFilter().isLoading()) index.keyFilter().upkeep();

        assertThat(shareThatReads(this::randomKey)).isZero();
        requireEveryKeyInTheFilter();
    }

    @Test
    void keysThatAreFlushedWhileAPageIsBeingBuiltGetIntoIt() throws IOException {
        grow(30_000, this::randomKey);
        options = options.withMemoryBytes(8 << 20);
        restartWith(Map.of());

        for (int step = 0; step < 12; step++) {
            index.keyFilter().upkeep();
            commit(100, this::randomKey);
        }
        index.keyFilter().settle();

        assertThat(shareThatReads(this::randomKey)).isLessThan(0.02);
        requireEveryKeyInTheFilter();
    }

    @Test
    void afterAReleaseWithoutItHasWrittenItIsBuiltAgainAndNewTimedKeysComeFirst() throws IOException {
        grow(10_000, this::randomKey);
        Map<Path, byte[]> leftBehind = filterFiles();
        grow(1000, this::randomKey);

        restartWith(leftBehind);

        assertThat(shareThatReads(this::randomKey)).isOne();
        assertThat(shareThatReads(() -> RandomTraffic.timedKey(history.head().timestampMillis() + number++, 1)))
                .isZero();
        requireThePlainScansAnswers();
        index.keyFilter().settle();
        assertThat(shareThatReads(this::randomKey)).isLessThan(0.02);
        requireThePlainScansAnswers();
    }

    @Test
    void theFilterOfAnotherHistoryOfTheSameLengthIsNotBelieved() throws IOException {
        grow(5000, this::randomKey);
        Map<Path, byte[]> foreign = filterFiles();
        crash();
        EventIndex.destroy(folder);
        history = new History(ChainHead.EMPTY);
        restart();
        grow(5000, this::randomKey);

        restartWith(foreign);

        requireThePlainScansAnswers();
    }

    /** A copy of a running node may take RocksDB's files first, and the filter's two flushes later. */
    @Test
    void journalsThatAreAheadOfRocksDbNeverVouchForAPageThatIsBuiltFromIt() throws IOException {
        grow(8000, this::randomKey);
        Path copy = folder.resolveSibling("copy");
        index.checkpointTo(copy);
        commit(3000, () -> "fills-the-first-page-" + number++);
        commit(20, this::timedKey);
        crash();
        Files.move(folder.resolve("keys"), copy.resolve("keys"));
        EventIndex.replace(folder, copy);

        index = EventIndex.openWithoutFlushing(folder, options, () -> Long.MAX_VALUE, ChainHead.EMPTY);
        index.keyFilter().settle();
        index.add(history.after(index.head()).getFirst());
        flush();
        restart();

        requireThePlainScansAnswers();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 1000})
    void theCheckOfACopyBuildsAsManyPagesAsFit(int pages) throws IOException {
        grow(30_000, this::anyKey);
        options = options.withKeyFilterBytes((long) pages * PAGE_BYTES).withThreads(3);
        Path copy = folder.resolveSibling("copy");
        index.checkpointTo(copy);
        long digest = index.view().end().digest().orElseThrow();
        ContentCheck.requireAndComplete(copy, options, ChainHead.EMPTY, history.head(), digest, () -> {});
        crash();
        EventIndex.replace(folder, copy);
        restart();

        assertThat(filterFiles()).hasSizeBetween(4, Math.min(pages, 16));
        assertThat(shareThatReads(pages > 4 ? this::anyKey : this::timedKey)).isLessThan(0.02);
        requireThePlainScansAnswers();
        grow(5000, this::anyKey);
        restart();
        requireThePlainScansAnswers();
    }

    @Test
    void afterABurstNewTimedKeysAreHelpedFirst() {
        for (int n = 0; n < 30; n++)
            commit(1000, () -> RandomTraffic.timedKey(RandomTraffic.START_MILLIS - ++number, 1));
        for (int step = 0; step < 3; step++) index.keyFilter().upkeep();

        assertThat(shareThatReads(() -> RandomTraffic.timedKey(history.head().timestampMillis() + number++, 1)))
                .isZero();
        requireThePlainScansAnswers();
        restart();
        requireThePlainScansAnswers();
        index.keyFilter().settle();
        assertThat(8.0 * index.keyFilter().bytes() / 30_000).isBetween(10.0, 18.0);
        requireThePlainScansAnswers();
    }

    @Test
    void withoutRoomRandomKeysOnlyGetSlower() {
        options = options.withKeyFilterBytes(8 * PAGE_BYTES);
        restart();

        grow(40_000, this::randomKey);

        assertThat(index.keyFilter().bytes()).isLessThanOrEqualTo(8 * PAGE_BYTES);
        assertThat(shareThatReads(this::randomKey)).isBetween(0.02, 0.4);
        requireThePlainScansAnswers();
    }

    @Test
    void withoutRoomOldTimedKeysMakeWayForNewOnes() {
        options = options.withKeyFilterBytes(4 * PAGE_BYTES);
        restart();

        grow(40_000, this::timedKey);

        assertThat(index.keyFilter().bytes()).isLessThanOrEqualTo(4 * PAGE_BYTES);
        assertThat(shareThatReads(this::timedKey)).isLessThan(0.02);
        requireThePlainScansAnswers();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", ".page", ".journal"})
    void aDamagedFileIsReportedByTheCheckAndSetAsideByAStart(String kind) throws IOException {
        Path damaged = growAndDamage(kind);
        crash();
        assertThat(new ClosedIndexCheck(folder).problems())
                .singleElement()
                .asString()
                .contains(damaged.toString());

        restart();

        requireThePlainScansAnswers();
        assertThat(folder.resolve("keys/damaged/" + damaged.getFileName() + ".1"))
                .exists();
        index.keyFilter().settle();
        assertThat(shareThatReads(this::randomKey)).isLessThan(0.02);
        crash();
        assertThat(new ClosedIndexCheck(folder).problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", ".page", ".journal"})
    void theScrubberHasADamagedFileSavedAgainFromMemory(String kind) throws IOException {
        growAndDamage(kind);

        index.verify(_ -> {});
        index.keyFilter().settle();

        crash();
        assertThat(new ClosedIndexCheck(folder).problems()).isEmpty();
        restart();
        assertThat(shareThatReads(this::randomKey)).isLessThan(0.02);
        requireThePlainScansAnswers();
    }

    @Test
    void theAuditAndTheCheckOfAClosedIndexFindAKeyThatItMisses() throws Exception {
        grow(100, this::randomKey);
        List<String> smuggled = new ArrayList<>();
        try (SortedFile file = index.database().newFile("smuggled.sst")) {
            file.put(
                    Name.key("unheard-of").bytes,
                    new Varints.Writer().add(1).add(0).take());
            file.finish(smuggled);
        }
        index.database().ingest(smuggled);

        assertThatThrownBy(this::audit)
                .isInstanceOf(DamagedIndexException.class)
                .hasMessageContaining("misses a key");
        crash();
        assertThat(new ClosedIndexCheck(folder).problems()).anyMatch(problem -> problem.contains("misses a key"));
    }

    @Test
    void readersMissNoKeyWhileRealThreadsFlushAndReplacePages() {
        crash();
        index = EventIndex.open(folder, IndexOptions.TINY, () -> Long.MAX_VALUE);
        var known = new AtomicReference<List<String>>(List.of());
        var over = new AtomicBoolean();
        var reader = CompletableFuture.runAsync(() -> {
            while (!over.get())
                for (String key : Objects.requireNonNull(known.get()))
                    assertThat(index.view().lookUp(key)).as(key).isNotNull();
        });
        for (int batch = 0; batch < 100; batch++) {
            index.add(batchOf(400, this::anyKey));
            known.set(List.copyOf(history.keys).reversed());
        }
        index.settle();
        over.set(true);

        reader.join();
        assertThat(index.keyFilter().bytes()).isGreaterThan(10L * PAGE_BYTES);
        requireThePlainScansAnswers();
    }

    @Test
    void lookingUpANewKeyAllocatesNothing() {
        grow(100, this::randomKey);
        IndexView view = index.view().withoutFileReads();
        byte[] request = ("..." + randomKey() + "...").getBytes(StandardCharsets.UTF_8);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        assertThat(view.lookUp(request, 3, 36)).isNull();

        long before = threads.getCurrentThreadAllocatedBytes();
        for (int n = 0; n < 10 * PROBES; n++) view.lookUp(request, 3, 36);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(10L * PROBES);
    }

    private Path growAndDamage(String kind) throws IOException {
        grow(8000, this::randomKey);
        commit(20, this::randomKey);
        var file = filterFiles().entrySet().stream()
                .filter(found -> found.getKey().toString().endsWith(kind))
                .findFirst()
                .orElseThrow();
        file.getValue()[file.getValue().length / 2] ^= 3;
        return Files.write(file.getKey(), file.getValue());
    }

    private String randomKey() {
        return new UUID((random.nextLong() & ~0xF000L) | 0x4000, random.nextLong()).toString();
    }

    private String timedKey() {
        return RandomTraffic.timedKey(RandomTraffic.START_MILLIS + number++, 1);
    }

    private String anyKey() {
        return switch (random.nextInt(20)) {
            case 0 -> number++ + "\0é" + "k".repeat(random.nextInt(10) == 0 ? 1000 : 0);
            case 1, 2, 3, 4, 5, 6 -> "the-same-long-start-" + number++;
            case 7, 8, 9, 10, 11, 12 -> timedKey();
            default -> randomKey();
        };
    }

    /** One of its keys is a closed one. */
    private Batch batchOf(int count, Supplier<String> keys) {
        Map<String, List<Event>> appends = new LinkedHashMap<>();
        for (int n = 1; n < count; n++) appends.put(keys.get(), List.of(Event.of("Sold")));
        var answer = new AppendResult.Declined(
                new AppendResult.Abandoned(), Position.of(history.head().position()), false);
        return history.commit(appends, List.of(new ControlRecord.KeyClosed(keys.get(), answer)));
    }

    private void commit(int count, Supplier<String> keys) {
        index.add(batchOf(count, keys));
        flush();
    }

    private void grow(int count, Supplier<String> keys) {
        for (int left = count; left > 0; left -= 1000) {
            commit(Math.min(left, 1000), keys);
            index.keyFilter().settle();
        }
    }

    private void flush() {
        for (boolean more = true; more; ) more = index.flusher().flushOne(random);
        assertThat(index.damage()).isNull();
    }

    private void failAnIngestion() {
        flush();
        index.add(batchOf(random.nextInt(1, 50), this::anyKey));
        index.flusher().flushOne(random, files -> {
            if (random.nextBoolean()) index.database().ingest(files);
            throw new UncheckedIOException(new IOException("simulated"));
        });
    }

    private void restart() {
        crash();
        index = EventIndex.openWithoutFlushing(folder, options, () -> Long.MAX_VALUE, ChainHead.EMPTY);
        history.after(index.head()).forEach(index::add);
    }

    private void restartWith(Map<Path, byte[]> files) throws IOException {
        crash();
        Disk.deleteTree(folder.resolve("keys"));
        Files.createDirectory(folder.resolve("keys"));
        for (var file : files.entrySet()) Files.write(file.getKey(), file.getValue());
        restart();
    }

    /** As a copy leaves them that was taken while the node ran. */
    private Map<Path, byte[]> mixOf(Map<Path, byte[]> earlier, Map<Path, byte[]> later) {
        Map<Path, byte[]> mixed = new TreeMap<>(earlier);
        later.forEach((file, bytes) -> {
            if (random.nextInt(5) > 0) mixed.put(file, bytes);
        });
        return mixed;
    }

    private Map<Path, byte[]> filterFiles() throws IOException {
        Map<Path, byte[]> found = new TreeMap<>();
        try (Stream<Path> files = Files.list(Files.createDirectories(folder.resolve("keys")))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) found.put(file, Files.readAllBytes(file));
        }
        return found;
    }

    private double shareThatReads(Supplier<String> newKeys) {
        long readsBefore = index.fileReads();
        long numberBefore = number;
        for (int n = 0; n < PROBES; n++)
            assertThat(index.view().lookUp(newKeys.get())).isNull();
        number = numberBefore;
        return (double) (index.fileReads() - readsBefore) / PROBES;
    }

    /** A look-up would find recent keys in a memtable, and so hide that the filter lacks them. */
    private void requireEveryKeyInTheFilter() {
        List<String> missed = history.keys.stream()
                .filter(key -> history.lookUp(key, index.flushedThrough()) != null)
                .filter(key -> {
                    byte[] name = Name.key(key).bytes;
                    return !index.keyFilter().mayHold(name, name.length);
                })
                .toList();
        assertThat(missed).isEmpty();
        for (var closed : history.closedKeys)
            assertThat(index.view().lookUp(closed.key())).isEqualTo(new KeyState.Closed(closed.answer()));
    }

    private void requireThePlainScansAnswers() {
        requireEveryKeyInTheFilter();
        IndexView view = index.view();
        assertThat(history.keys).allMatch(key -> Objects.equals(view.lookUp(key), history.lookUp(key, view.head())));
    }

    private void audit() {
        try (ContentScan scan = Objects.requireNonNull(index.scanContents())) {
            while (!scan.isOver()) scan.step();
        }
    }
}
