package io.kestrel.node.commit;

import io.kestrel.sequencer.Sequencer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/** The resolved appends that wait for the serial step. Any thread may offer one, and only the commit loop takes them. */
final class Inbox {
    /** A longer queue is let in for this long, as during a slow sync. Passing it through the fair queue would cost more than it does. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int LOOK_AHEAD = 16;

    /** See {@link #isBacklogged()} for its bound. */
    private final Queue<PendingAppend> queue = new MpscUnboundedArrayQueue<>(4096);

    /** These come before all in the queue. */
    private final ArrayDeque<PendingAppend> ahead = new ArrayDeque<>(LOOK_AHEAD);

    private final AtomicLong bytes = new AtomicLong();
    private final long mostBytes;
    private final long mostBurstBytes;
    private volatile long filledNanos;

    @SuppressWarnings("unused") // Without it the compiler would drop the loads.
    private long touched;

    Inbox(CommitTuning tuning) {
        // A small window makes small batches, and what waits for many of them goes stale.
        mostBytes = Math.min(tuning.batchBytes(), (long) tuning.window().most() * PendingAppend.OVERHEAD_BYTES);
        // About a third of what the window keeps.
        mostBurstBytes = 64L * tuning.window().keep();
    }

    /**
     * Whether appends should wait before they are resolved. Findings go stale in a long queue: the window would outrun
     * them, they would be resolved again and rejoin the queue, and almost none would ever be sequenced.
     */
    boolean isBacklogged() {
        long waiting = bytes.get();
        return waiting >= mostBytes && (waiting >= mostBurstBytes || System.nanoTime() - filledNanos > BURST_NANOS);
    }

    boolean hasWaiting() {
        return bytes.get() > 0;
    }

    void offer(PendingAppend resolved) {
        long before = bytes.getAndAdd(resolved.weightBytes);
        if (before < mostBytes && before + resolved.weightBytes >= mostBytes) filledNanos = System.nanoTime();
        queue.add(resolved);
    }

    boolean isEmpty() {
        return ahead.isEmpty() && queue.isEmpty();
    }

    @Nullable
    PendingAppend peek() {
        return ahead.isEmpty() ? queue.peek() : ahead.peek();
    }

    @Nullable
    PendingAppend take() {
        PendingAppend pending = ahead.isEmpty() ? queue.poll() : ahead.poll();
        if (pending != null) bytes.addAndGet(-pending.weightBytes);
        return pending;
    }

    /**
     * Loads what judging the next few appends will read into this core's cache. Other cores wrote it, and one append at a time would
     * wait for each line in turn. Each pass reads only through what the one before has loaded, so its misses overlap.
     */
    void lookAhead(Sequencer sequencer) {
        if (!ahead.isEmpty()) return;
        while (ahead.size() < LOOK_AHEAD && queue.poll() instanceof PendingAppend next) ahead.add(next);
        long sum = 0;
        for (PendingAppend each : ahead) sum += each.weightBytes;
        for (PendingAppend each : ahead)
            sum += each.group.members() + each.findings().asOf();
        for (PendingAppend each : ahead) sum += each.isSmall() ? each.group.touch() : 0;
        for (PendingAppend each : ahead) sum += each.isSmall() ? sequencer.touch(each.findings()) : 0;
        touched = sum;
    }
}
