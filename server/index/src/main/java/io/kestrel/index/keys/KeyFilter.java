package io.kestrel.index.keys;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.derived.DerivedStructure;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.KeyNames;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.NameTable;
import io.kestrel.index.files.FlushRateLimiter;
import io.kestrel.index.keys.FilterFiles.Journal;
import io.kestrel.index.memtable.ImmutableMemtable;
import io.kestrel.index.rocks.IndexStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves with one probe that an idempotency key is not in RocksDB. It is trusted: a key that it misses is applied twice.
 *
 * <p>The keys are cut by name into {@link Partition}s, each with a {@link BloomPage}. A page gets every key of its range from the
 * {@link FilterBuilder}'s scan or from a flush, before that flush's memtable can leave memory. Whatever is not known, because it is
 * not loaded, not built, damaged or too large, is a gap and says "maybe".
 */
public final class KeyFilter implements DerivedStructure {
    private static final Logger LOG = LoggerFactory.getLogger(KeyFilter.class);

    /** So much is loaded before the index opens, which is all of a small filter. */
    private static final long BYTES_AT_OPENING = 8 << 20;

    /** After each MiB of a page. That leaves three times the rate that the fastest log needs. */
    private static final Duration SAVING_REST = Duration.ofMillis(25);

    /** Between two new pages, so that neither kind of work starves the other. */
    private static final int MOST_SAVES_IN_A_ROW = 8;

    /** @param journal null if nothing is saved */
    private record Flush(
            NameTable keys, long checksum, @Nullable Journal journal) {}

    private interface Turn<T> {
        T take() throws IOException;
    }

    private final IndexStore database;
    private final FilterFiles files;
    private final FilterState state;
    private final FilterBuilder builder;
    private final FilterSaver saver;
    /** A simulated store has no folder. */
    private final boolean isSaved;

    /** For loading, building, saving and scrubbing, and guards their fields. It is taken before the state's lock. */
    private final ReentrantLock turns = new ReentrantLock(true);

    private volatile @Nullable FilterLoader loader;
    private int savesInARow;
    private boolean closed;

    private volatile @Nullable Flush flush;

    private volatile boolean warm;

    /** @param checkpoint where RocksDB's files end */
    public KeyFilter(IndexStore database, IndexOptions options, IndexCheckpoint checkpoint) {
        this.database = database;
        this.files = new FilterFiles(database.folder(), database.checkedFiles());
        this.isSaved = Files.isDirectory(database.folder());
        try {
            var found = files.numbered();
            state = new FilterState(checkpoint, found.isEmpty() ? 0 : found.lastKey());
            long pageBytes = options.keyFilterPageBytes();
            builder = new FilterBuilder(state, database, pageBytes, options.keyFilterBytes());
            saver = new FilterSaver(state, files, pageBytes);
            loader = new FilterLoader(files, options.keyFilterBytes(), this::setAside);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void setAside(Path damaged) throws IOException {
        files.setAside(damaged);
        saver.writeManifestAgain();
    }

    /** Does what takes only a moment. A new or small index, and new time-ordered keys, then need no further upkeep to be quick. */
    public void open() {
        try {
            inTurn(false, () -> {
                long bytes = 0;
                while (loader instanceof FilterLoader loading && bytes + loading.unreadPageBytes() <= BYTES_AT_OPENING)
                    bytes += load(loading);
                return loader == null && build();
            });
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** False only if the key is in none of the flushes whose memtables the caller no longer sees. */
    public boolean mayHold(byte[] name, int length) {
        return state.partitions.mayHold(name, length);
    }

    @Nullable
    BloomPage pageOf(byte[] name, int length) {
        return state.partitions.find(name, 0, length).page;
    }

    /** Until that is over, every new key is looked up in RocksDB. */
    public boolean isLoading() {
        return loader != null;
    }

    /** Whether it has been loaded or built, as far as it fits. */
    public boolean isWarm() {
        return warm;
    }

    /** Its memory, all outside the heap. */
    public long bytes() {
        return state.partitions.bytes();
    }

    @Override
    public void beforeIngest(ImmutableMemtable frozen, FlushRateLimiter pace) {
        NameTable keys = frozen.memtable().keys;
        if (flush != null) return;
        long checksum = checksumOf(keys);
        IndexCheckpoint from = state.locked(() -> state.through);
        long number = state.locked(() -> state.pendingJournal = ++state.lastFileNumber);
        try {
            flush = new Flush(keys, checksum, isSaved ? files.write(number, from, frozen.checkpoint(), keys) : null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void afterIngest(ImmutableMemtable frozen, FlushRateLimiter pace) {
        Flush ingested = Objects.requireNonNull(flush);
        NameTable keys = frozen.memtable().keys;
        state.change(() -> {
            var adder = new KeyAdder(state.partitions, state.pendingJournal);
            for (int key = 0; key < keys.size(); key++) {
                pace.step(1);
                adder.add(keys.bytes(), keys.start(key), keys.length(key));
            }
            adder.finish();
            builder.addPassed(keys);
            // Between the two checksums the flush has held these names against the log's digest.
            if (checksumOf(keys) != ingested.checksum)
                throw database.remember(new DamagedIndexException("a key changed in memory during its flush"));
            state.keysFlushed += keys.size();
            for (Partition partition : state.partitions.all) {
                if (partition.keysOfLastFlush > 0) partition.lastUsed = state.keysFlushed;
            }
            if (ingested.journal != null) state.journals.add(ingested.journal);
            state.through = frozen.checkpoint();
            state.pendingJournal = 0;
            flush = null;
        });
    }

    private static long checksumOf(NameTable keys) {
        long bounds = 0;
        int end = 0;
        for (int key = 0; key < keys.size(); key++) {
            end = keys.start(key) + keys.length(key);
            bounds += end;
        }
        var ofBytes = new CRC32C();
        ofBytes.update(keys.bytes(), 0, end);
        return bounds + ofBytes.getValue();
    }

    @Override
    public boolean upkeep() {
        long start = System.nanoTime();
        boolean worked = step(() -> LockSupport.parkNanos(SAVING_REST.toNanos()));
        // Growing takes at most half a core, in short slices.
        if (worked && warm) LockSupport.parkNanos(Math.min(System.nanoTime() - start, SAVING_REST.toNanos()));
        return worked;
    }

    /** Does all the upkeep that is due, without rests. */
    public void settle() {
        for (boolean worked = true; worked; ) worked = step(() -> {});
    }

    private boolean step(Runnable restInSaving) {
        return inTurn(false, () -> {
            if (loader instanceof FilterLoader loading) {
                load(loading);
                return true;
            }
            if (!state.locked(builder::isWithinAPage) && savesInARow++ < MOST_SAVES_IN_A_ROW && save(restInSaving))
                return true;
            savesInARow = 0;
            return build() || save(restInSaving);
        });
    }

    private boolean save(Runnable rest) throws IOException {
        return isSaved && saver.step(rest);
    }

    private boolean build() {
        boolean worked = state.locked(builder::step);
        if (!warm && (!worked || state.partitions.all.stream().allMatch(partition -> partition.page != null))) {
            warm = true;
            LOG.debug("The filter of keys in {} is ready, with {} MiB.", database.folder(), bytes() >> 20);
        }
        return worked;
    }

    /** Returns the bytes read. */
    private long load(FilterLoader loading) throws IOException {
        if (!loading.isOver()) return loading.step();
        state.change(() -> {
            // Flushes went on meanwhile.
            for (Journal journal : state.journals) loading.follow(journal.number());
            if (!loading.isOver()) return;
            if (loading.reaches(state.through)) {
                state.journals.clear();
                state.journals.addAll(loading.journalsTo(state.through));
                state.partitions = loading.takePartitions();
            } else beginAfresh();
            loading.close();
            loader = null;
        });
        return 0;
    }

    /** Keys from now on get a gap of their own, which is built first and at once. */
    private void beginAfresh() {
        long millis = state.through.head().timestampMillis();
        if (millis > 0)
            state.partitions = new Partitions(List.of(new Partition(KeyNames.firstAt(millis), Partitions.end(), null)));
    }

    /**
     * For an audit.
     *
     * @param name of any entry that RocksDB holds
     * @throws DamagedIndexException if it is a key that the filter misses
     */
    public void requireHeld(byte[] name) {
        if (name[0] < Name.TEXT_KEY || mayHold(name, name.length)) return;
        // RocksDB has a flush's keys a moment before the filter does.
        boolean isComing = flush instanceof Flush pending && pending.keys.find(new Name(name)) != NameTable.ABSENT;
        if (!isComing && !mayHold(name, name.length))
            throw new DamagedIndexException("its filter of keys misses a key that it holds");
    }

    /** The numbers of its files, for {@link #scrub}. */
    public List<Long> fileNumbers() {
        return List.copyOf(saver.numbersInUse());
    }

    /** Checks one file, and its page in memory, and returns the bytes read. What is damaged is made again. */
    public long scrub(long fileNumber) {
        return inTurn(0L, () -> loader == null ? saver.scrub(fileNumber) : 0L);
    }

    private <T> T inTurn(T ifClosed, Turn<T> turn) {
        turns.lock();
        try {
            return closed ? ifClosed : turn.take();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            turns.unlock();
        }
    }

    @Override
    public void close() {
        inTurn(false, () -> {
            if (loader instanceof FilterLoader loading) loading.close();
            state.change(() -> {
                builder.close();
                Partitions last = state.partitions;
                state.partitions = new Partitions(List.of());
                last.all.forEach(Partition::free);
            });
            closed = true;
            return true;
        });
    }
}
