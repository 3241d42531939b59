package io.kestrel.index.rocks;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ReusedBytes;
import io.kestrel.log.io.PendingReads;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Sorted keys and values that change only by taking in whole files. It is RocksDB everywhere but in the simulation. A
 * {@link DamagedIndexException} that a decoder or scan throws is remembered, and from then on nothing is read.
 */
public interface IndexStore extends AutoCloseable {
    /** The decoder is given null if the key is absent. */
    interface Decoder<T> {
        T decode(byte @Nullable [] value);
    }

    /** A place among the keys, which moves forwards. */
    interface Entries {
        /** Null beyond the last. */
        byte @Nullable [] key() throws RocksDBException;

        byte[] value();

        /** Like {@link #key}, and false beyond the last. */
        default boolean keyInto(ReusedBytes target) throws RocksDBException {
            byte[] key = key();
            if (key != null) target.set(key, 0, key.length);
            return key != null;
        }

        default void valueInto(ReusedBytes target) {
            byte[] value = value();
            target.set(value, 0, value.length);
        }

        /** For a value that the heap may have no room for. */
        default MemorySegment largeValue(Arena arena) {
            return arena.allocateFrom(ValueLayout.JAVA_BYTE, value());
        }

        void next();
    }

    interface Scan<T> {
        T over(Entries entries) throws RocksDBException;
    }

    /** Scans again and again. It sees at least what the store held when it was made. For one thread. */
    interface Seeker extends AutoCloseable {
        <T> T scan(byte[] firstKey, Scan<T> scan);

        /** Scans from the key after the last scan's, or the one before. Null if it has kept no place. */
        default <T> @Nullable T scanNeighbour(boolean forwards, Scan<T> scan) {
            return null;
        }

        @Override
        default void close() {}
    }

    /** The store as it was at one moment. It keeps that moment's files on the disk until it is closed. For one thread. */
    interface Snapshot extends AutoCloseable {
        /** @throws java.io.UncheckedIOException if the store has been reopened since */
        <T> T scan(byte[] firstKey, Scan<T> scan);

        default <T> T get(byte[] key, Decoder<T> decoder) {
            return scan(key, found -> decoder.decode(Arrays.equals(found.key(), key) ? found.value() : null));
        }

        @Override
        void close();
    }

    interface Prover {
        /** @param onProgress may throw to end it */
        TableProof prove(Runnable onProgress);
    }

    enum Cache {
        FILL,
        SPARE
    }

    Path folder();

    default CheckedFiles checkedFiles() {
        return CheckedFiles.UNRECORDED;
    }

    /** Each is one look-up, or one step of a scan. */
    default PendingReads pendingReads() {
        return PendingReads.UNWATCHED;
    }

    <T> T get(byte[] key, Decoder<T> decoder);

    /** The keys' values, with no bytes for one that is absent. */
    default List<byte[]> getAll(List<byte[]> keys) {
        return keys.stream()
                .map(key -> get(key, value -> value == null ? new byte[0] : value))
                .toList();
    }

    /** Whether the two ways to read a key give the same, at one moment. They can differ only where there are filters. */
    default boolean lookUpAgreesWithScan(byte[] key) {
        return true;
    }

    <T> T scan(byte[] firstKey, Cache cache, Scan<T> scan);

    /** For many scans near each other, which it may make cheaper. It must be closed. */
    default Seeker newSeeker() {
        return oneOffSeeker();
    }

    /** Holds nothing between its scans. */
    default Seeker oneOffSeeker() {
        return new Seeker() {
            @Override
            public <T> T scan(byte[] firstKey, Scan<T> scan) {
                return IndexStore.this.scan(firstKey, Cache.FILL, scan);
            }
        };
    }

    Snapshot snapshot();

    /** Each reads one of the present tables. Later tables are proved as they are made. */
    default List<Prover> tableProofs() {
        return List.of();
    }

    /** Removes the new files that were never ingested. Call it before writing more. */
    void discardNewFiles();

    SortedFile newFile(String name);

    /** A new file that every look-up will ask, until it is merged with others. */
    default SortedFile newPostingsFile(String name) {
        return newFile(name);
    }

    /**
     * Scans one that has been finished and not yet ingested. What it would append to a value appears as that value.
     *
     * @throws RocksDBException if it cannot be read. That says nothing against the store itself.
     */
    <T> T readNewFile(String file, Scan<T> scan) throws RocksDBException;

    /** Makes all of the files part of the store, or none. After a failure only {@link #reopen} tells which. */
    void ingest(List<String> files);

    /**
     * Clears the error state that a full disk leaves, and reads one key. No reader gets in until the check has passed,
     * so none can see a store that came back with less than it had.
     */
    <T> T reopen(byte[] key, Decoder<T> check);

    /** Throws what a write or sync of the store's own threads has met, if one has failed. */
    default void requireNoFailedCompaction() {}

    /** Zero if the store cannot say. Whoever uses it next will hear why. */
    int uncompactedFiles();

    void limitCompaction(long bytesPerSecond);

    /** The first key of each file. */
    default List<byte[]> firstKeys() {
        return List.of();
    }

    /** Look-ups become hundreds of times slower once they ask more files than this. */
    default int mostOpenFiles() {
        return Integer.MAX_VALUE;
    }

    /** See {@code EventIndex#verifyFileList}. */
    List<Long> verifyFileList();

    /** See {@code EventIndex#verifyFile}. */
    long verifyFile(long number);

    /** Makes a new folder that holds the store as it is now. Its large files are hard links, so it takes no time or room. */
    void checkpointTo(Path target);

    DamagedIndexException remember(DamagedIndexException found);

    @Nullable
    DamagedIndexException damage();

    default void requireSound() {
        DamagedIndexException found = damage();
        if (found != null) throw new DamagedIndexException(String.valueOf(found.getMessage()), found);
    }

    @Override
    void close();
}
