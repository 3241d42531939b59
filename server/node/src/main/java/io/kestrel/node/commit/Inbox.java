package io.kestrel.node.commit;

import io.kestrel.sequencer.Sequencer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The appends that wait for the serial step, a bundle at a time and in order of arrival. Any thread may offer some, and only the
 * commit loop takes them. The fronts' windows bound the bundles, and {@link #isFullForLoners} the appends that come alone.
 */
final class Inbox {
    private static final int LOOK_AHEAD = 16;

    private record Entry(List<PendingAppend> appends, long bytes, AtomicLong countedIn, Runnable onTaken) {}

    private final Queue<Entry> queue = new MpscUnboundedArrayQueue<>(1024);

    /** These come before all in the queue. */
    private final ArrayDeque<PendingAppend> putBack = new ArrayDeque<>();

    private final AtomicLong bundledBytes = new AtomicLong();
    private final AtomicLong loneBytes = new AtomicLong();
    private final long mostLoneBytes;

    /** Of the first entry's appends, how many have been taken. */
    private int taken;

    @SuppressWarnings("unused") // Without it the compiler would drop the loads.
    private long touched;

    Inbox(CommitTuning tuning) {
        // A small window makes small batches, and what waits for many of them goes stale.
        mostLoneBytes = Math.min(tuning.batchBytes(), (long) tuning.window().most() * PendingAppend.OVERHEAD_BYTES);
    }

    /** Whether appends that are resolved alone should wait in the fair pool, where they can be shed. */
    boolean isFullForLoners() {
        return loneBytes.get() >= mostLoneBytes;
    }

    long bundledBytes() {
        return bundledBytes.get();
    }

    boolean hasWaiting() {
        return bundledBytes.get() + loneBytes.get() > 0;
    }

    /** @param onTaken runs when the last of them has been */
    void offer(List<PendingAppend> bundle, Runnable onTaken) {
        add(new Entry(bundle, PendingAppend.weightOf(bundle), bundledBytes, onTaken));
    }

    void offerAlone(PendingAppend pending) {
        add(new Entry(List.of(pending), pending.weightBytes, loneBytes, () -> {}));
    }

    private void add(Entry entry) {
        entry.countedIn.addAndGet(entry.bytes);
        queue.add(entry);
    }

    /** For the commit loop, which had taken it too early. It comes next. */
    void putBack(PendingAppend early) {
        putBack.addFirst(early);
    }

    boolean isEmpty() {
        return putBack.isEmpty() && queue.isEmpty();
    }

    @Nullable
    PendingAppend peek() {
        if (!putBack.isEmpty()) return putBack.peek();
        return queue.peek() instanceof Entry first ? first.appends.get(taken) : null;
    }

    @Nullable
    PendingAppend take() {
        if (!putBack.isEmpty() || !(queue.peek() instanceof Entry first)) return putBack.poll();
        PendingAppend next = first.appends.get(taken++);
        if (taken == first.appends.size()) {
            taken = 0;
            queue.remove();
            first.countedIn.addAndGet(-first.bytes);
            first.onTaken.run();
        }
        return next;
    }

    /**
     * Loads what judging the next few appends will read into this core's cache. Other cores wrote it, and one append at a time would
     * wait for one line after another. Each pass reads only through what the one before has loaded, so its misses overlap.
     */
    void lookAhead(Sequencer sequencer) {
        if (taken % LOOK_AHEAD != 0 || !(queue.peek() instanceof Entry first) || first.appends.size() == 1) return;
        List<PendingAppend> next = first.appends;
        int end = Math.min(next.size(), taken + LOOK_AHEAD);
        long sum = 0;
        for (int i = taken; i < end; i++) sum += next.get(i).weightBytes;
        for (int i = taken; i < end; i++)
            sum += next.get(i).group.members() + (next.get(i).isAnswered() ? 1 : 0);
        for (int i = taken; i < end; i++) {
            if (next.get(i).state() instanceof AppendState.Agreed agreed)
                sum += next.get(i).group.touch() + agreed.findings().asOf();
        }
        for (int i = taken; i < end; i++) {
            if (next.get(i).state() instanceof AppendState.Agreed agreed) sum += sequencer.touch(agreed.findings());
        }
        touched = sum;
    }
}
