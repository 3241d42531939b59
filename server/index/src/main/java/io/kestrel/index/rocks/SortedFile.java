package io.kestrel.index.rocks;

import io.kestrel.index.encoding.ReusedBytes;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import org.rocksdb.RocksDBException;

/** A file to be ingested, written in the order of its keys. It exists only if something was written to it. */
public interface SortedFile extends AutoCloseable {
    /** Replaces the key's value. */
    void put(byte[] key, byte[] value) throws RocksDBException;

    default void put(ReusedBytes key, ReusedBytes value) throws RocksDBException {
        put(key.toArray(), value.toArray());
    }

    /** The same for a value that lies outside the heap, which may have no room for it. */
    default void putLarge(byte[] key, MemorySegment value) throws RocksDBException {
        put(key, value.toArray(ValueLayout.JAVA_BYTE));
    }

    /** Reading the new file back shows it as a value of no bytes. */
    void delete(byte[] key) throws RocksDBException;

    /** Joins the bytes to the end of the key's value. */
    void append(byte[] key, byte[] value) throws RocksDBException;

    default void append(ReusedBytes key, ReusedBytes value) throws RocksDBException {
        append(key.toArray(), value.toArray());
    }

    /** Syncs the file and adds it to the list, unless it is empty. */
    void finish(List<String> finished) throws RocksDBException;

    @Override
    void close();
}
