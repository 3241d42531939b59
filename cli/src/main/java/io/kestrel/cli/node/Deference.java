package io.kestrel.cli.node;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a node that has just been started makes do with the cores that nobody else wants. It does so only while
 * commits go on without it and it gains on them, so waiting for spare cores never keeps it from becoming ready.
 */
final class Deference {
    /** How far the node's index has come, and where the leader last said that the log ends. */
    record Progress(long reached, long goal) {}

    private record Sample(
            long nanos, long cpuNanos, @Nullable Progress progress) {}

    /** The index advances in spurts, and slowly until its code has been compiled, so gains are judged over this long. */
    private static final long GAIN_NANOS = Duration.ofSeconds(4).toNanos();

    private static final long CORES_NANOS = Duration.ofSeconds(1).toNanos();
    /** The leader is asked once a second. */
    private static final long STANDSTILL_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long LONGEST_START_NANOS = Duration.ofSeconds(12).toNanos();
    private static final double LEAST_CORES = 0.5;
    /** Below the least pace at which a leader feeds it, or that pace would look like starvation. */
    private static final double LEAST_MULTIPLE_OF_GROWTH = 1.5;

    private final long startNanos;
    private final Deque<Sample> samples = new ArrayDeque<>();

    Deference(long startNanos) {
        this.startNanos = startNanos;
    }

    /**
     * @param cpuNanos the processor time that this process has had
     * @param progress null while the node has not heard where the log ends
     */
    boolean shouldDefer(long nowNanos, long cpuNanos, @Nullable Progress progress) {
        samples.addFirst(new Sample(nowNanos, cpuNanos, progress));
        while (nowNanos - samples.getLast().nanos > 2 * GAIN_NANOS) samples.removeLast();

        // It is starved, or has nothing to do. Either way it may as well have its share.
        if (before(nowNanos - CORES_NANOS) instanceof Sample then
                && cpuNanos - then.cpuNanos < LEAST_CORES * (nowNanos - then.nanos)) return false;
        if (progress == null) return nowNanos - startNanos < LONGEST_START_NANOS;
        // Commits that have stopped may be waiting for this very node.
        if (progressBefore(nowNanos - STANDSTILL_NANOS) instanceof Progress then && then.goal == progress.goal)
            return false;
        return !(progressBefore(nowNanos - GAIN_NANOS) instanceof Progress then)
                || progress.reached - then.reached >= LEAST_MULTIPLE_OF_GROWTH * (progress.goal - then.goal);
    }

    private @Nullable Sample before(long nanos) {
        return samples.stream()
                .filter(sample -> sample.nanos - nanos <= 0)
                .findFirst()
                .orElse(null);
    }

    private @Nullable Progress progressBefore(long nanos) {
        return before(nanos) instanceof Sample then ? then.progress : null;
    }
}
