package io.kestrel.lab.bench.aged;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.keys.KeyFilter;
import io.kestrel.index.rocks.FileRecord;
import io.kestrel.index.rocks.IndexFolder;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.index.rocks.SortedFile;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.plan.OnSalePlan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Writes the made-up part of the model's index, straight into its sorted runs. It uses the index's own encodings and RocksDB
 * settings, so the files are what years of flushes and compaction would have left. The log's own entries come on top.
 */
final class AgedIndex {
    /** One thread's work at a time. */
    private static final long ENTRIES_PER_SLICE = 4_000_000;

    private static final long UNLIMITED_BYTES_PER_SECOND = 4L << 30;

    private interface Slice {
        void write(PastEntries entries, SortedRuns runs, SortedRuns blocks) throws RocksDBException;
    }

    private AgedIndex() {}

    static void write(Path folder, AgedModel model, OnSalePlan plan, long logEvents, Consumer<String> progress) {
        IndexOptions options = options(model);
        IndexFolder.prepare(folder);
        try (var store = new RocksStore(folder, options)) {
            store.discardNewFiles();
            List<List<String>> filesByRun = Stream.<List<String>>generate(CopyOnWriteArrayList::new)
                    .limit(SortedRuns.COUNT)
                    .toList();
            List<Slice> slices = slices(model, plan);
            var done = new AtomicInteger();
            long digest = IntStream.range(0, slices.size())
                    .parallel()
                    .mapToLong(number -> {
                        var entries = new PastEntries(number, logEvents);
                        try (var runs = new SortedRuns(store, "slice" + number, options.fileBytes(), filesByRun);
                                var blocks =
                                        new SortedRuns(store, "blocks" + number, options.fileBytes(), filesByRun)) {
                            slices.get(number).write(entries, runs, blocks);
                        } catch (RocksDBException e) {
                            throw cannotWrite(folder, e);
                        }
                        int finished = done.incrementAndGet();
                        if (10 * finished / slices.size() > 10 * (finished - 1) / slices.size())
                            progress.accept("Wrote %d%% of the aged index".formatted(100 * finished / slices.size()));
                        return entries.digest();
                    })
                    .sum();
            filesByRun.stream().filter(files -> !files.isEmpty()).forEach(store::ingest);
            store.ingest(writeBalancingKey(store, digest));
        } catch (RocksDBException e) {
            throw cannotWrite(folder, e);
        }
    }

    /** Builds the filter of keys and the tag summaries, lets compaction finish what the last flushes have set off, and returns how many sorted runs are left. */
    static int settle(Path folder, AgedModel model) throws IOException {
        FileRecord.ofAllIn(folder);
        int runs = buildAndMerge(folder, model);
        FileRecord.ofAllIn(folder);
        return runs;
    }

    private static int buildAndMerge(Path folder, AgedModel model) throws IOException {
        try (var store = RocksStore.inUse(folder, options(model))) {
            var filter =
                    CompletableFuture.runAsync(() -> buildKeyFilter(store, options(model)), Thread.ofPlatform()::start);
            AgedTags.write(store, options(model));
            filter.join();
            var idleLooks = new AtomicInteger();
            // It takes a moment to pick up its next job.
            Pacer.await(
                    () -> idleLooks.updateAndGet(looks -> store.isMerging() ? 0 : looks + 1) > 20, Duration.ofHours(1));
            List<LiveFileMetaData> files = store.call(RocksDB::getLiveFilesMetaData);
            // Each file of level 0 is a run, and each other level is one.
            return (int) files.stream()
                    .map(file -> file.level() == 0 ? file.fileName() : "" + file.level())
                    .distinct()
                    .count();
        }
    }

    /** From RocksDB, as a node does. */
    private static void buildKeyFilter(RocksStore store, IndexOptions options) {
        try (var filter =
                new KeyFilter(store, options, Objects.requireNonNull(new IndexFiles(store, options).checkpoint()))) {
            filter.settle();
        }
    }

    static IndexOptions options(AgedModel model) {
        return model.applyTo(IndexOptions.DEFAULT).withCompactionBytesPerSecond(UNLIMITED_BYTES_PER_SECOND);
    }

    private static List<Slice> slices(AgedModel model, OnSalePlan plan) {
        List<Slice> slices = new ArrayList<>();
        Fans fans = Fans.of(model, plan);
        // A fan takes about as long as four other entries.
        cut(
                fans.count(),
                ENTRIES_PER_SLICE / 4,
                (from, to) -> slices.add((entries, runs, blocks) -> entries.fans(from, to, fans, blocks, runs)));
        cut(
                model.keys(),
                ENTRIES_PER_SLICE,
                (from, to) -> slices.add((entries, runs, _) -> entries.keys(from, to, model.keys(), runs)));

        // Shows that are over lie between every two of the on-sale's, as they would with random ids.
        List<String> prefixes = IntStream.range(0, plan.shows())
                .mapToObj(rank -> fans.ofOnSale().show(rank) + "x")
                .sorted()
                .toList();
        long seatsEach = Math.ceilDiv(model.pastSeats(), prefixes.size());
        cut(
                prefixes.size(),
                Math.ceilDiv(ENTRIES_PER_SLICE, Math.max(1, seatsEach)),
                (from, to) -> slices.add((entries, runs, _) -> {
                    for (String prefix : prefixes.subList(from.intValue(), to.intValue()))
                        entries.seats(prefix, seatsEach, runs);
                }));
        return slices;
    }

    private static void cut(long count, long most, BiConsumer<Long, Long> range) {
        for (long from = 0; from < count; from += most) range.accept(from, Math.min(count, from + most));
    }

    private static List<String> writeBalancingKey(IndexStore store, long digest) throws RocksDBException {
        List<String> written = new ArrayList<>();
        try (SortedFile file = store.newFile("balance.sst")) {
            file.put(BalancingKey.adding(-digest), IndexFiles.encode(BalancingKey.RANGE, new Varints.Writer()));
            file.finish(written);
        }
        return written;
    }

    private static ClusterException cannotWrite(Path folder, RocksDBException cause) {
        return new ClusterException("Cannot write the aged index in " + folder + ": " + cause.getMessage(), cause);
    }
}
