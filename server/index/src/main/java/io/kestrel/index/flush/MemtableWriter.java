package io.kestrel.index.flush;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.derived.DerivedStructure;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.ReusedBytes;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.FlushRateLimiter;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.ImmutableMemtable;
import io.kestrel.index.memtable.Memtable;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.SortedFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Writes an immutable memtable as sorted files, ready to be ingested together, and has the derived structures save theirs.
 * That takes one core: on several at once it showed in every buyer's wait. Only in a hurry do the parts run side by side.
 */
public final class MemtableWriter implements AutoCloseable {
    /** In a hurry, this many times as many threads read tails as write files. */
    private static final int READERS_PER_THREAD = 4;
    /**
     * A file of time-ordered keys overlaps no other, so compaction leaves it alone for years. A quiet node would gather a
     * million small ones a year. So fewer keys than this share a file with the postings, and are merged with those.
     */
    private static final int LEAST_KEYS_APART = 100_000;

    private final IndexStore database;
    private final IndexFiles files;
    private final ToLongFunction<byte[]> mostFlushed;
    private final TypeCodes typeCodes;
    private final NewFilesCheck check;
    private final int blockPostings;
    private final int threads;
    /** Writing is shared between threads only for a memtable with many terms. */
    private final long termsPerSlice;

    private final @Nullable ExecutorService helpers;

    public MemtableWriter(
            IndexStore database,
            IndexFiles files,
            ToLongFunction<byte[]> mostFlushed,
            TypeCodes typeCodes,
            IndexOptions options) {
        this.database = database;
        this.files = files;
        this.mostFlushed = mostFlushed;
        this.typeCodes = typeCodes;
        this.check = new NewFilesCheck(database);
        this.blockPostings = options.blockPostings();
        this.threads = options.threads();
        this.termsPerSlice = 1 + options.memtableBytes() / 256;
        this.helpers = options.threads() == 1
                ? null
                : Executors.newCachedThreadPool(
                        Thread.ofPlatform().name("index-flush-", 1).daemon().factory());
    }

    /**
     * Returns the files' paths, once they have been read back. Every earlier memtable must have been ingested, since tails are read from the files.
     *
     * @param hurry whether the flush begins late
     * @param waiting the memtable behind this one, if there is one
     * @throws RocksDBException if a file cannot be written. That says nothing against the index itself.
     */
    List<String> write(
            ImmutableMemtable frozen,
            List<DerivedStructure> derived,
            RandomGenerator random,
            boolean hurry,
            @Nullable Memtable waiting,
            FlushRateLimiter pace)
            throws RocksDBException {
        Memtable memtable = frozen.memtable();
        database.discardNewFiles();
        boolean sideBySide = hurry && helpers != null;
        pace.sitOutARush(sideBySide);
        Executor executor = executor(sideBySide);
        try (var tasks = new FlushTasks<NewFiles>(executor)) {
            tasks.start(() -> {
                forEach(derived, executor, structure -> structure.beforeIngest(frozen, pace));
                return NewFiles.NONE;
            });
            if (hasKeysApart(memtable)) tasks.start(() -> readBack(writeKeysApart(memtable, pace), pace));
            tasks.start(() -> writePostings(frozen, random, sideBySide ? threads : 1, executor, pace));
            if (sideBySide && waiting != null) tasks.start(() -> sortAhead(waiting));
            NewFiles all = NewFiles.together(tasks.results());
            check.requireEqual(all.added, NewFilesCheck.expectedOf(frozen, typeCodes));
            // That vouches for what the derived structures have read only if they read it first.
            if (sideBySide) check.requireEqual(memtable.digestOfArrays(), memtable.digest());
            return all.paths;
        }
    }

    void afterIngest(ImmutableMemtable frozen, List<DerivedStructure> derived, boolean hurry, FlushRateLimiter pace)
            throws RocksDBException {
        forEach(derived, executor(hurry), structure -> structure.afterIngest(frozen, pace));
    }

    private Executor executor(boolean hurry) {
        return hurry && helpers != null ? helpers : Runnable::run;
    }

    private static void forEach(List<DerivedStructure> derived, Executor executor, Consumer<DerivedStructure> hook)
            throws RocksDBException {
        try (var tasks = new FlushTasks<DerivedStructure>(executor)) {
            for (DerivedStructure structure : derived) {
                tasks.start(() -> {
                    hook.accept(structure);
                    return structure;
                });
            }
            tasks.results();
        }
    }

    /** Every other part of its flush waits for this one. */
    private static NewFiles sortAhead(Memtable next) {
        var _ = next.terms.sorted();
        var _ = next.keys.sorted();
        return NewFiles.NONE;
    }

    private NewFiles writePostings(
            ImmutableMemtable frozen, RandomGenerator random, int cores, Executor executor, FlushRateLimiter pace)
            throws RocksDBException {
        Memtable memtable = frozen.memtable();
        int[] order = memtable.terms.sorted();
        int[] elected = TailSealer.elect(memtable, order, blockPostings, random);
        TailSealer sealing = seal(memtable, elected, READERS_PER_THREAD * cores, executor);
        var postings = new PostingFiles(frozen, order, sealing, files, typeCodes, pace);
        int slices = Math.clamp(1 + order.length / termsPerSlice, 1, cores);
        try (var tasks = new FlushTasks<NewFiles>(executor)) {
            IntStream.range(0, slices)
                    .forEach(slice -> tasks.start(() -> readBack(writeSlice(memtable, postings, slice, slices), pace)));
            return NewFiles.together(tasks.results());
        }
    }

    /** @param added to the digest by them */
    private record NewFiles(List<String> paths, long added) {
        static final NewFiles NONE = new NewFiles(List.of(), 0);

        static NewFiles together(List<NewFiles> parts) {
            return new NewFiles(
                    parts.stream().flatMap(part -> part.paths.stream()).toList(),
                    parts.stream().mapToLong(NewFiles::added).sum());
        }
    }

    private NewFiles readBack(List<String> paths, FlushRateLimiter pace) throws RocksDBException {
        long added = 0;
        for (String path : paths) added += check.addedBy(path, () -> pace.step(1));
        return new NewFiles(paths, added);
    }

    private TailSealer seal(Memtable memtable, int[] elected, int shares, Executor executor) throws RocksDBException {
        TailSealer sealing = TailSealer.empty();
        try (var tasks = new FlushTasks<TailSealer>(executor)) {
            for (int share = 0; share < shares; share++) {
                int[] terms = Arrays.copyOfRange(
                        elected, elected.length * share / shares, elected.length * (share + 1) / shares);
                tasks.start(() -> TailSealer.of(memtable, terms, files, mostFlushed, blockPostings));
            }
            tasks.results().forEach(sealing::addAll);
        }
        return sealing;
    }

    private List<String> writeSlice(Memtable memtable, PostingFiles postings, int slice, int slices)
            throws RocksDBException {
        String name = "postings-" + slice + ".sst";
        // The first rule may have 64 KiB, and shares a block with the last tags. So that file is compressed at once.
        boolean hasRules = slice == slices - 1 && postings.hasRules();
        try (var file = hasRules ? database.newFile(name) : database.newPostingsFile(name)) {
            postings.write(slice, slices, file);
            if (slice == slices - 1 && !hasKeysApart(memtable)) writeKeys(memtable, file, file, postings.pace);
            List<String> written = new ArrayList<>();
            file.finish(written);
            return written;
        }
    }

    private static boolean hasKeysApart(Memtable memtable) {
        return memtable.keys.size() >= LEAST_KEYS_APART;
    }

    /** Time-ordered keys get a file of their own, which spares them compaction. */
    private List<String> writeKeysApart(Memtable memtable, FlushRateLimiter pace) throws RocksDBException {
        try (var other = database.newPostingsFile("keys.sst");
                var timed = database.newFile("timed-keys.sst")) {
            writeKeys(memtable, other, timed, pace);
            List<String> written = new ArrayList<>();
            other.finish(written);
            timed.finish(written);
            return written;
        }
    }

    private static void writeKeys(Memtable memtable, SortedFile other, SortedFile timed, FlushRateLimiter pace)
            throws RocksDBException {
        var out = new Varints.Writer();
        var name = new ReusedBytes();
        var value = new ReusedBytes();
        int[] order = memtable.keys.sorted();
        for (int i = 0; i < order.length; i++) {
            if (i % PostingFiles.GROUP == 0)
                memtable.touchKeys(order, i, Math.min(order.length, i + PostingFiles.GROUP));
            pace.step(1);
            memtable.keys.nameInto(order[i], name);
            memtable.keyValueInto(order[i], value, out);
            (name.array()[0] == Name.TIMED_KEY ? timed : other).put(name, value);
        }
    }

    @Override
    public void close() {
        if (helpers != null) helpers.shutdown();
    }
}
