package io.kestrel.index;

import java.nio.file.Path;
import java.util.List;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** A file to be ingested, written in the order of its keys. It exists only if something was written to it. */
final class SortedFile implements AutoCloseable {
    private final Path path;
    private final SstFileWriter writer;
    private boolean opened;

    SortedFile(Path path, RocksSettings settings) {
        this.path = path;
        this.writer = new SstFileWriter(settings.newFiles, settings.database);
    }

    /** Replaces the key's value. */
    void put(byte[] key, byte[] value) throws RocksDBException {
        opened().put(key, value);
    }

    /** Joins the bytes to the end of the key's value. */
    void append(byte[] key, byte[] value) throws RocksDBException {
        opened().merge(key, value);
    }

    private SstFileWriter opened() throws RocksDBException {
        if (!opened) writer.open(path.toString());
        opened = true;
        return writer;
    }

    /** Syncs the file and adds it to the list, unless it is empty. */
    void finish(List<String> finished) throws RocksDBException {
        if (!opened) return;
        writer.finish();
        finished.add(path.toString());
    }

    @Override
    public void close() {
        writer.close();
    }
}
