package io.kestrel.views;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * What a view does when its handler keeps failing on one event. A failure of the database itself, such as a lost connection
 * or a deadlock, is retried for ever and counts against no event.
 *
 * @param attempts how often an event is tried alone before it counts as failing
 * @param firstPause before the second attempt; each later pause is twice as long, up to {@code longestPause}
 * @param mostParked how many events a partition may park before it stops instead
 */
public record FailurePolicy(int attempts, Duration firstPause, Duration longestPause, int mostParked) {
    public FailurePolicy {
        if (attempts < 1) throw new IllegalArgumentException("an event needs at least one attempt");
        if (mostParked < 0) throw new IllegalArgumentException("mostParked must be 0 or more");
        if (firstPause.toMillis() < 1 || longestPause.compareTo(firstPause) < 0)
            throw new IllegalArgumentException("the first pause is at least 1 ms, and no longer than the longest");
    }

    /** The event's partition goes no further. It keeps trying, so it carries on once the cause is put right. */
    public static FailurePolicy stop() {
        return new FailurePolicy(5, Duration.ofMillis(100), Duration.ofSeconds(10), 0);
    }

    /**
     * The event is set aside, with all later ones that share its partitioning tag, and the rest go on.
     *
     * <p>So one bad event does not hold up its partition; that gain was not measured. It is not the default because the
     * view then lacks those events until they are tried again. Choose it if a view with gaps serves you better than a
     * late one. See "Parking keeps order" in journal/views.md.
     */
    public static FailurePolicy park() {
        return stop().withMostParked(10_000);
    }

    public FailurePolicy withAttempts(int count) {
        return new FailurePolicy(count, firstPause, longestPause, mostParked);
    }

    public FailurePolicy withBackoff(Duration first, Duration longest) {
        return new FailurePolicy(attempts, first, longest, mostParked);
    }

    public FailurePolicy withMostParked(int count) {
        return new FailurePolicy(attempts, firstPause, longestPause, count);
    }

    /** Up to half is taken off at random, so that two partitions that deadlocked do not meet again. */
    Duration pauseAfter(int failures) {
        double millis = Math.min(firstPause.toMillis() * Math.pow(2, failures - 1), (double) longestPause.toMillis());
        return Duration.ofNanos(
                (long) (millis * 1e6 * ThreadLocalRandom.current().nextDouble(0.5, 1)));
    }
}
