package io.kestrel.index.rocks;

import io.kestrel.index.encoding.ReusedBytes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;

/** A new file in RocksDB's own format. */
final class SstFile implements SortedFile {
    private final Path path;
    private final SstFileWriter writer;
    private final NativeBytes nativeKey = new NativeBytes();
    private final NativeBytes nativeValue = new NativeBytes();
    private boolean opened;

    SstFile(Path path, EnvOptions writing, Options format) {
        this.path = path;
        this.writer = new SstFileWriter(writing, format);
    }

    /** Reads all of it. */
    static <T> T read(String file, RocksSettings settings, IndexStore.Scan<T> scan) throws RocksDBException {
        try (var reader = new SstFileReader(settings.readingBack)) {
            reader.open(file);
            reader.verifyChecksum();
        }
        return TableFile.read(Path.of(file), table -> scan.over(TableEntries.askingTheFilter(table)));
    }

    static <T> T read(String file, RocksSettings settings, byte[] firstKey, IndexStore.Scan<T> scan)
            throws RocksDBException {
        try (var reader = new SstFileReader(settings.readingBack)) {
            reader.open(file);
            try (SstFileReaderIterator iterator = reader.newIterator(settings.scans)) {
                iterator.seek(firstKey);
                return scan.over(new Iterated(iterator));
            }
        }
    }

    private record Iterated(SstFileReaderIterator iterator) implements IndexStore.Entries {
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
            MemorySegment value =
                    arena.allocate(iterator.value(arena.allocate(1).asByteBuffer()));
            if (value.byteSize() > 0) iterator.value(value.asByteBuffer());
            return value;
        }

        @Override
        public void next() {
            iterator.next();
        }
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
    public void delete(byte[] key) throws RocksDBException {
        opened().delete(key);
    }

    @Override
    public void append(byte[] key, byte[] value) throws RocksDBException {
        opened().merge(key, value);
    }

    @Override
    public void put(ReusedBytes key, ReusedBytes value) throws RocksDBException {
        if (NativeBytes.fit(key, value)) opened().put(nativeKey.of(key), nativeValue.of(value));
        else SortedFile.super.put(key, value);
    }

    @Override
    public void append(ReusedBytes key, ReusedBytes value) throws RocksDBException {
        if (NativeBytes.fit(key, value)) opened().merge(nativeKey.of(key), nativeValue.of(value));
        else SortedFile.super.append(key, value);
    }

    /** For an array, RocksDB calls back into the JVM three times, and allocates a copy. */
    private static final class NativeBytes {
        private static final int CAPACITY = 2048;

        private final ByteBuffer buffer = ByteBuffer.allocateDirect(CAPACITY);
        /** By their lengths, since setting one is a native call too. */
        private final @Nullable DirectSlice[] slices = new DirectSlice[CAPACITY + 1];

        static boolean fit(ReusedBytes key, ReusedBytes value) {
            return key.length() <= CAPACITY && value.length() <= CAPACITY;
        }

        DirectSlice of(ReusedBytes bytes) {
            int length = bytes.length();
            buffer.put(0, bytes.array(), 0, length);
            DirectSlice slice = slices[length];
            if (slice == null) slices[length] = slice = new DirectSlice(buffer, length);
            return slice;
        }

        void close() {
            for (DirectSlice slice : slices) {
                if (slice != null) slice.close();
            }
        }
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
        nativeKey.close();
        nativeValue.close();
    }
}
