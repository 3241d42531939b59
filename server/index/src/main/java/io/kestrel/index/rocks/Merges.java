package io.kestrel.index.rocks;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.io.BusyCores;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import net.jpountz.lz4.LZ4Exception;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.TableFileCreationBriefInfo;
import org.rocksdb.TableFileCreationInfo;

/**
 * Has RocksDB merge tables, and holds each new one back until it has passed the {@link MergeCheck} and is in the {@link FileRecord}.
 * RocksDB tells of a table once it is synced, and uses none of a merge's before the last such call has returned.
 *
 * <p>RocksDB's own pool must not merge. The process joins those threads as it exits, and one that was in Java then would never end.
 */
final class Merges extends AbstractEventListener {
    interface Planner {
        Optional<MergePlan> plan(List<LiveFileMetaData> live, Collection<MergePlan> running) throws RocksDBException;
    }

    private static final Duration SHORTAGE_WAIT = Duration.ofMillis(100);

    /** A thread that RocksDB starts finds classes only through the system's loader. */
    private static final boolean ITS_THREADS_CAN_CALL =
            ClassLoader.getSystemClassLoader().equals(RocksDB.class.getClassLoader());

    final MergePacer pacer;
    private final RocksStore store;
    private final IndexOptions options;
    private final Set<MergePlan> running = ConcurrentHashMap.newKeySet();
    private final Map<Integer, MergeCheck> checksByJob = new ConcurrentHashMap<>();

    /**
     * Held from a merge's planning until it begins its first table. That tells which of RocksDB's jobs it is, and RocksDB would
     * add a table that was ingested in between to its inputs.
     */
    private final Semaphore turn = new Semaphore(1, true);

    private @Nullable MergeCheck beginning;
    private volatile @Nullable UncheckedIOException failedWrite;

    Merges(RocksStore store, IndexOptions options) {
        super(EnabledEventCallback.ON_TABLE_FILE_CREATION_STARTED, EnabledEventCallback.ON_TABLE_FILE_CREATED);
        this.store = store;
        this.options = options;
        this.pacer = new MergePacer(
                store.settings.mergeRate,
                new BusyCores(),
                () -> !running.isEmpty(),
                () -> !store.isDisconnecting() && store.uncompactedFiles() <= RocksStore.MOST_FILES_TO_GIVE_WAY);
    }

    boolean areRunning() {
        return turn.availablePermits() == 0 || !running.isEmpty();
    }

    void requireNoFailedWrite() {
        if (failedWrite instanceof UncheckedIOException failure) throw failure;
    }

    void onFailure(UncheckedIOException failure) {
        if (Disk.hasFailed(failure)) failedWrite = failure;
    }

    void whileNoneBegins(RocksDB rocks, RocksStore.Call<?> change) throws RocksDBException {
        turn.acquireUninterruptibly();
        try {
            change.on(rocks);
        } finally {
            turn.release();
        }
    }

    /** Returns false if the planner found nothing to merge. */
    boolean run(Planner planner) {
        requireNoFailedWrite();
        return store.call(rocks -> {
            MergePlan plan;
            MergeCheck check = null;
            turn.acquireUninterruptibly();
            try {
                // Listed first, so that the tables of a merge that ends meanwhile are not taken for free.
                List<MergePlan> others = List.copyOf(running);
                plan = planner.plan(rocks.getLiveFilesMetaData(), others).orElse(null);
                if (plan == null) return false;
                check = begin(plan);
            } finally {
                if (check == null) turn.release();
            }
            try {
                int tables = compact(rocks, plan);
                requireNoFailedWrite();
                check.requireWhole(tables);
                store.record().follow(rocks);
                store.record().saveUnlessShort();
                return true;
            } finally {
                end(plan, check);
            }
        });
    }

    private MergeCheck begin(MergePlan plan) {
        MergeCheck check;
        try {
            check = new MergeCheck(store.folder, plan);
        } catch (IOException | UncheckedIOException | IndexOutOfBoundsException | LZ4Exception e) {
            throw explain(e);
        }
        running.add(plan);
        pacer.onMergeBegun();
        synchronized (this) {
            beginning = check;
        }
        return check;
    }

    private int compact(RocksDB rocks, MergePlan plan) throws RocksDBException {
        try (var how = new CompactionOptions()) {
            how.setCompression(CompressionType.LZ4_COMPRESSION)
                    .setMaxSubcompactions(ITS_THREADS_CAN_CALL && plan.runs().size() > 1 ? options.threads() : 1);
            // Each table of level 0 is a run of its own.
            if (plan.outputLevel() > 0 && plan.runs().size() > 1) how.setOutputFileSizeLimit(options.fileBytes());
            List<String> names =
                    plan.inputs().stream().map(LiveFileMetaData::fileName).toList();
            return rocks.compactFiles(how, names, plan.outputLevel(), 0, null).size();
        } catch (RocksDBException e) {
            Status.Code code = e.getStatus() == null
                    ? Status.Code.Undefined
                    : e.getStatus().getCode();
            if (code == Status.Code.Corruption) throw e;
            // Also if the store is closing.
            throw RocksErrors.asIoFailure(e);
        }
    }

    private synchronized void end(MergePlan plan, MergeCheck check) {
        running.remove(plan);
        checksByJob.values().remove(check);
        if (check.equals(beginning)) giveUpTheTurn();
    }

    @Override
    public synchronized void onTableFileCreationStarted(TableFileCreationBriefInfo table) {
        if (beginning != null && checksByJob.putIfAbsent(table.getJobId(), beginning) == null) giveUpTheTurn();
    }

    private void giveUpTheTurn() {
        beginning = null;
        turn.release();
    }

    /** RocksDB ignores what this throws. So a wrong table is kept from answering by stopping the whole index. */
    @Override
    public void onTableFileCreated(TableFileCreationInfo table) {
        if (table.getStatus().getCode() != Status.Code.Ok
                || table.getFileSize() == 0
                || !(checksByJob.get(table.getJobId()) instanceof MergeCheck check)) return;
        Path file = Path.of(table.getFilePath());
        while (!settles(check, file) && !store.isDisconnecting()) LockSupport.parkNanos(SHORTAGE_WAIT.toNanos());
    }

    /** False after a shortage. */
    private boolean settles(MergeCheck check, Path file) {
        try {
            check.requireRight(file, pacer::awaitTurn);
            if (check.isWhole()) store.record().doWithout(check.plan.inputs());
            store.record().addMerged(file);
            return true;
        } catch (IOException | RuntimeException | Error e) {
            if (explain(e) instanceof UncheckedIOException failure) onFailure(failure);
            return failedWrite != null || store.damage() != null;
        }
    }

    private RuntimeException explain(Throwable failure) {
        Throwable cause = failure instanceof UncheckedIOException ? failure.getCause() : failure;
        if (cause instanceof IOException io && !(io instanceof NoSuchFileException) && !Disk.isUnreadable(io))
            return new UncheckedIOException(io);
        return store.remember(
                failure instanceof DamagedIndexException damage
                        ? damage
                        : new DamagedIndexException("cannot check a merge in " + store.folder + ": " + cause, failure));
    }
}
