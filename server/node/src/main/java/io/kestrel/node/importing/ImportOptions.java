package io.kestrel.node.importing;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.node.config.NodeSize;
import java.time.Duration;

/**
 * What an import spends. None of it changes the batches or their hashes.
 *
 * @param bytesPerSync how much is written to the log at once
 */
public record ImportOptions(LogOptions log, IndexOptions index, int bytesPerSync) {
    private static final long MIB = 1 << 20;

    /** Nobody waits for an answer from this process, so compaction is not paced and no tags are kept in memory. */
    public static ImportOptions forThisProcess() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        IndexOptions index = IndexOptions.DEFAULT
                .withMemoryBytes(Math.min(heapBytes / 3, 1024 * MIB))
                // Each key is looked up, so the filters of the keys' files should stay in the cache.
                .withCacheBytes(heapBytes / 2)
                .withThreads(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8))
                .withCompactionBytesPerSecond(1024 * MIB)
                .withFlushAge(Duration.ofMinutes(1))
                .withMostTagFilterBytes(0);
        return new ImportOptions(
                NodeSize.forThisProcess().log().forAnyNode(), index, Math.clamp(heapBytes / 64, 1 << 20, 16 << 20));
    }

    /** For tests: a few thousand events cross every boundary. */
    public static ImportOptions tiny() {
        return new ImportOptions(LogOptions.tiny().withSegmentBytes(6 << 10), IndexOptions.TINY, 1);
    }
}
