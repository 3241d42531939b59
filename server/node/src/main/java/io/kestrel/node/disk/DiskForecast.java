package io.kestrel.node.disk;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * When the disk will be full, if its free space goes on falling as it did in the last hour. It watches the volume and not the
 * log, so the index, what compression gives back and other programs' files all count. Thread-safe.
 */
final class DiskForecast {
    private static final Duration WINDOW = Duration.ofHours(1);
    private static final Duration LEAST_TO_FORECAST = Duration.ofMinutes(1);
    /** A short burst, or one compaction of the index, is no reason to warn. */
    private static final Duration LEAST_TO_WARN = Duration.ofMinutes(15);

    private static final Duration WARN_WITHIN = Duration.ofDays(1);
    private static final int SHORT_BELOW_PERCENT = 10;

    private record Sample(long nanos, long freeBytes) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private long freeBytes;
    private long totalBytes;
    private long growthBytesPerSecond;

    synchronized void add(long nanos, long free, long total) {
        samples.addLast(new Sample(nanos, free));
        while (nanos - samples.getFirst().nanos() > WINDOW.toNanos()) samples.removeFirst();
        freeBytes = free;
        totalBytes = total;
        growthBytesPerSecond = covers(LEAST_TO_FORECAST) ? Math.round(-slopeOfFreeBytes()) : 0;
    }

    synchronized boolean isShortOfSpace() {
        return freeBytes < totalBytes / 100 * SHORT_BELOW_PERCENT;
    }

    /** Empty while the disk is not filling, or it is too early to say. */
    synchronized Optional<Duration> fullIn() {
        return growthBytesPerSecond > 0
                ? Optional.of(Duration.ofSeconds(freeBytes / growthBytesPerSecond))
                : Optional.empty();
    }

    synchronized Optional<String> warning() {
        return fullIn().filter(time -> covers(LEAST_TO_WARN) && time.compareTo(WARN_WITHIN) < 0)
                .map(time -> "its disk will be full in about %d h %d min at the present rate; enlarge the volume"
                        .formatted(time.toHours(), time.toMinutesPart()));
    }

    synchronized Map<String, Object> details() {
        Map<String, Object> details = new LinkedHashMap<>();
        details.put("freeBytes", freeBytes);
        details.put("totalBytes", totalBytes);
        details.put("growthBytesPerSecond", growthBytesPerSecond);
        fullIn().ifPresent(time -> details.put("fullInSeconds", time.toSeconds()));
        return details;
    }

    private boolean covers(Duration time) {
        return samples.getLast().nanos() - samples.getFirst().nanos() >= time.toNanos();
    }

    /** By least squares, because compactions make the free space a sawtooth, and its two ends would mislead. */
    private double slopeOfFreeBytes() {
        Sample first = samples.getFirst();
        double meanSeconds = samples.stream()
                .mapToDouble(sample -> secondsBetween(first, sample))
                .average()
                .orElseThrow();
        double covariance = 0;
        double variance = 0;
        for (Sample sample : samples) {
            double seconds = secondsBetween(first, sample) - meanSeconds;
            covariance += seconds * (double) (sample.freeBytes() - first.freeBytes());
            variance += seconds * seconds;
        }
        return covariance / variance;
    }

    private static double secondsBetween(Sample earlier, Sample later) {
        return (double) (later.nanos() - earlier.nanos()) / 1e9;
    }
}
