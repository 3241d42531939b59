package io.kestrel.log.segment;

import java.util.List;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;

/** The segments in which damage has been seen and not yet repaired, by first index. */
public final class DamageList {

    private final ConcurrentSkipListSet<Long> segments = new ConcurrentSkipListSet<>();
    private final AtomicLong rebuiltOffsetIndexes = new AtomicLong();
    private volatile long brokenAtIndex;
    private volatile Runnable listener = () -> {};

    public void onDamage(Runnable newListener) {
        listener = newListener;
    }

    public void add(Segment segment) {
        if (segments.add(segment.firstIndex())) listener.run();
    }

    public boolean has(Segment segment) {
        return segments.contains(segment.firstIndex());
    }

    public void note(SegmentScan scan) {

        if (scan.isDamaged()) add(scan.table().segment());
        noteBreak(scan.brokenAtIndex());
    }

    public void noteBreak(long index) {
        if (index == 0 || index == brokenAtIndex) return;
        brokenAtIndex = index;
        listener.run();
    }

    public void forgetBreakAfter(long index) {
        if (brokenAtIndex > index) brokenAtIndex = 0;
    }

    public long brokenAtIndex() {
        return brokenAtIndex;
    }

    public void remove(long firstIndex) {
        segments.remove(firstIndex);
    }

    public List<Long> segments() {
        return List.copyOf(segments);
    }

    public void offsetIndexRebuilt() {
        rebuiltOffsetIndexes.incrementAndGet();
    }

    public long rebuiltOffsetIndexes() {
        return rebuiltOffsetIndexes.get();
    }
}
