package io.kestrel.index.keys;

import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Checks the saved filter of an index that is not in use: every checksum, and that a start would miss no key. It changes nothing. */
public final class ClosedFilterCheck implements AutoCloseable {
    private final Path index;
    private final Set<String> problems = new LinkedHashSet<>();
    private final Partitions partitions;

    /** @param mostBytes pages beyond this much memory have only their checksums checked */
    public ClosedFilterCheck(Path index, IndexCheckpoint checkpoint, long mostBytes) {
        this.index = index;
        try (var loader = new FilterLoader(
                new FilterFiles(index), mostBytes, file -> problems.add(file + ": it is damaged or missing"))) {
            while (!loader.isOver()) loader.step();
            // A filter that is behind is no damage: a start builds another.
            partitions = loader.reaches(checkpoint) ? loader.takePartitions() : new Partitions(List.of());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** @param name of any entry that RocksDB holds */
    public void add(byte[] name) {
        if (name[0] >= Name.TEXT_KEY && !partitions.mayHold(name, name.length))
            problems.add(index + ": its filter of keys misses a key that it holds");
    }

    public List<String> problems() {
        return List.copyOf(problems);
    }

    @Override
    public void close() {
        partitions.all.forEach(Partition::free);
    }
}
