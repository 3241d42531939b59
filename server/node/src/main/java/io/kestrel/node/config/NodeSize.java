package io.kestrel.node.config;

import com.sun.management.OperatingSystemMXBean;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.node.commit.CommitTuning;
import io.kestrel.sequencer.WindowSize;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * How much memory and how many threads a node uses. Only the filter of keys grows with the log, up to its cap, and none of it changes an answer.
 *
 * @param recentBytes the newest batches are kept in memory up to this size
 * @param workerThreads for reads, and as many again for appends that have to look at the disk. Those that
 *     wait for it are not counted.
 * @param subscriptionPace the least time between deliveries to a subscriber that keeps up
 */
public record NodeSize(
        LogOptions log,
        IndexOptions index,
        CommitTuning commit,
        long recentBytes,
        int workerThreads,

        Duration subscriptionPace) {
    private static final int MIB = 1 << 20;

    /** Shares out the heap that this process was given. */
    public static NodeSize forThisProcess() {
        return of(Runtime.getRuntime().maxMemory(), Runtime.getRuntime().availableProcessors());
    }

    public static NodeSize of(long heapBytes, int cores) {
        IndexOptions index = IndexOptions.DEFAULT
                .withMemoryBytes(indexHeapBytes(heapBytes))
                .withCacheBytes(
                        heapBytes < 256 * MIB
                                ? heapBytes / 12
                                : Math.min(heapBytes / 5, Math.max(800L * MIB, heapBytes / 8)))
                .withKeyFilterBytes(heapBytes / 24)
                .withThreads(Math.clamp(cores / 4, 1, 3));
        // A small node shares its machine with many others, and must cost next to nothing when idle.
        LogOptions log = heapBytes < 128 * MIB
                ? LogOptions.defaults().withScrubbing(MIB, Duration.ofMinutes(1))
                : LogOptions.defaults();
        CommitTuning commit = new CommitTuning(
                // The most is nearly a second of a full on-sale.
                WindowSize.of(Math.clamp(heapBytes >> 11, 1 << 14, 1 << 18))
                        .keeping(Math.clamp(heapBytes >> 12, 1 << 12, 1 << 20)),

                // A batch is the least that can be sent to a follower.
                Math.clamp(heapBytes >> 9, 64 << 10, 2 * MIB),
                8,
                Duration.ofMillis(1),
                Math.clamp(heapBytes >> 13, 4096, 200_000));
        return new NodeSize(
                // The offsets of the newest few segments are on the heap.
                log.withSegmentBytes(Math.clamp(heapBytes / 16, 4 * MIB, 128 * MIB)),
                index,
                commit,
                Math.min(heapBytes / 32, 128L * MIB),
                Math.clamp(cores / 2, 2, 12),
                Duration.ofMillis(2));
    }

    /** Requests and their garbage need about 3 GiB at the highest rate. What they leave goes to the counts of active tags. */
    private static long indexHeapBytes(long heapBytes) {
        if (heapBytes < 2048L * MIB) return heapBytes / 8;
        return Math.clamp(heapBytes - 3200L * MIB, heapBytes / 4, heapBytes / 5 * 3);
    }

    /**
     * Lets the filter of keys grow into half of the memory that the heap, the runtime and the index's cache leave of this machine or
     * container. The other half is for the page cache. A small node shares its machine with many others, and stays as it is.
     */
    public NodeSize withRoomForKeys() {
        return withRoomForKeys(
                Runtime.getRuntime().maxMemory(),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    }

    NodeSize withRoomForKeys(long heapBytes, long machineBytes) {
        if (heapBytes < 256 * MIB) return this;
        long runtimeBytes = heapBytes / 2 + 256 * MIB;
        long left = machineBytes - heapBytes - runtimeBytes - index.cacheBytes();
        return withIndex(index.withKeyFilterBytes(Math.max(index.keyFilterBytes(), left / 2)));
    }

    /** So small that a few hundred appends cross every boundary: of segments, of the window, and of the index's memory. */
    public static NodeSize tiny() {
        NodeSize usual = of(256 * MIB, 2);
        return usual.withLog(LogOptions.tiny())
                .withIndex(IndexOptions.TINY)
                .withWindow(WindowSize.of(64))
                .withRecentBytes(4096);
    }

    public NodeSize withLog(LogOptions options) {
        return new NodeSize(options, index, commit, recentBytes, workerThreads, subscriptionPace);
    }

    public NodeSize withIndex(IndexOptions options) {
        return new NodeSize(log, options, commit, recentBytes, workerThreads, subscriptionPace);
    }

    public NodeSize withCommit(CommitTuning tuning) {
        return new NodeSize(log, index, tuning, recentBytes, workerThreads, subscriptionPace);
    }

    public NodeSize withRecentBytes(long bytes) {
        return new NodeSize(log, index, commit, bytes, workerThreads, subscriptionPace);
    }

    public NodeSize withWorkerThreads(int threads) {
        return new NodeSize(log, index, commit, recentBytes, threads, subscriptionPace);
    }

    public NodeSize withSubscriptionPace(Duration pace) {
        return new NodeSize(log, index, commit, recentBytes, workerThreads, pace);
    }

    public NodeSize withWindow(WindowSize window) {
        return withCommit(new CommitTuning(
                window,
                commit.batchBytes(),
                commit.batchesInFlight(),
                commit.batchInterval(),
                commit.mostHeldConflicts()));
    }

    /** With none, losers take no turns. */
    public NodeSize withHeldConflicts(int most) {
        return withCommit(new CommitTuning(
                commit.window(), commit.batchBytes(), commit.batchesInFlight(), commit.batchInterval(), most));
    }

    public NodeSize withBatching(int batchesInFlight, Duration interval) {
        return withCommit(new CommitTuning(
                commit.window(), commit.batchBytes(), batchesInFlight, interval, commit.mostHeldConflicts()));
    }
}
