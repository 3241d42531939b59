package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.SortedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** An index's files in a sorted map, which outlives each {@link IndexStore} opened on it. It is as strict as RocksDB about order. */
public final class SimulatedFiles implements HandOverSimulation.Medium {
    @SuppressWarnings("ArrayRecordComponent")
    private record Change(byte[] key, byte[] value, boolean appends) {}

    private final NavigableMap<byte[], byte[]> stored = new TreeMap<>(Arrays::compareUnsigned);
    private final Map<String, List<Change>> newFiles = new ConcurrentHashMap<>();
    /** For what is derived from the store. */
    private final Path folder = ScratchFolders.lastingAsLongAs(this);

    private volatile boolean full;
    private boolean losesTheFirstFile;

    /** A store that lies, to show that the checks notice. */
    SimulatedFiles losingTheFirstFile() {
        losesTheFirstFile = true;
        return this;
    }

    @Override
    public IndexStore open(IndexOptions options) {
        return new Store();
    }

    @Override
    public void whileFull(Runnable work) {
        full = true;
        work.run();
        full = false;
    }

    @Override
    public void leaveAHalfWrittenFile(int bytes) {
        newFiles.put("postings-0.sst", List.of(new Change(IndexCheckpoint.key(), new byte[bytes], false)));
    }

    private void apply(Change change) {
        if (change.value.length == 0) stored.remove(change.key);
        else if (!change.appends) stored.put(change.key, change.value);
        else
            stored.merge(change.key, change.value, (start, end) -> {
                byte[] joined = Arrays.copyOf(start, start.length + end.length);
                System.arraycopy(end, 0, joined, start.length, end.length);
                return joined;
            });
    }

    private final class Store implements IndexStore {

        private volatile @Nullable DamagedIndexException damage;

        @Override
        public void checkpointTo(Path target) {
            throw new UnsupportedOperationException("the simulation copies no index");
        }

        @Override
        public Snapshot snapshot() {
            NavigableMap<byte[], byte[]> copy = new TreeMap<>(stored);
            return new Snapshot() {
                @Override
                public <T> T scan(byte[] firstKey, Scan<T> scan) {
                    return new Place(copy, firstKey).give(scan);
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public Path folder() {
            return folder;
        }

        @Override
        public <T> T get(byte[] key, Decoder<T> decoder) {
            return decoder.decode(stored.get(key));
        }

        @Override
        public <T> T scan(byte[] firstKey, Cache cache, Scan<T> scan) {
            return new Place(stored, firstKey).give(scan);
        }

        @Override
        public void discardNewFiles() {
            newFiles.clear();
        }

        @Override
        public SortedFile newFile(String name) {
            return new NewFile(name);
        }

        @Override
        public <T> T readNewFile(String file, Scan<T> scan) {
            NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
            Objects.requireNonNull(newFiles.get(file)).forEach(change -> entries.put(change.key, change.value));
            return new Place(entries, new byte[0]).give(scan);
        }

        @Override
        public void ingest(List<String> files) {
            for (String file : files.subList(losesTheFirstFile ? 1 : 0, files.size()))
                Objects.requireNonNull(newFiles.remove(file)).forEach(SimulatedFiles.this::apply);
        }

        @Override
        public <T> T reopen(byte[] key, Decoder<T> check) {
            return get(key, check);
        }

        @Override
        public int uncompactedFiles() {
            return 0;
        }

        @Override
        public void limitCompaction(long bytesPerSecond) {}

        @Override
        public List<Long> verifyFileList() {
            requireSound();
            return List.of();
        }

        @Override
        public long verifyFile(long number) {
            return 0;
        }

        @Override
        public DamagedIndexException remember(DamagedIndexException found) {
            damage = found;
            return found;
        }

        @Override
        public @Nullable DamagedIndexException damage() {
            return damage;
        }

        @Override
        public void close() {}
    }

    private static final class Place implements IndexStore.Entries {
        private final NavigableMap<byte[], byte[]> stored;
        private Map.@Nullable Entry<byte[], byte[]> entry;

        Place(NavigableMap<byte[], byte[]> stored, byte[] firstKey) {
            this.stored = stored;
            entry = stored.ceilingEntry(firstKey);
        }

        <T> T give(IndexStore.Scan<T> scan) {
            try {
                return scan.over(this);
            } catch (RocksDBException e) {
                throw new AssertionError(e);
            }
        }

        @Override
        public byte @Nullable [] key() {
            return entry == null ? null : entry.getKey();
        }

        @Override
        public byte[] value() {
            return Objects.requireNonNull(entry).getValue();
        }

        @Override
        public void next() {
            entry = stored.higherEntry(Objects.requireNonNull(entry).getKey());
        }
    }

    private final class NewFile implements SortedFile {
        private final String name;
        private final List<Change> changes = new ArrayList<>();

        NewFile(String name) {
            this.name = name;
        }

        @Override
        public void put(byte[] key, byte[] value) {
            add(new Change(key.clone(), value.clone(), false));
        }

        @Override
        public void append(byte[] key, byte[] value) {
            add(new Change(key.clone(), value.clone(), true));
        }

        @Override
        public void delete(byte[] key) {
            put(key, new byte[0]);
        }

        private void add(Change change) {
            if (full) throw new UncheckedIOException(new IOException("No space left on device"));
            if (!changes.isEmpty() && Arrays.compareUnsigned(changes.getLast().key, change.key) >= 0)
                throw new AssertionError("the keys of " + name + " are out of order");
            changes.add(change);
        }

        @Override
        public void finish(List<String> finished) {
            if (changes.isEmpty()) return;
            assertThat(newFiles.put(name, changes))
                    .as("a file left over as " + name)
                    .isNull();
            finished.add(name);
        }

        @Override
        public void close() {}
    }
}
