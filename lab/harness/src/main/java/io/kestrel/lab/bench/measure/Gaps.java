package io.kestrel.lab.bench.measure;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The longest time between two commits, as their callers saw them. Thread-safe. */
public final class Gaps {
    /** Commits closer together than this are not recorded, which keeps the threads off one cache line. */
    private static final long RESOLUTION_NANOS = 100_000;

    private static final long PAUSE_NANOS = 50_000_000;
    private static final long AT_START_NANOS = 1_000_000_000;

    /** Shorter gaps are not listed, so on several machines the longest counts as at least this. */
    private static final long LISTED_NANOS = 5_000_000;

    /** A time with no commit. */
    public record Pause(long fromNanos, long untilNanos) {}

    private final Queue<Pause> pauses = new ConcurrentLinkedQueue<>();
    private final long startNanos;
    private final AtomicLong resumedNanos;
    private final AtomicLong lastNanos;
    private final AtomicLong longestNanos = new AtomicLong();

    public Gaps(long startNanos) {
        this.startNanos = startNanos;
        resumedNanos = new AtomicLong(startNanos);
        lastNanos = new AtomicLong(startNanos);
    }

    public void committed(long nowNanos) {
        long last = lastNanos.get();
        if (nowNanos - last < RESOLUTION_NANOS || !lastNanos.compareAndSet(last, nowNanos)) return;
        onGap(last, nowNanos);
    }

    /** What a machine would have seen that saw the commits of all, if these are the pauses that all had at once. */
    static Gaps of(long startNanos, List<Pause> pauses) {
        var gaps = new Gaps(startNanos);
        gaps.longestNanos.set(LISTED_NANOS);
        for (Pause pause : pauses) gaps.onGap(pause.fromNanos, pause.untilNanos);
        return gaps;
    }

    /** In order, with the gap that is still open. */
    List<Pause> pausesUntil(long nowNanos) {
        return Stream.concat(pauses.stream(), Stream.of(new Pause(Math.min(lastNanos.get(), nowNanos), nowNanos)))
                .sorted(Comparator.comparingLong(Pause::fromNanos))
                .toList();
    }

    /** The times that lie in a pause of each list. Both are in order. */
    static List<Pause> inBoth(List<Pause> these, List<Pause> those) {
        List<Pause> both = new ArrayList<>();
        for (int i = 0, j = 0; i < these.size() && j < those.size(); ) {
            Pause one = these.get(i);
            Pause other = those.get(j);
            var overlap =
                    new Pause(Math.max(one.fromNanos, other.fromNanos), Math.min(one.untilNanos, other.untilNanos));
            if (overlap.fromNanos < overlap.untilNanos) both.add(overlap);
            if (one.untilNanos < other.untilNanos) i++;
            else j++;
        }
        return both;
    }

    private void onGap(long fromNanos, long untilNanos) {
        longestNanos.accumulateAndGet(untilNanos - fromNanos, Math::max);
        if (untilNanos - fromNanos >= LISTED_NANOS) pauses.add(new Pause(fromNanos, untilNanos));
        if (untilNanos - fromNanos > PAUSE_NANOS && fromNanos - startNanos < AT_START_NANOS)
            resumedNanos.compareAndSet(startNanos, untilNanos);
    }

    /** The end of the pause that a fault at the start has caused, or the start itself if commits went on. */
    long resumedNanos() {
        return resumedNanos.get();
    }

    /** Includes a gap that is still open at {@code nowNanos}. */
    public double longestMs(long nowNanos) {
        return Math.max(longestNanos.get(), nowNanos - lastNanos.get()) / 1e6;
    }
}
