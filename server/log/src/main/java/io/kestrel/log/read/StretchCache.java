package io.kestrel.log.read;

import io.kestrel.log.segment.Waypoints;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The stretches that were used last, up to a size, and those that are on their way. Readers of one share its fetch. */
final class StretchCache {
    private final DroppedEntries.Source source;
    private final long mostBytes;

    // By the end of their intervals. Only those with events have a position.
    private final NavigableMap<Long, Waypoints.Interval> byIndex = new TreeMap<>();
    private final NavigableMap<Long, Waypoints.Interval> byPosition = new TreeMap<>();

    private final Map<Waypoints.Interval, CompletableFuture<Stretch>> coming = new HashMap<>();
    private final LinkedHashMap<Waypoints.Interval, Stretch> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);
    private long heldBytes;

    /** It would push all others out, so it stays only while the heap has room. */
    private SoftReference<Stretch> lastLarge = new SoftReference<>(null);

    StretchCache(DroppedEntries.Source source, long mostBytes) {
        this.source = source;
        this.mostBytes = mostBytes;
    }

    /** Null unless it is here or on its way. */
    synchronized Waypoints.@Nullable Interval ofIndex(long index) {
        var found = byIndex.ceilingEntry(index);
        return found != null && found.getValue().before().index() < index ? found.getValue() : null;
    }

    synchronized Waypoints.@Nullable Interval ofPosition(long position) {
        var found = byPosition.ceilingEntry(position);
        return found != null && found.getValue().before().position() < position ? found.getValue() : null;
    }

    synchronized @Nullable Stretch held(Waypoints.Interval interval) {
        if (!isLarge(interval)) return leastRecentFirst.get(interval);
        return lastLarge.get() instanceof Stretch large && large.interval().equals(interval) ? large : null;
    }

    /** Never blocks. */
    CompletableFuture<Stretch> get(Waypoints.Interval interval) {
        var answer = new CompletableFuture<Stretch>();
        synchronized (this) {
            if (held(interval) instanceof Stretch stretch) return CompletableFuture.completedFuture(stretch);
            if (coming.putIfAbsent(interval, answer) instanceof CompletableFuture<Stretch> begun) return begun;
            byIndex.put(interval.last().index(), interval);
            if (interval.last().position() > interval.before().position())
                byPosition.put(interval.last().position(), interval);
        }
        source.fetch(interval).whenComplete((stretch, failure) -> {
            arrive(interval, stretch);
            if (failure == null) answer.complete(stretch);
            else answer.completeExceptionally(failure);
        });
        return answer;
    }

    boolean isLarge(Waypoints.Interval interval) {
        return interval.bytes() > mostBytes / 2;
    }

    synchronized int comingCount() {
        return coming.size();
    }

    synchronized long heldBytes() {
        return heldBytes;
    }

    private synchronized void arrive(Waypoints.Interval interval, @Nullable Stretch stretch) {
        coming.remove(interval);
        if (stretch == null || isLarge(interval)) {
            if (stretch != null) lastLarge = new SoftReference<>(stretch);
            forget(interval);
            return;
        }
        leastRecentFirst.put(interval, stretch);
        heldBytes += stretch.heapBytes();
        while (heldBytes > mostBytes && leastRecentFirst.size() > 1) {
            Stretch oldest = leastRecentFirst.pollFirstEntry().getValue();
            heldBytes -= oldest.heapBytes();
            forget(oldest.interval());
        }
    }

    private void forget(Waypoints.Interval interval) {
        byIndex.remove(interval.last().index(), interval);
        byPosition.remove(interval.last().position(), interval);
    }
}
