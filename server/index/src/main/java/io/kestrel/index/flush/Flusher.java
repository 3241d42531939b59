package io.kestrel.index.flush;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.SyncedLog;
import io.kestrel.index.derived.DerivedStructure;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.files.FlushRateLimiter;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.ImmutableMemtable;
import io.kestrel.index.memtable.Memtable;
import io.kestrel.index.memtable.MemtableList;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.RocksErrors;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.BusyCores;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves immutable memtables into the files, oldest first, each in one atomic step with its checkpoint. In between, it compacts tails. */
public final class Flusher {
    private static final Logger LOG = LoggerFactory.getLogger(Flusher.class);
    private static final Duration IDLE_WAIT = Duration.ofMillis(250);
    private static final Duration SHORT_WAIT = Duration.ofMillis(5);
    private static final Duration RETRY_WAIT = Duration.ofMillis(500);

    private static final Duration MAX_COMPACTION_WAIT = Duration.ofSeconds(2);

    private static final Duration LOADING_WAIT = Duration.ofMillis(20);

    /** A sweep holds up flushes for this long at a time, and rests for longer, since it takes a core and the disk. */
    private static final Duration SWEEP_STEP = Duration.ofMillis(400);

    private static final int SWEEP_REST_FACTOR = 3;

    /** A flush that begins so late catches up on several threads, or it would have too little slack for a rush. */
    private static final double HURRY_FROM_MEMTABLES = 0.5;

    private final IndexStore database;
    private final MemtableList memory;
    private final MemtableWriter writer;
    private final List<DerivedStructure> derived;
    private final TailCompactor tailCompactor;
    private final FilterWarmer warmer;
    private final CompactionRateLimiter pace;
    private final BusyCores cores = new BusyCores();
    private final long fullMemtableBytes;
    private final ChainHead origin;
    private final SyncedLog log;
    private final CompletableFuture<UncheckedIOException> failure;
    private final Thread thread =
            Thread.ofPlatform().name("index-flush").daemon().unstarted(this::run);

    private boolean ingestInDoubt;
    private volatile @Nullable IOException lastFailure;
    private long nextSweepNanos = System.nanoTime();
    private volatile boolean settling;
    private volatile boolean sweepsWait;
    private volatile long settledThrough = -1;
    private volatile boolean stopping;

    /** @param failure completed when a write or sync fails, after which nothing more is written */
    public Flusher(
            IndexStore database,
            IndexFiles files,
            MemtableList memory,
            MemtableWriter writer,
            List<DerivedStructure> derived,
            IndexOptions options,
            SyncedLog log,
            ChainHead origin,
            CompletableFuture<UncheckedIOException> failure) {
        this.failure = failure;
        this.origin = origin;
        this.database = database;
        this.memory = memory;
        this.writer = writer;
        this.derived = derived;
        this.tailCompactor = new TailCompactor(database, files, options, origin.position());
        this.warmer = new FilterWarmer(database);
        this.pace = new CompactionRateLimiter(options.compactionBytesPerSecond(), System.nanoTime());
        this.fullMemtableBytes = options.memtableBytes() / 2;
        this.log = log;
    }

    public void start() {
        thread.start();
    }

    /** They wait until this is called again, or until the next flush. */
    public void haveSweepsWait(boolean wait) {
        sweepsWait = wait;
    }

    /** Null unless its last attempt to save has failed, and it will try again. */
    public @Nullable IOException lastFailure() {
        return lastFailure;
    }

    private void run() {
        var random = new SplittableRandom();
        while (!stopping && database.damage() == null && !failure.isDone()) {
            database.limitCompaction(pace.bytesPerSecond(database.uncompactedFiles(), System.nanoTime()));
            if (memory.nextToFlush(restBeforeOtherWork()) == null) {
                lookAtCompaction();
                warmer.workFor(LOADING_WAIT);
                sweepIfDue();
                continue;
            }
            giveWayToCompaction();
            if (!stopping && !flushOne(random)) pause(lastFailure != null ? RETRY_WAIT : SHORT_WAIT);
        }
    }

    private Duration restBeforeOtherWork() {
        return warmer.hasWork() ? LOADING_WAIT : IDLE_WAIT;
    }

    /** The next flush would hear of a failure too, but an idle index makes none. */
    private void lookAtCompaction() {
        try {
            database.requireNoFailedCompaction();
        } catch (UncheckedIOException e) {
            stopIfTheDiskHasFailed(e);
        } catch (DamagedIndexException remembered) {
            LOG.debug("The index is damaged", remembered);
        }
    }

    /** Returns whether it has. */
    public boolean stopIfTheDiskHasFailed(UncheckedIOException e) {
        if (!Disk.hasFailed(e)) return false;
        IOException cause = Objects.requireNonNull(e.getCause());
        failure.complete(new UncheckedIOException("cannot write the index in " + database.folder(), cause));
        return true;
    }

    /** Flushes the oldest immutable memtable, if there is one that the log has synced, and says whether it did. */
    public boolean flushOne(RandomGenerator random) {
        return flushOne(random, database::ingest);
    }

    /** The simulation passes an ingestion that fails, before or after it takes effect. */
    public boolean flushOne(RandomGenerator random, Consumer<List<String>> ingestion) {
        return save(() -> {
            ImmutableMemtable frozen = memory.nextToFlush(Duration.ZERO);
            if (frozen == null || frozen.through() > log.through() || !log.has(frozen.head())) return false;
            FlushRateLimiter spread = paceFor(frozen.memtable());
            if (!ingestInDoubt || !reopen(frozen).equals(frozen.checkpoint())) {
                boolean hurry = newerMemtables() >= HURRY_FROM_MEMTABLES;
                List<String> written = writer.write(frozen, derived, random, hurry, memory.secondToFlush(), spread);
                ingestInDoubt = true;
                ingestion.accept(written);
            }
            writer.afterIngest(frozen, derived, memory.memtablesToFlush() > 2, spread);
            memory.flushed();
            sweepsWait = false;
            if (frozen.memtable().usedBytes() >= fullMemtableBytes) pace.onFullMemtable(System.nanoTime());
            ingestInDoubt = false;
            return true;
        });
    }

    private FlushRateLimiter paceFor(Memtable memtable) {
        return new FlushRateLimiter(
                4L * memtable.terms.size() + 3L * memtable.keys.size(),
                () -> stopping || settling ? Double.POSITIVE_INFINITY : newerMemtables(),
                cores);
    }

    /** Than the one that is being flushed, with the share of the one that is being written. */
    private double newerMemtables() {
        return memory.memtablesToFlush() - 1 + memory.activeFull();
    }

    private void sweepIfDue() {
        long start = System.nanoTime();
        long flushedThrough = memory.layers().flushedThrough();
        if (!tailCompactor.isDue(flushedThrough)) settledThrough = flushedThrough;
        else if (!stopping && (settling || (!sweepsWait && start - nextSweepNanos >= 0))) {
            sweepSome(() -> !stopping && System.nanoTime() - start < SWEEP_STEP.toNanos(), database::ingest);
            long end = System.nanoTime();
            nextSweepNanos = end + SWEEP_REST_FACTOR * (end - start);
        }
    }

    /** One step of a sweep, whether or not one is due. */
    public void sweepSome(BooleanSupplier goOn, Consumer<List<String>> ingestion) {
        // The failed flush settles its own doubt first.
        if (ingestInDoubt && memory.memtablesToFlush() > 0) return;
        save(() -> {
            if (ingestInDoubt) reopen(null);
            TailCompactor.Step step = tailCompactor.write(memory.layers().flushedThrough(), goOn);
            // A step changes no answer, so it does not matter whether one that failed took effect.
            ingestInDoubt = true;
            if (!step.files().isEmpty()) ingestion.accept(step.files());
            ingestInDoubt = false;
            tailCompactor.ingested(step);
            return true;
        });
    }

    /** Blocks until the immutable memtables are in the files and no sweep is due. Sweeps take no rests meanwhile. */
    public void settle() {
        settling = true;
        while (thread.isAlive()
                && (memory.memtablesToFlush() > 0
                        || settledThrough != memory.layers().flushedThrough())) pause(SHORT_WAIT);
        settling = false;
    }

    private interface Saving {
        boolean run() throws RocksDBException;
    }

    private boolean save(Saving saving) {
        try {
            if (failure.isDone() || !saving.run()) return false;
            if (lastFailure != null) LOG.info("The index in {} is being saved again.", database.folder());
            lastFailure = null;
            return true;
        } catch (RocksDBException e) {
            onFailedSave(RocksErrors.asIoFailure(e));
        } catch (UncheckedIOException e) {
            onFailedSave(e);
        } catch (DamagedIndexException e) {
            LOG.warn("Stopped saving the index: {}", e.getMessage());
            database.remember(e);
        } catch (RuntimeException | Error e) {
            // Without a flusher the writer would wait for ever. This way its owner hears of it and starts afresh.
            LOG.error("Stopped saving the index in {}", database.folder(), e);
            database.remember(new DamagedIndexException("flushing the index in " + database.folder() + " failed", e));
        }
        return false;
    }

    private void onFailedSave(UncheckedIOException e) {
        if (stopIfTheDiskHasFailed(e)) return;
        if (lastFailure == null)
            LOG.warn("Cannot save the index in {}, and will keep trying: {}", database.folder(), e.getMessage());
        lastFailure = e.getCause();
    }

    /**
     * Adding to a tail twice would count its events twice, so after a failure we ask the files where they end before trying
     * again. That is where they ended before, or else at the end of {@code next}.
     */
    private IndexCheckpoint reopen(@Nullable ImmutableMemtable next) {
        return database.reopen(IndexCheckpoint.key(), stored -> {
            IndexCheckpoint reached =
                    stored == null ? new IndexCheckpoint(origin, 0, 0) : IndexCheckpoint.decode(stored);
            if (!reached.equals(memory.flushedCheckpoint()) && (next == null || !reached.equals(next.checkpoint()))) {
                throw new DamagedIndexException("the index's files have gone back to position " + reached.through());
            }
            return reached;
        });
    }

    private void giveWayToCompaction() {
        long deadline = System.nanoTime() + MAX_COMPACTION_WAIT.toNanos();
        while (!stopping
                && database.uncompactedFiles() > CompactionRateLimiter.MOST_FILES
                && System.nanoTime() - deadline < 0) pause(SHORT_WAIT);
    }

    private static void pause(Duration time) {
        LockSupport.parkNanos(time.toNanos());
    }

    /** The memory must be closed first. */
    public void stop(boolean flushTheRest) {
        stopping = true;
        LockSupport.unpark(thread);
        awaitThread();
        var random = new SplittableRandom();
        boolean more = flushTheRest && database.damage() == null;
        while (more) more = flushOne(random);
        writer.close();
    }

    private void awaitThread() {
        boolean interrupted = false;
        while (thread.isAlive()) {
            try {
                thread.join();
            } catch (InterruptedException e) {
                interrupted = true;
            }
        }
        if (interrupted) Thread.currentThread().interrupt();
    }
}
