package io.kestrel.index.rocks;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** A new file in RocksDB's own format. */
final class SstFile implements SortedFile {
    private final Path path;
    private final SstFileWriter writer;
    private boolean opened;

    SstFile(Path path, EnvOptions writing, Options format) {
        this.path = path;
        this.writer = new SstFileWriter(writing, format);
    }

    @Override
    public void put(byte[] key, byte[] value) throws RocksDBException {
        opened().put(key, value);
    }

    @Override
    public void putLarge(byte[] key, MemorySegment value) throws RocksDBException {
        try (Arena arena = Arena.ofConfined()) {
            opened().put(arena.allocateFrom(ValueLayout.JAVA_BYTE, key).asByteBuffer(), value.asByteBuffer());
        }
    }

    @Override
    public void append(byte[] key, byte[] value) throws RocksDBException {
        opened().merge(key, value);
    }

    private SstFileWriter opened() throws RocksDBException {
        if (!opened) writer.open(path.toString());
        opened = true;
        return writer;
    }

    @Override
    public void finish(List<String> finished) throws RocksDBException {
        if (!opened) return;
        writer.finish();
        finished.add(path.toString());
    }

    @Override
    public void close() {
        writer.close();
    }
}
