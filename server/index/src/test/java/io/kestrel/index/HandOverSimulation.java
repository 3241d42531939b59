package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.TagNeed;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.LogDigest;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.tags.TagAudit;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Interleaves adding, syncing the log, flushing, failing to flush, sweeping, crashing and asking, all chosen by one seed.
 * Every answer must match a plain scan.
 */
final class HandOverSimulation implements AutoCloseable {
    /** What the index's files are kept on. */
    interface Medium {
        IndexStore open(IndexOptions options);

        /** No new file can be written while {@code work} runs. */
        void whileFull(Runnable work) throws IOException;

        void leaveAHalfWrittenFile(int bytes) throws IOException;
    }

    private final SplittableRandom random;
    private final Medium medium;
    private final RandomTraffic traffic;
    private final History history;
    private final Deque<Batch> unindexed = new ArrayDeque<>();
    private final List<IndexView> views = new ArrayList<>();
    private EventIndex index;
    private long durableThrough;
    private boolean largeBatches;
    /** Where the files ended after an ingestion that took effect but reported a failure. */
    private long ingestedThrough;

    HandOverSimulation(long seed, Medium medium) {
        this.random = new SplittableRandom(seed);
        this.medium = medium;
        this.traffic = new RandomTraffic(random, random.nextBoolean() ? 5 : 100);
        this.history =
                new History(random.nextBoolean() ? ChainHead.EMPTY : new ChainHead(30_000_000_000L, ChainHash.ZERO, 0));
        this.durableThrough = history.origin.position();
        if (random.nextInt(3) == 0) useUpNearlyAllTypeCodes();
        this.index = open();
    }

    HandOverSimulation withControlRecords() {
        traffic.withControlRecords();
        return this;
    }

    HandOverSimulation withAmounts() {
        traffic.withAmounts();
        return this;
    }

    /** Some batches then take several memtables. */
    HandOverSimulation withLargeBatches() {
        largeBatches = true;
        return this;
    }

    private void useUpNearlyAllTypeCodes() {
        history.append(
                "filler",
                IntStream.range(0, TypeCodes.MAX - 3)
                        .mapToObj(n -> Event.of("Filler" + n))
                        .toArray(Event[]::new));
    }

    private EventIndex open() {
        var options = IndexOptions.TINY
                .withFlushAge(Duration.ofDays(1))
                .withMemoryBytes(1L << random.nextInt(13, 20))
                .withBlockPostings(1 << random.nextInt(6))
                .withThreads(random.nextInt(1, 4));
        EventIndex opened =
                EventIndex.openWithoutFlushing(medium.open(options), options, () -> durableThrough, history.origin);
        // Too few of its questions read the disk for an index to learn this by itself.
        if (options.threads() == 1)
            opened.summaries().demand().adopt(List.of(new TagNeed(new byte[] {Name.TAG}, true, 100, 100, 100)));
        unindexed.clear();
        unindexed.addAll(history.after(opened.head()));
        views.clear();
        return opened;
    }

    void run(int steps) throws IOException {
        for (int step = 0; step < steps; step++) step(step);
        restartPolitely(steps / 2);
    }

    private void step(int step) throws IOException {
        int choice = random.nextInt(100);
        if (choice < 55) add();
        else if (choice < 70)
            durableThrough = random.nextLong(durableThrough, history.head().position() + 1);
        else if (choice < 91) flush();
        else if (choice < 94) failToIngest();
        else if (choice < 96) failToFlush();
        else if (choice < 98) crash();
        else views.add(index.view());
        if (random.nextInt(3) == 0) keepUpSummaries(random.nextInt(11));
        if (random.nextInt(8) == 0) sweep();
        if (step % 64 == 0) holdFilesAgainstLog();

        traffic.interrogate(index.view(), history);
        if (!views.isEmpty()) traffic.interrogate(views.get(random.nextInt(views.size())), history);
    }

    private void keepUpSummaries(int steps) {
        for (int n = 0; n < steps; n++) index.summaries().step();
    }

    private void holdFilesAgainstLog() {
        try (TagAudit audit = index.summaries().audit()) {
            while (!audit.isOver()) audit.step();
        }
        assertThat(index.summaries().takeReports()).isEmpty();
        try (ContentScan scan = index.scanContents()) {
            if (scan == null) return;
            while (!scan.isOver()) scan.step();
            var digest = new LogDigest();
            history.batches.stream()
                    .takeWhile(batch -> !scan.head().isBefore(batch.head()))
                    .forEach(digest::add);
            scan.requireDigest(digest.value());
        }
    }

    private void add() {
        if (unindexed.isEmpty())
            unindexed.add(largeBatches && random.nextInt(10) == 0 ? commitLargeBatch() : traffic.commitTo(history));
        while (!unindexed.isEmpty() && index.hasRoom()) {
            Batch batch = unindexed.element();
            if (index.addSlice(batch)) unindexed.remove();
        }
    }

    private Batch commitLargeBatch() {
        String padding = "x".repeat(1000);
        return history.append(
                traffic.newKey(),
                IntStream.range(0, random.nextInt(300, 1500))
                        .mapToObj(n -> Event.of(traffic.type(), traffic.tag(), n + padding))
                        .toArray(Event[]::new));
    }

    private void flush() {
        index.flusher().flushOne(random);
        assertThat(index.damage()).isNull();
        assertThat(index.flushedThrough()).isLessThanOrEqualTo(durableThrough);
    }

    private void sweep() {
        int terms = 1 << random.nextInt(11);
        index.flusher().sweepSome(() -> random.nextInt(terms) > 0, files -> {
            if (random.nextInt(8) > 0) index.database().ingest(files);
            if (random.nextInt(4) == 0) throw new UncheckedIOException(new IOException("simulated"));
        });
        assertThat(index.damage()).isNull();
    }

    private void failToFlush() throws IOException {
        long before = savedThrough();
        medium.whileFull(this::flush);
        assertThat(savedThrough()).isEqualTo(before);
    }

    private void failToIngest() {
        index.flusher().flushOne(random, files -> {
            if (random.nextBoolean()) {
                index.database().ingest(files);
                ingestedThrough = Objects.requireNonNull(
                                new IndexFiles(index.database(), IndexOptions.TINY).checkpoint())
                        .through();
            }
            throw new UncheckedIOException(new IOException("simulated"));
        });
    }

    private long savedThrough() {
        return Math.max(index.flushedThrough(), ingestedThrough);
    }

    private void crash() throws IOException {
        long flushed = savedThrough();
        index.close(false);
        int halfWritten = random.nextInt(100);
        medium.leaveAHalfWrittenFile(halfWritten);
        boolean keepsSummaries = halfWritten % 3 > 0;
        boolean wereWhole = index.summaries().isWhole();
        if (!keepsSummaries) loseSummaries();
        index = open();
        if (keepsSummaries && wereWhole) assertThat(index.summaries().isWhole()).isTrue();
        assertThat(index.flushedThrough()).isEqualTo(flushed);
        assertThat(index.head().position()).isEqualTo(endOfLastBatchWithin(flushed));
    }

    /** As in a copy of the index. */
    private void loseSummaries() throws IOException {
        try (var runs = Files.newDirectoryStream(index.database().folder(), "*.tags")) {
            for (Path run : runs) Files.delete(run);
        }
    }

    private long endOfLastBatchWithin(long position) {
        return history.batches.stream()
                .mapToLong(Batch::lastPosition)
                .filter(end -> end <= position)
                .max()
                .orElse(history.origin.position());
    }

    private void restartPolitely(int questions) {
        durableThrough = history.head().position();
        ChainHead head = index.head();
        index.close();
        index = open();
        assertThat(index.head()).isEqualTo(head);
        for (int n = 0; n < questions; n++) traffic.interrogate(index.view(), history);
        index.verify(_ -> {});
    }

    @Override
    public void close() {
        index.close(false);
    }
}
