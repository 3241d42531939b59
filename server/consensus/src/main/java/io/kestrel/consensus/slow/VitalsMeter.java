package io.kestrel.consensus.slow;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a voter's ticks and probes into its {@link Vitals}. It only looks on from the side, so an append pays nothing for it.
 *
 * <p>Silence is not slowness, and is left to elections. So a long pause, or a probe that fails, wipes what was measured: a node that
 * has just woken, or whose partition has just healed, is not judged by that.
 */
public final class VitalsMeter {
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** So few that they cost nothing, and so many that a loss of one packet in twenty shows in most seconds. */
    private static final long PROBE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long IDLE_PROBE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long IDLE_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The log in memory was seen at this index at that time, and was shorter at the tick before. */
    private record Appended(long index, long atNanos, long tickBeforeNanos) {}

    private static final class Probes {
        final RecentWaits roundTrips = new RecentWaits();
        long leastNanos = Long.MAX_VALUE;
        boolean underWay;
        boolean answers;
        long sentNanos;
        long endedNanos;
    }

    private final RecentWaits processor = new RecentWaits();
    private final RecentWaits processorBesideCollector = new RecentWaits();
    private final RecentWaits disk = new RecentWaits();
    private final Deque<Appended> unsynced = new ArrayDeque<>();
    private final Map<String, Probes> links = new TreeMap<>();
    private long tickNanos;
    private long sliceEndNanos;
    private long lastIndex;
    private long appendedNanos;
    private long leastSyncNanos = Long.MAX_VALUE;

    public VitalsMeter(long nowNanos) {
        tickNanos = nowNanos;
        sliceEndNanos = nowNanos + RecentWaits.SLICE_NANOS;
        appendedNanos = nowNanos - IDLE_AFTER_NANOS;
    }

    /**
     * Call it every few milliseconds. Returns whether the vitals have changed.
     *
     * @param lateNanos by how much the caller has overslept
     * @param collectorNanos for how long the garbage collector has stopped the process since the last tick
     */
    public boolean tick(long nowNanos, long lateNanos, long collectorNanos, long lastIndex, long syncedIndex) {
        long elapsedNanos = nowNanos - tickNanos;
        tickNanos = nowNanos;
        if (elapsedNanos > SILENCE_NANOS) {
            forgetAll(nowNanos);
            return true;
        }
        addStop(processor, lateNanos, elapsedNanos);
        addStop(processorBesideCollector, Math.max(0, lateNanos - collectorNanos), elapsedNanos);
        watchDisk(nowNanos, elapsedNanos, lastIndex, syncedIndex);
        for (Probes link : links.values()) {
            if (link.underWay && nowNanos - link.sentNanos > SILENCE_NANOS) link.answers = false;
        }
        boolean changed = nowNanos >= sliceEndNanos;
        for (; nowNanos >= sliceEndNanos; sliceEndNanos += RecentWaits.SLICE_NANOS) endSlice();
        return changed;
    }

    /** Work that comes during a stop waits for half of it, on average. */
    private static void addStop(RecentWaits waits, long stopNanos, long elapsedNanos) {
        waits.add(stopNanos / 2, stopNanos);
        waits.add(0, Math.max(0, elapsedNanos - stopNanos));
    }

    private void watchDisk(long nowNanos, long elapsedNanos, long index, long syncedIndex) {
        if (index < lastIndex) unsynced.removeIf(appended -> appended.index > index);
        // What the log has at the first tick was not written by this process.
        if (index > lastIndex && lastIndex > 0) {
            appendedNanos = nowNanos;
            // While the disk hangs, the oldest is all that matters.
            if (unsynced.isEmpty() || nowNanos - unsynced.getFirst().atNanos < 10 * SILENCE_NANOS)
                unsynced.add(new Appended(index, nowNanos, nowNanos - elapsedNanos));
        }
        lastIndex = index;
        while (unsynced.peek() instanceof Appended oldest && oldest.index <= syncedIndex)
            leastSyncNanos = Math.min(leastSyncNanos, nowNanos - unsynced.remove().tickBeforeNanos);
        if (unsynced.peek() instanceof Appended oldest) disk.add(nowNanos - oldest.atNanos, elapsedNanos);
    }

    private void endSlice() {
        processor.endSlice();
        processorBesideCollector.endSlice();
        disk.endSlice();
        for (Probes link : links.values()) {
            if (link.answers) link.roundTrips.endSlice();
            else link.roundTrips.clear();
        }
    }

    private void forgetAll(long nowNanos) {
        processor.clear();
        processorBesideCollector.clear();
        disk.clear();
        unsynced.clear();
        links.values().forEach(link -> link.roundTrips.clear());
        sliceEndNanos = nowNanos + RecentWaits.SLICE_NANOS;
    }

    /** If so, the caller must send one, and report its end. */
    public boolean beginsProbe(String peer, long nowNanos) {
        Probes link = links.get(peer);
        if (link == null) {
            link = new Probes();
            links.put(peer, link);
        } else {
            boolean isIdle = !link.answers || nowNanos - appendedNanos >= IDLE_AFTER_NANOS;
            if (link.underWay || nowNanos - link.endedNanos < (isIdle ? IDLE_PROBE_GAP_NANOS : PROBE_GAP_NANOS))
                return false;
        }
        link.underWay = true;
        link.sentNanos = nowNanos;
        return true;
    }

    public void onProbeEnded(String peer, long nowNanos, boolean answered) {
        if (!(links.get(peer) instanceof Probes link) || !link.underWay) return;
        long tookNanos = nowNanos - link.sentNanos;
        link.underWay = false;
        link.endedNanos = nowNanos;
        link.answers = answered && tookNanos <= SILENCE_NANOS;
        if (!link.answers) {
            link.roundTrips.clear();
            return;
        }
        link.leastNanos = Math.min(link.leastNanos, tookNanos);
        // A slow probe also stands for those that were not sent while it was under way.
        link.roundTrips.add(tookNanos, PROBE_GAP_NANOS + tookNanos);
    }

    public void keepOnly(Collection<String> peers) {
        links.keySet().retainAll(peers);
    }

    /** The quickest that this process has ever found a part. For the link, that is the round trip to a majority. */
    long leastMicros(SlowPart part, int majority) {
        return TimeUnit.NANOSECONDS.toMicros(
                switch (part) {
                    case PROCESSOR -> 0;
                    case DISK -> leastSyncNanos;
                    case LINK ->
                        LongStream.concat(
                                        LongStream.of(0),
                                        links.values().stream().mapToLong(link -> link.leastNanos))
                                .sorted()
                                .skip(majority - 1)
                                .findFirst()
                                .orElse(Long.MAX_VALUE);
                });
    }

    /** Null during the first three seconds, also after a pause. */
    public @Nullable Vitals vitals(boolean busy, @Nullable SlowPart gaveWayFor) {
        if (!(processor.range() instanceof WaitRange allStops)
                || !(processorBesideCollector.range() instanceof WaitRange otherStops)
                || !(disk.range() instanceof WaitRange diskWaits)) return null;
        var processorWaits = new WaitRange(otherStops.bestMicros(), allStops.worstMicros());
        Map<String, Vitals.RoundTrip> roundTrips = new TreeMap<>();
        links.forEach((peer, link) -> {
            if (link.roundTrips.range() instanceof WaitRange recent)
                roundTrips.put(peer, new Vitals.RoundTrip(recent, link.leastNanos / 1000));
        });
        return new Vitals(processorWaits, diskWaits, roundTrips, busy, gaveWayFor);
    }
}
