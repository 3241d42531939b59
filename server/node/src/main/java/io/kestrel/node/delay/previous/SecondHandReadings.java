package io.kestrel.node.delay.previous;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * What other voters have read of the clocks that this process has not. They count towards the median, so that the log's time does not
 * leap when a voter returns. Thread-safe.
 */
public final class SecondHandReadings {
    /** Each clock less the monotonic one. */
    private final Map<String, Long> offsets = new ConcurrentHashMap<>();

    /** The first that is told stands. */
    public void add(String voter, long millis, long atNanos) {
        offsets.putIfAbsent(voter, millis - TimeUnit.NANOSECONDS.toMillis(atNanos));
    }

    public void keepOnly(Collection<String> voters) {
        offsets.keySet().retainAll(voters);
    }

    /** What each would show by now, in a map that the caller may change. */
    public Map<String, Long> all(long nowNanos) {
        Map<String, Long> times = new TreeMap<>();
        offsets.forEach((voter, offset) -> times.put(voter, offset + TimeUnit.NANOSECONDS.toMillis(nowNanos)));
        return times;
    }
}
