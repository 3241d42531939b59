package io.kestrel.index.rocks;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexClosedException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.io.PendingReads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The open RocksDB. Every use goes through {@link #call}, because a native call on a closed database would crash the
 * process. Once damage is seen it is remembered, and nothing more is read.
 */
public final class RocksStore implements IndexStore {
    public interface Call<T> {
        T on(RocksDB rocks) throws RocksDBException;
    }

    /** With more uncompacted files than this, merges are behind. */
    public static final int CALM_FILES = 40;

    /** Up to this many, merges still give way on busy cores. At the highest rate a large merge always leaves more than the above. */
    static final int MOST_FILES_TO_GIVE_WAY = 68;

    private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);
    private static final long UNCAPPED_BYTES_PER_SECOND = 1L << 30;
    private static final int OPEN_FILES_OF_A_SCAN = 128;

    final Path folder;
    final RocksSettings settings;

    final Merges merges;
    private final MergeThreads mergers;
    private final PendingReads pendingReads;
    private final StampedLock gate = new StampedLock();
    private final Set<RocksIterator> keptIterators = ConcurrentHashMap.newKeySet();
    private @Nullable RocksDB rocks;
    private boolean closed;
    private volatile boolean disconnecting;

    /** Null unless it is {@link #inUse}. */
    private volatile @Nullable FileRecord record;

    private volatile @Nullable DamagedIndexException damage;

    /** For an index that answers. It merges its tables, and keeps the {@link FileRecord}. */
    public static RocksStore inUse(Path folder, IndexOptions options) {
        var store = new RocksStore(folder, options);
        try {
            store.record = FileRecord.open(folder, store.call(RocksDB::getLiveFilesMetaData));
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
        store.mergers.start();
        return store;
    }

    /** For a check or a tool. It merges nothing, and any table that it writes costs the index an audit. */
    public RocksStore(Path folder, IndexOptions options) {
        this(folder, options, false, RocksSettings.MOST_OPEN_FILES);
    }

    /** Changes nothing in the folder, whose manifest must have been found sound. */
    public static RocksStore readOnly(Path folder, IndexOptions options) {
        return new RocksStore(folder, options, true, RocksSettings.MOST_OPEN_FILES);
    }

    /** The same, beside an index in use, which needs the memory and the open files. */
    static RocksStore forScans(Path folder) {
        return new RocksStore(folder, IndexOptions.SMALL, true, OPEN_FILES_OF_A_SCAN);
    }

    private RocksStore(Path folder, IndexOptions options, boolean readOnly, int mostOpenFiles) {
        this.folder = folder;
        this.pendingReads = PendingReads.ofFilesIn(folder);
        this.settings = new RocksSettings(options);
        this.merges = new Merges(this, options);
        this.mergers = new MergeThreads(this, merges, options.threads(), options.fileBytes());
        settings.tell(merges);
        settings.database.setMaxOpenFiles(mostOpenFiles);
        try {
            if (!readOnly) CheckedMark.dropIfOutdated(folder);
            rocks = readOnly ? connectToRead() : connect();
        } catch (RuntimeException e) {
            settings.close();
            throw e;
        }
    }

    private RocksDB connect() {
        if (Files.exists(folder.resolve("CURRENT"))) checkManifest();
        try {
            try {
                return RocksDB.open(settings.database, folder.toString());
            } catch (RocksDBException e) {
                if (!RocksErrors.isDiskFull(e) || !Files.exists(folder.resolve("CURRENT"))) throw e;
                LOG.warn("The disk is full. The index in {} answers, but saves nothing until there is room.", folder);
                return RocksDB.openReadOnly(settings.database, folder.toString());
            }
        } catch (RocksDBException e) {
            throw translate(e);
        }
    }

    private RocksDB connectToRead() {
        try {
            return RocksDB.openReadOnly(settings.database, folder.toString());
        } catch (RocksDBException e) {
            throw translate(e);
        }
    }

    private void checkManifest() {
        if (RocksManifest.cutOffTornEnd(folder))
            LOG.warn("Cut off the last write to the index in {}: it was unfinished, as after a power loss.", folder);
        if (!RocksManifest.canBeOpened(folder))
            throw remember(
                    new DamagedIndexException("the manifest of the index in " + folder + " is missing or damaged"));
    }

    public <T> T call(Call<T> call) {
        long stamp = gate.readLock();
        try {
            if (closed) throw new IndexClosedException();
            requireSound();
            if (rocks == null)
                throw new UncheckedIOException(new IOException("the index in " + folder + " could not be reopened"));
            return call.on(rocks);
        } catch (RocksDBException e) {
            throw translate(e);
        } catch (DamagedIndexException e) {
            throw remember(e);
        } finally {
            gate.unlockRead(stamp);
        }
    }

    @Override
    public Path folder() {
        return folder;
    }

    @Override
    public CheckedFiles checkedFiles() {
        return Objects.requireNonNullElse(record, CheckedFiles.UNRECORDED);
    }

    FileRecord record() {
        return Objects.requireNonNull(record);
    }

    public boolean isMerging() {
        return merges.areRunning();
    }

    /** No further merge begins. */
    public void stopMerging() {
        mergers.stop();
    }

    boolean isDisconnecting() {
        return disconnecting;
    }

    @Override
    public <T> T get(byte[] key, Decoder<T> decoder) {
        return call(open -> decoder.decode(lookUp(open, key)));
    }

    private byte @Nullable [] lookUp(RocksDB open, byte[] key) throws RocksDBException {
        int noted = pendingReads.begin();
        try {
            return open.get(settings.reads, key);
        } finally {
            pendingReads.end(noted);
        }
    }

    /** Any move of an iterator may read the disk. */
    private void move(Runnable step) {
        int noted = pendingReads.begin();
        try {
            step.run();
        } finally {
            pendingReads.end(noted);
        }
    }

    private Entries seek(RocksIterator iterator, byte[] firstKey) {
        move(() -> iterator.seek(firstKey));
        return new Iterated(iterator);
    }

    @Override
    public PendingReads pendingReads() {
        return pendingReads;
    }

    /** It fills the cache, or it would read each filter again for every few keys. */
    @Override
    public List<byte[]> getAll(List<byte[]> keys) {
        return call(open -> open.multiGetAsList(settings.reads, keys)).stream()
                .map(value -> value == null ? new byte[0] : value)
                .toList();
    }

    /** It takes no snapshot, for which a merge would keep entries that the {@link MergeCheck} does not expect. */
    @Override
    public boolean lookUpAgreesWithScan(byte[] key) {
        byte[] before = scannedValue(key);
        while (!Arrays.equals(before, getAll(List.of(key)).getFirst())) {
            byte[] after = scannedValue(key);
            if (Arrays.equals(before, after)) return false;
            before = after;
        }
        return true;
    }

    private byte[] scannedValue(byte[] key) {
        return scan(key, Cache.SPARE, found -> Arrays.equals(found.key(), key) ? found.value() : new byte[0]);
    }

    @Override
    public <T> T scan(byte[] firstKey, Cache cache, Scan<T> scan) {
        return call(open -> {
            try (RocksIterator iterator = open.newIterator(cache == Cache.FILL ? settings.reads : settings.scans)) {
                return scan.over(seek(iterator, firstKey));
            }
        });
    }

    /** A new iterator has to find its place in every run from the top, which costs several times what a short seek does. */
    @Override
    public Seeker newSeeker() {
        return new Seeker() {
            private @Nullable RocksIterator iterator;

            @Override
            public <T> T scan(byte[] firstKey, Scan<T> scan) {
                return call(open -> {
                    if (iterator == null || !iterator.isOwningHandle()) {
                        iterator = open.newIterator(settings.reads);
                        keptIterators.add(iterator);
                    }
                    return scan.over(seek(iterator, firstKey));
                });
            }

            @Override
            public <T> @Nullable T scanNeighbour(boolean forwards, Scan<T> scan) {
                return call(_ -> {
                            if (iterator == null || !iterator.isOwningHandle() || !iterator.isValid())
                                return Optional.<T>empty();
                            move(forwards ? iterator::next : iterator::prev);
                            return Optional.of(scan.over(new Iterated(iterator)));
                        })
                        .orElse(null);
            }

            @Override
            public void close() {
                if (iterator != null) release(iterator);
            }
        };
    }

    @Override
    public Snapshot snapshot() {
        RocksIterator iterator = call(open -> {
            RocksIterator made = open.newIterator(settings.scans);
            keptIterators.add(made);
            return made;
        });
        return new Snapshot() {
            @Override
            public <T> T scan(byte[] firstKey, Scan<T> scan) {
                return call(_ -> {
                    if (!iterator.isOwningHandle())
                        throw new UncheckedIOException(new IOException("the index in " + folder + " was reopened"));
                    return scan.over(seek(iterator, firstKey));
                });
            }

            @Override
            public void close() {
                release(iterator);
            }
        };
    }

    @Override
    public List<Prover> tableProofs() {
        return call(RocksDB::getLiveFilesMetaData).stream()
                .<Prover>map(table -> onProgress -> {
                    TableProof proof = TableProof.of(folder, table, onProgress);
                    boolean isMergedAway =
                            !proof.holds() && Files.notExists(Path.of(folder.toString(), table.fileName()));
                    return isMergedAway ? new TableProof(true, proof.cuts()) : proof;
                })
                .toList();
    }

    private void release(RocksIterator iterator) {
        long stamp = gate.readLock();
        try {
            if (keptIterators.remove(iterator)) iterator.close();
        } finally {
            gate.unlockRead(stamp);
        }
    }

    private final class Iterated implements Entries {
        private final RocksIterator iterator;

        Iterated(RocksIterator iterator) {
            this.iterator = iterator;
        }

        @Override
        public byte @Nullable [] key() throws RocksDBException {
            if (iterator.isValid()) return iterator.key();
            iterator.status();
            return null;
        }

        @Override
        public byte[] value() {
            return iterator.value();
        }

        @Override
        public MemorySegment largeValue(Arena arena) {
            // RocksDB says how large the value is, and copies what fits.
            MemorySegment value = arena.allocate(iterator.value(new byte[1]));
            if (value.byteSize() > 0) iterator.value(value.asByteBuffer());
            return value;
        }

        @Override
        public void next() {
            move(iterator::next);
        }
    }

    @Override
    public void discardNewFiles() {
        IndexFolder.emptyStaging(folder);
    }

    @Override
    public SortedFile newFile(String name) {
        return new SstFile(IndexFolder.staging(folder).resolve(name), settings.newFiles, settings.database);
    }

    @Override
    public SortedFile newPostingsFile(String name) {
        return new SstFile(IndexFolder.staging(folder).resolve(name), settings.newFiles, settings.freshPostings);
    }

    @Override
    public <T> T readNewFile(String file, Scan<T> scan) throws RocksDBException {
        return SstFile.read(file, settings, scan);
    }

    @Override
    public void limitCompaction(long bytesPerSecond) {
        settings.mergeRate.setCap(bytesPerSecond);
    }

    @Override
    public List<byte[]> firstKeys() {
        return call(RocksDB::getLiveFilesMetaData).stream()
                .map(LiveFileMetaData::smallestKey)
                .toList();
    }

    @Override
    public int mostOpenFiles() {
        return RocksSettings.MOST_OPEN_FILES;
    }

    @Override
    public List<Long> verifyFileList() {
        return new IndexScrubber(this).verifyFileList();
    }

    @Override
    public long verifyFile(long number) {
        return new IndexScrubber(this).verifyFile(number);
    }

    @Override
    public void checkpointTo(Path target) {
        call(open -> {
            try (Checkpoint checkpoint = Checkpoint.create(open)) {
                checkpoint.createCheckpoint(target.toString());
                return true;
            } catch (RocksDBException e) {
                // That says nothing against the index itself.
                throw RocksErrors.asIoFailure(e);
            }
        });
    }

    @Override
    public void ingest(List<String> files) {
        call(open -> {
            merges.whileNoneBegins(open, _ -> {
                if (record instanceof FileRecord kept) kept.ingest(open, files, _ -> ingest(open, files));
                else ingest(open, files);
                return true;
            });
            return true;
        });
        mergers.wake();
    }

    private boolean ingest(RocksDB open, List<String> files) throws RocksDBException {
        try {
            open.ingestExternalFile(files, settings.ingestion);
            return true;
        } catch (RocksDBException e) {
            if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption) throw e;
            throw RocksErrors.asIoFailure(e);
        }
    }

    @Override
    public void requireNoFailedCompaction() {
        merges.requireNoFailedWrite();
    }

    @Override
    public int uncompactedFiles() {
        try {
            return Integer.parseInt(call(open -> open.getProperty("rocksdb.num-files-at-level0")));
        } catch (UncheckedIOException | DamagedIndexException e) {
            return 0;
        }
    }

    @Override
    public <T> T reopen(byte[] key, Decoder<T> check) {
        long stamp = lockToDisconnect();
        try {
            if (closed) throw new IndexClosedException();
            disconnect();
            disconnecting = false;
            rocks = connect();
            if (record instanceof FileRecord kept) kept.follow(rocks);
            return check.decode(rocks.get(key));
        } catch (RocksDBException e) {
            throw translate(e);
        } catch (DamagedIndexException e) {
            throw remember(e);
        } finally {
            gate.unlockWrite(stamp);
        }
    }

    /** A rebuild would help neither a shortage nor a failed write. Anything else, an unreadable file too, counts as damage. */
    private RuntimeException translate(RocksDBException e) {
        if (RocksErrors.isFailedWrite(e)) return RocksErrors.asIoFailure(e);
        String message = "the index in " + folder + ": " + e.getMessage();
        return RocksErrors.isShortage(e)
                ? new UncheckedIOException(new IOException(message, e))
                : remember(new DamagedIndexException(message, e));
    }

    @Override
    public DamagedIndexException remember(DamagedIndexException found) {
        if (damage == null) damage = found;
        return found;
    }

    @Override
    public @Nullable DamagedIndexException damage() {
        return damage;
    }

    /** A call that rewrites a file would hold the gate for many seconds, so it is ended first. Look-ups go on meanwhile. */
    private long lockToDisconnect() {
        long stamp = gate.readLock();
        try {
            if (rocks != null) {
                disconnecting = true;
                rocks.cancelAllBackgroundWork(false);
                // It notices that only once its buffer is written. The flusher sets the cap again after a reopening.
                settings.mergeRate.setCap(UNCAPPED_BYTES_PER_SECOND);
            }
        } finally {
            gate.unlockRead(stamp);
        }
        return gate.writeLock();
    }

    private void disconnect() {
        keptIterators.forEach(RocksIterator::close);
        keptIterators.clear();
        if (rocks != null) rocks.close();
        rocks = null;
    }

    @Override
    public void close() {
        mergers.stop();
        long stamp = lockToDisconnect();
        try {
            closed = true;
            disconnect();
            settings.close();
            if (record instanceof FileRecord kept) kept.saveIfOwed();
        } finally {
            gate.unlockWrite(stamp);
        }
    }
}
