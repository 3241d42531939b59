package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.api.IndexClosedException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentUseTest {
    private static final int READERS = 3;

    @TempDir
    Path folder;

    private final History history = new History(ChainHead.EMPTY);
    private final ExecutorService threads = Executors.newCachedThreadPool();

    @BeforeEach
    void writeTheLog() {
        var traffic = new RandomTraffic(new SplittableRandom(1), 5);
        for (int n = 0; n < 600; n++) traffic.commitTo(history);
    }

    @AfterEach
    void stopThreads() {
        threads.shutdown();
    }

    @Test
    void readersNeverMissOrDoubleCountWhileMemtablesMoveToTheFiles() {
        try (var index = EventIndex.open(
                folder, IndexOptions.TINY.withMemoryBytes(256 << 10).withThreads(3), () -> Long.MAX_VALUE)) {
            var done = new AtomicBoolean();
            var asked = new AtomicLong();
            CompletableFuture<Void> readers = startReaders(index, done, asked);
            for (Batch batch : history.batches) {
                long before = asked.get();
                index.add(batch);
                Waiting.until("a reader has asked", () -> asked.get() > before || readers.isDone());
            }
            done.set(true);
            readers.join();
            assertThat(index.view().memoryStart()).isPositive();
        }
    }

    @Test
    void expectingQuestionsNeverFailsAndChangesNoAnswer() {
        var traffic = new RandomTraffic(new SplittableRandom(2), 5);
        IndexView last;
        try (var index = EventIndex.open(folder, IndexOptions.TINY.withThreads(3), () -> Long.MAX_VALUE)) {
            var writer = CompletableFuture.runAsync(() -> history.batches.forEach(index::add), threads);
            do {
                last = index.view();
                expectSome(last, traffic);
                traffic.interrogate(last, history);
            } while (!writer.isDone());
            writer.join();
        }
        expectSome(last, traffic);
    }

    private static void expectSome(IndexView view, RandomTraffic traffic) {
        view.expect(coming -> {
            for (int i = 0; i < 200; i++) {
                byte[] key = (i == 0 ? "k".repeat(250) : traffic.newKey()).getBytes(StandardCharsets.UTF_8);
                byte[] tag = traffic.tag().getBytes(StandardCharsets.UTF_8);
                coming.key(key, 0, key.length);
                coming.tagAfter(i % 2 == 0 ? 0 : view.head() - i / 16, tag, 0, tag.length);
            }
        });
    }

    /** What an audit has scanned is out of date by the time it looks it up. */
    @Test
    void anAuditCondemnsNothingThatFlushesAndMergesChangeUnderIt() {
        try (var index = EventIndex.open(folder, IndexOptions.TINY.withThreads(3), () -> Long.MAX_VALUE)) {
            var writer = CompletableFuture.runAsync(() -> history.batches.forEach(index::add), threads);
            while (!writer.isDone()) {
                long flushed = index.flushedThrough();
                try (ContentScan scan = index.scanContents()) {
                    Waiting.until("a flush", () -> index.flushedThrough() > flushed || writer.isDone());
                    while (scan != null && !scan.isOver()) scan.step();
                }
            }
            writer.join();
            assertThat(index.damage()).isNull();
        }
    }

    @Test
    void closingUnderReadersGivesThemAnExceptionOrTheRightAnswer() {
        try (var index = EventIndex.open(folder, IndexOptions.TINY.withMemoryBytes(1 << 20), () -> Long.MAX_VALUE)) {
            history.batches.forEach(index::add);
        }
        for (int round = 0; round < 10; round++) {
            var index = EventIndex.open(folder, IndexOptions.TINY, () -> Long.MAX_VALUE);
            var asked = new AtomicLong();
            CompletableFuture<Void> readers = startReaders(index, new AtomicBoolean(), asked);
            Waiting.until("the readers are busy", () -> asked.get() > 20 || readers.isDone());

            index.close();

            assertThatThrownBy(readers::join).hasCauseInstanceOf(IndexClosedException.class);
        }
    }

    @Test
    void theWriterWaitsForTheLogAndCloseEndsTheWait() {
        var index = EventIndex.open(folder, IndexOptions.TINY, () -> 0);
        var writer = CompletableFuture.runAsync(() -> history.batches.forEach(index::add), threads);
        Waiting.until("memory is full", () -> !index.hasRoom());

        index.close();

        assertThatThrownBy(writer::join).hasCauseInstanceOf(IndexClosedException.class);
        try (var reopened = EventIndex.open(folder, IndexOptions.TINY, () -> 0)) {
            assertThat(reopened.head()).isEqualTo(ChainHead.EMPTY);
        }
    }

    @Test
    void aDiskThatTakesNoFilesDelaysTheWriterUntilItDoes() throws IOException {
        try (var index = EventIndex.open(folder, IndexOptions.TINY.withMemoryBytes(1 << 20), () -> Long.MAX_VALUE)) {
            CompletableFuture<Void> writer;
            var traffic = new RandomTraffic(new SplittableRandom(2), 5);
            try (var _ = new BlockedStaging(folder)) {
                writer = CompletableFuture.runAsync(() -> history.batches.forEach(index::add), threads);
                Waiting.until("memory is full", () -> !index.hasRoom());
                for (int n = 0; n < 50; n++) traffic.interrogate(index.view(), history);
                assertThat(index.flushedThrough()).isZero();
            }
            writer.join();
            assertThat(index.head()).isEqualTo(history.head());
            for (int n = 0; n < 50; n++) traffic.interrogate(index.view(), history);
        }
    }

    @Test
    void aQuietIndexIsFlushedByAge() {
        try (var index =
                EventIndex.open(folder, IndexOptions.SMALL.withFlushAge(Duration.ofMillis(1)), () -> Long.MAX_VALUE)) {
            index.add(history.batches.getFirst());
            Waiting.until(
                    "the batch is in the files",
                    () -> index.flushedThrough() == index.head().position());
        }
    }

    private CompletableFuture<Void> startReaders(EventIndex index, AtomicBoolean done, AtomicLong asked) {
        return CompletableFuture.allOf(IntStream.range(0, READERS)
                .mapToObj(seed -> CompletableFuture.runAsync(
                        () -> {
                            var traffic = new RandomTraffic(new SplittableRandom(seed), 5);
                            for (; !done.get(); asked.incrementAndGet()) traffic.interrogate(index.view(), history);
                        },
                        threads))
                .toArray(CompletableFuture[]::new));
    }
}
