package io.kestrel.cli.node;

import static io.kestrel.cli.node.NodeOptions.atLeast;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.log.segment.LogOptions.Compression;
import io.kestrel.node.config.NodeSize;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How much a node spends. The defaults follow from the heap and the cores, and none of these changes an answer. */
final class SizeOptions {
    private static final int MOST_SEGMENT_MIB = 1024;

    enum Preset {
        AUTO,
        TINY
    }

    // Tiny lets a short test cross the boundaries of files and caches. It is off because such sizes suit only tests, so
    // use it for nothing else. The gain was not measured, and no journal entry covers it.
    @Option(
            names = "--size",
            paramLabel = "auto|tiny",
            description = "What the sizes below start from. With tiny, a short test crosses every boundary.")
    Preset preset = Preset.AUTO;

    @Option(names = "--segment-mib", paramLabel = "MIB", description = "The size of a log file.")
    @Nullable
    Integer segmentMib;

    @Option(
            names = "--compress-after-minutes",
            paramLabel = "MINUTES",
            description = "How old a log file must be before it is compressed, at a quiet time. Default: 60.")
    @Nullable
    Integer compressAfterMinutes;

    // Saves 1.4 ms at the median while nodes would be compressing, which is in quiet times, and a random read from the
    // page cache takes 2.4 to 3.4 microseconds in place of 16 to 19. Off because compressed segments were 3.75 times
    // smaller. Turn it on if events are encrypted or compressed already. See journal/compression.md.
    @Option(
            names = "--no-compression",
            fallbackValue = "true",
            description = "Compresses no log file. Those that are compressed stay so.")
    boolean noCompression;

    @Option(names = "--index-memory-mib", paramLabel = "MIB", description = "Heap for the index of recent events.")
    @Nullable
    Integer indexMemoryMib;

    @Option(
            names = "--index-cache-mib",
            paramLabel = "MIB",
            description = "Memory outside the heap that caches index files.")
    @Nullable
    Integer indexCacheMib;

    @Option(
            names = "--key-filter-mib",
            paramLabel = "MIB",
            description =
                    "The most memory outside the heap for the filter of all keys, which needs up to 1.8 bytes for each.")
    @Nullable
    Integer keyFilterMib;

    @Option(
            names = "--tag-filter-mib",
            paramLabel = "MIB",
            description = "The most of the index's heap that goes to the filter of all old tags. 0 for none.")
    @Nullable
    Integer tagFilterMib;

    // Spares each such tag's first look-up its disk read. Off because they take about 25 bytes of heap each. Turn it on
    // if conditions or reads of the latest event on scattered tags fill the disk. Limits and rules do not need it.
    // See journal/tag-directory.md and journal/packed-counts.md.
    @Option(
            names = "--keep-tags",
            paramLabel = "PREFIX",
            description =
                    "Keeps the summaries of all tags that begin so in the index's heap, as far as they fit. Repeatable.")
    List<String> keepTags = new ArrayList<>();

    @Option(
            names = "--worker-threads",
            paramLabel = "N",
            description =
                    "Threads for reads, and as many for appends that need the disk. More step in while these wait for it.")
    @Nullable
    Integer workerThreads;

    @Option(names = "--batches-in-flight", paramLabel = "N", description = "Batches that may be replicating at once.")
    @Nullable
    Integer batchesInFlight;

    @Option(names = "--batch-interval-micros", paramLabel = "MICROS", description = "The least time between batches.")
    @Nullable
    Integer batchIntervalMicros;

    @Option(
            names = "--held-conflicts",
            paramLabel = "N",
            description = "Losers on hot tags that may wait for a turn. 0 answers all at once.")
    @Nullable
    Integer heldConflicts;

    @Option(
            names = "--subscription-pace-ms",
            paramLabel = "MILLIS",
            description = "The least time between deliveries to a subscriber that keeps up.")
    @Nullable
    Integer subscriptionPaceMillis;

    NodeSize size() {
        NodeSize size = preset == Preset.TINY ? NodeSize.tiny() : NodeSize.forThisProcess();
        if (segmentMib != null) {
            if (segmentMib > MOST_SEGMENT_MIB)
                throw CommandFailure.invalid("--segment-mib must be at most " + MOST_SEGMENT_MIB + ".");
            size = size.withLog(size.log().withSegmentBytes(atLeast(1, "--segment-mib", segmentMib) << 20));
        }
        if (compressAfterMinutes != null) {
            Duration age = Duration.ofMinutes(atLeast(0, "--compress-after-minutes", compressAfterMinutes));
            size = size.withLog(size.log().withCompression(Compression.olderThan(age)));
        }
        if (noCompression) size = size.withLog(size.log().withCompression(Compression.NEVER));
        if (indexMemoryMib != null)
            size = size.withIndex(
                    size.index().withMemoryBytes((long) atLeast(1, "--index-memory-mib", indexMemoryMib) << 20));
        if (indexCacheMib != null)
            size = size.withIndex(
                    size.index().withCacheBytes((long) atLeast(1, "--index-cache-mib", indexCacheMib) << 20));
        if (keyFilterMib != null)
            size = size.withIndex(
                    size.index().withKeyFilterBytes((long) atLeast(1, "--key-filter-mib", keyFilterMib) << 20));
        else if (preset == Preset.AUTO) size = size.withRoomForKeys();
        if (tagFilterMib != null)
            size = size.withIndex(
                    size.index().withMostTagFilterBytes((long) atLeast(0, "--tag-filter-mib", tagFilterMib) << 20));
        size = size.withIndex(size.index().withTags(size.index().tags().withKeptPrefixes(keepTags)));
        if (workerThreads != null) size = size.withWorkerThreads(atLeast(1, "--worker-threads", workerThreads));
        if (batchesInFlight != null)
            size = size.withBatching(
                    atLeast(1, "--batches-in-flight", batchesInFlight),
                    size.commit().batchInterval());
        if (batchIntervalMicros != null) {
            size = size.withBatching(
                    size.commit().batchesInFlight(),
                    Duration.ofNanos(1000L * atLeast(0, "--batch-interval-micros", batchIntervalMicros)));
        }
        if (heldConflicts != null) size = size.withHeldConflicts(atLeast(0, "--held-conflicts", heldConflicts));
        if (subscriptionPaceMillis != null)
            size = size.withSubscriptionPace(
                    Duration.ofMillis(atLeast(0, "--subscription-pace-ms", subscriptionPaceMillis)));
        return size;
    }
}
