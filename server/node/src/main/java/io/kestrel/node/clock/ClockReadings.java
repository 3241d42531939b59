package io.kestrel.node.clock;

import io.kestrel.node.delay.previous.SecondHandReadings;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * What the other voters' clocks last showed. A reading moves on by the monotonic clock, so it is not disturbed when this
 * node's own clock jumps, and still counts while its voter is away. Thread-safe.
 */
final class ClockReadings {
    /** Within this, the node's own clock is better than a reading that has crossed the network. */
    private static final long TOLERATED_MILLIS = 1000;

    /** No clock that is about right is so far behind a time that was stamped earlier. */
    private static final long MOST_BEHIND_THE_LOG_MILLIS = 60_000;

    private record Reading(long millis, long atNanos) {
        long millisAt(long nowNanos) {
            return millis + TimeUnit.NANOSECONDS.toMillis(nowNanos - atNanos);
        }
    }

    private final Map<String, Reading> readings = new ConcurrentHashMap<>();
    final SecondHandReadings secondHand = new SecondHandReadings();

    private final LongSupplier loggedMillis;

    /** @param loggedMillis the log's newest timestamp */
    ClockReadings(LongSupplier loggedMillis) {
        this.loggedMillis = loggedMillis;
    }

    void add(String voter, long millis, long atNanos) {
        readings.put(voter, new Reading(millis, atNanos));
    }

    /** What each of the other clocks in the median would show by now. */
    Map<String, Long> all(long nowNanos) {
        Map<String, Long> times = secondHand.all(nowNanos);
        readings.forEach((voter, reading) -> times.put(voter, reading.millisAt(nowNanos)));
        return times;
    }

    void keepOnly(Collection<String> voters) {
        readings.keySet().retainAll(voters);
        secondHand.keepOnly(voters);
    }

    /** How many of the other clocks show that time too, but for a drift. */
    long countNear(long millis, long nowNanos) {
        return readings.values().stream()
                .filter(reading -> Math.abs(reading.millisAt(nowNanos) - millis) <= SteadyClock.LARGE_STEP_MILLIS)
                .count();
    }

    int count() {
        return readings.size();
    }

    /**
     * This node's own time if that is near the median of all the clocks, and otherwise the median. Of two in the middle it
     * takes the earlier: a time that is too early does harm only while it lasts, and one that is too late until it has come.
     * But not if the log shows that one to be wrong, for timestamps would then stand still.
     */
    long correct(long ownMillis, long nowNanos) {
        long[] times = LongStream.concat(
                        LongStream.of(ownMillis),
                        all(nowNanos).values().stream().mapToLong(Long::longValue))
                .sorted()
                .toArray();
        long earlier = times[(times.length - 1) / 2];
        long later = times[times.length / 2];
        long least = loggedMillis.getAsLong() - MOST_BEHIND_THE_LOG_MILLIS;
        long median = earlier < least && later >= least ? later : earlier;
        return Math.abs(ownMillis - median) <= TOLERATED_MILLIS ? ownMillis : median;
    }
}
