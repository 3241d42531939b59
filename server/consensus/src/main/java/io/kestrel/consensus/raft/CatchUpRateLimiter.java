package io.kestrel.consensus.raft;

import java.util.concurrent.TimeUnit;

/**
 * How fast a leader feeds followers that are far behind. They share its link, disk and cores with the followers that
 * commits wait for, so the pace is the highest at which those answer about as soon as they usually do. It never falls
 * below a multiple of the log's growth, so catching up always ends. No answer depends on it. Thread-safe.
 */
final class CatchUpRateLimiter {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final double TOLERATED_FACTOR = 1.5;
    private static final double TOLERATED_NANOS = 500_000;
    private static final double SLOWER = 0.8;
    private static final double FASTER = 1.15;
    /** With this, the pace is found in half a second, as long as commits have not once minded it. */
    private static final double FASTER_AT_FIRST = 1.5;

    private static final double LEAST_MULTIPLE_OF_GROWTH = 2;
    private static final double LEAST_BYTES_PER_SECOND = 8 << 20;
    private static final double FIRST_BYTES_PER_SECOND = 64 << 20;
    /** After this long with nobody behind, what was learnt of the pace is forgotten. */
    private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** The weight of the newest interval in the averages. */
    private static final double WEIGHT = 0.1;

    private double bytesPerSecond = FIRST_BYTES_PER_SECOND;
    private boolean hasSlowedCommits;
    private long lastFedNanos;
    private double usualRoundTripNanos = Double.NaN;
    private double growthBytesPerSecond;
    private long nextReleaseNanos;

    private long intervalStartNanos;
    private long commits;
    private long roundTripNanos;
    private long committedBytes;
    private long fedBytes;

    CatchUpRateLimiter(long nowNanos) {
        intervalStartNanos = nowNanos;
        nextReleaseNanos = nowNanos;
        lastFedNanos = nowNanos;
    }

    /** A follower has acknowledged entries that were waiting to commit. */
    synchronized void onCommitting(long nowNanos, long sentNanos, int bytes) {
        review(nowNanos);
        commits++;
        roundTripNanos += nowNanos - sentNanos;
        committedBytes += bytes;
    }

    /** A follower has acknowledged old entries. Returns how long to wait before it is sent more. */
    synchronized long onCatchingUp(long nowNanos, int bytes) {
        review(nowNanos);
        if (nowNanos - lastFedNanos > FORGET_NANOS) {
            bytesPerSecond = FIRST_BYTES_PER_SECOND;
            hasSlowedCommits = false;
        }
        lastFedNanos = nowNanos;
        fedBytes += bytes;
        // Time that went unused is saved up only briefly, or it would come out as a burst.
        long earliest = nowNanos - INTERVAL_NANOS / 20;
        if (nextReleaseNanos - earliest < 0) nextReleaseNanos = earliest;
        nextReleaseNanos += (long) (bytes * 1e9 / bytesPerSecond);
        return Math.max(0, nextReleaseNanos - nowNanos);
    }

    private void review(long nowNanos) {
        long elapsedNanos = nowNanos - intervalStartNanos;
        if (elapsedNanos < INTERVAL_NANOS) return;
        growthBytesPerSecond += WEIGHT * (committedBytes * 1e9 / elapsedNanos - growthBytesPerSecond);
        if (commits > 0) learnRoundTrip((double) roundTripNanos / commits);
        if (fedBytes > 0) bytesPerSecond = nextPace(fedBytes * 1e9 / elapsedNanos);
        intervalStartNanos = nowNanos;
        commits = 0;
        roundTripNanos = 0;
        committedBytes = 0;
        fedBytes = 0;
    }

    /** Slowness that catching up may have caused does not become the standard. */
    private void learnRoundTrip(double nanos) {
        if (Double.isNaN(usualRoundTripNanos)) usualRoundTripNanos = nanos;
        else if (fedBytes == 0) usualRoundTripNanos += WEIGHT * (nanos - usualRoundTripNanos);
    }

    private double nextPace(double reached) {
        double least = Math.max(LEAST_BYTES_PER_SECOND, LEAST_MULTIPLE_OF_GROWTH * growthBytesPerSecond);
        if (commits > 0 && commitsAreSlow()) {
            // A trickle is not the cause, as when the follower has only just started.
            hasSlowedCommits |= reached > bytesPerSecond / 2;
            return Math.max(least, bytesPerSecond * SLOWER);
        }
        // With no commits there is nothing to yield to, and they may be waiting for this very follower.
        double factor = commits == 0 ? 2 : hasSlowedCommits ? FASTER : FASTER_AT_FIRST;
        // A pace that is not used proves nothing: it neither grows, nor is lost because the follower was slow a moment.
        return Math.max(Math.max(least, bytesPerSecond), Math.min(bytesPerSecond * factor, 2 * reached));
    }

    private boolean commitsAreSlow() {
        return (double) roundTripNanos / commits > TOLERATED_FACTOR * usualRoundTripNanos + TOLERATED_NANOS;
    }
}
