package io.kestrel.lab.bench.aged;

import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.SortedFile;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The files of one range of keys, in each of the index's old sorted runs. A run holds one stretch of the log. Entries must
 * come in the order of their keys. For one thread.
 */
final class SortedRuns implements AutoCloseable {
    /** As many as tiered compaction leaves behind the newest flushes. */
    static final int COUNT = 7;
    /**
     * Each run is this much larger than the next younger one. Compaction merges a run once the younger ones together are
     * nearly as large, and would then go on through all. So the youngest must outweigh what a benchmark adds.
     */
    private static final double GROWTH = 1.3;
    /** The share of the log that lies before each run, oldest first, and then 1. */
    private static final double[] STARTS = IntStream.rangeClosed(0, COUNT)
            .mapToDouble(run -> (1 - Math.pow(GROWTH, -run)) / (1 - Math.pow(GROWTH, -COUNT)))
            .toArray();

    private final IndexStore store;
    private final String name;
    private final long fileBytes;
    private final List<List<String>> finished;
    private final @Nullable SortedFile[] open = new SortedFile[COUNT];
    private final long[] bytes = new long[COUNT];
    private int files;

    /** @param finished gets the paths of each run's files */
    SortedRuns(IndexStore store, String name, long fileBytes, List<List<String>> finished) {
        this.store = store;
        this.name = name;
        this.fileBytes = fileBytes;
        this.finished = finished;
    }

    /** The share of the log that lies before a run. */
    static double startOf(int run) {
        return STARTS[run];
    }

    /** The run that holds what happened this share of the way through the log. */
    static int holding(double share) {
        int run = 0;
        while (run < COUNT - 1 && share >= STARTS[run + 1]) run++;
        return run;
    }

    void put(int run, byte[] key, byte[] value) throws RocksDBException {
        fileFor(run, key.length + value.length).put(key, value);
    }

    void append(int run, byte[] key, byte[] value) throws RocksDBException {
        fileFor(run, key.length + value.length).append(key, value);
    }

    @Override
    public void close() throws RocksDBException {
        for (int run = 0; run < COUNT; run++) finish(run);
    }

    private SortedFile fileFor(int run, int entryBytes) throws RocksDBException {
        if (bytes[run] >= fileBytes) finish(run);
        bytes[run] += entryBytes;
        SortedFile file = open[run];
        if (file == null) open[run] = file = store.newFile(name + "-" + files++ + ".sst");
        return file;
    }

    private void finish(int run) throws RocksDBException {
        try (SortedFile file = open[run]) {
            if (file != null) file.finish(finished.get(run));
        }
        open[run] = null;
        bytes[run] = 0;
    }
}
