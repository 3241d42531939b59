package io.kestrel.log;

import java.util.List;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;

/** The segments in which damage has been seen and not yet repaired, by first index. */
final class DamageList {
    private final ConcurrentSkipListSet<Long> segments = new ConcurrentSkipListSet<>();
    private final AtomicLong rebuiltSidecars = new AtomicLong();
    private volatile long brokenAtIndex;
    private volatile Runnable listener = () -> {};

    void onDamage(Runnable newListener) {
        listener = newListener;
    }

    void add(Segment segment) {
        if (segments.add(segment.firstIndex())) listener.run();
    }

    boolean has(Segment segment) {
        return segments.contains(segment.firstIndex());
    }

    void note(SegmentScan scan) {
        if (!scan.holes().isEmpty()) add(scan.table().segment());
        noteBreak(scan.brokenAtIndex());
    }

    void noteBreak(long index) {
        if (index == 0 || index == brokenAtIndex) return;
        brokenAtIndex = index;
        listener.run();
    }

    void forgetBreakAfter(long index) {
        if (brokenAtIndex > index) brokenAtIndex = 0;
    }

    long brokenAtIndex() {
        return brokenAtIndex;
    }

    void remove(long firstIndex) {
        segments.remove(firstIndex);
    }

    List<Long> segments() {
        return List.copyOf(segments);
    }

    void sidecarRebuilt() {
        rebuiltSidecars.incrementAndGet();
    }

    long rebuiltSidecars() {
        return rebuiltSidecars.get();
    }
}
