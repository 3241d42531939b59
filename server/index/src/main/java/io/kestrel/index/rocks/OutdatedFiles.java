package io.kestrel.index.rocks;

import io.kestrel.index.encoding.ControlValues;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableProperties;

/**
 * The files whose filters an earlier release cut into tiny partitions. A merge would mend them, but the oldest runs are not
 * merged for months. A file's own properties tell, so nothing is lost or done twice after a restart or a copy. For one thread.
 */
public final class OutdatedFiles {
    private final RocksStore store;
    private @Nullable Deque<String> names;

    public OutdatedFiles(RocksStore store) {
        this.store = store;
    }

    /** How many are left, at most. */
    public int count() {
        return names().size();
    }

    /** Merges come first, since flushes wait for them. They share one cap on their writes with this. */
    public boolean mustGiveWay() {
        return store.isMerging();
    }

    /**
     * Has RocksDB replace one file by another with the same entries, in one atomic step. Returns whether any is left.
     *
     * @throws UncheckedIOException if that cannot be done now. The file then goes to the back of the queue.
     */
    public boolean rewriteOne() {
        Deque<String> left = names();
        String name = left.poll();
        if (name == null) return false;
        left.add(name);
        store.merges.run((live, running) -> {
            if (!running.isEmpty()) throw new UncheckedIOException(new IOException("a merge has begun"));
            for (LiveFileMetaData file : live) {
                if (nameOf(file.fileName()).equals(name) && !needsItsBlocks(file))
                    return Optional.of(MergePlan.rewriting(file, live));
            }
            return Optional.empty();
        });
        left.removeLast();
        return !left.isEmpty();
    }

    /** Rules that begin with a large value would join the block before them, so their file is left to a merge. */
    private boolean needsItsBlocks(LiveFileMetaData file) throws RocksDBException {
        byte[] first = ControlValues.rulesKey();
        if (Arrays.compareUnsigned(file.smallestKey(), first) > 0
                || Arrays.compareUnsigned(file.largestKey(), first) < 0) return false;
        String path = store.folder.resolve(nameOf(file.fileName())).toString();
        return SstFile.read(path, store.settings, first, OutdatedFiles::beginWithLargeRules);
    }

    /** @param entries stand at {@link ControlValues#rulesKey}, or at what follows it */
    public static boolean beginWithLargeRules(IndexStore.Entries entries) throws RocksDBException {
        for (; entries.key() instanceof byte[] key && ControlValues.leadsTheRules(key); entries.next()) {
            try (Arena arena = Arena.ofConfined()) {
                if (ControlValues.isTooLargeToLead(entries.largeValue(arena))) return true;
            }
        }
        return false;
    }

    private Deque<String> names() {
        if (names == null) names = store.call(OutdatedFiles::list);
        return names;
    }

    /** Those of level 0 are merged within some flushes anyway. */
    private static Deque<String> list(RocksDB rocks) throws RocksDBException {
        Set<String> settled = rocks.getLiveFilesMetaData().stream()
                .filter(file -> file.level() > 0)
                .map(file -> nameOf(file.fileName()))
                .collect(Collectors.toSet());
        if (settled.isEmpty()) return new ArrayDeque<>();
        return rocks.getPropertiesOfAllTables().entrySet().stream()
                .filter(table -> isOutdated(table.getValue()))
                .map(Map.Entry::getKey)
                .map(OutdatedFiles::nameOf)
                .filter(settled::contains)
                .sorted()
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    /**
     * RocksDB does not record the size of a filter's partitions. But the same files had index partitions of 16 KiB, where one
     * now ends within an entry of {@link RocksSettings#METADATA_BLOCK_BYTES}. A file too small to tell has hardly any filter.
     */
    private static boolean isOutdated(TableProperties table) {
        long partitions = table.getIndexPartitions();
        long bytes = table.getIndexSize() - table.getTopLevelIndexSize();
        return partitions > 0 && bytes / partitions > RocksSettings.METADATA_BLOCK_BYTES * 3 / 2;
    }

    private static String nameOf(String path) {
        return String.valueOf(Path.of(path).getFileName());
    }
}
