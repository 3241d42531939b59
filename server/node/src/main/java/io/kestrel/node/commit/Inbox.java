package io.kestrel.node.commit;

import io.kestrel.sequencer.Sequencer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/** The resolved appends that wait for the serial step. Any thread may offer one, and only the commit loop takes them. */
final class Inbox {
    /** A longer queue is let in for this long, as during a slow sync. Passing it through the fair queue would cost more than it does. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Twice the wait at which the Java client holds calls back. */
    private static final long STANDING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int SHARES_OF_A_BATCH = 8;

    /** A prime. Clients that meet in one have one share. */
    private static final int CLIENT_SLOTS = 4093;

    private static final int LOOK_AHEAD = 16;

    /** See {@link #isFullFor} for its bound. */
    private final Queue<PendingAppend> queue = new MpscUnboundedArrayQueue<>(4096);

    /** These come before all in the queue. */
    private final ArrayDeque<PendingAppend> ahead = new ArrayDeque<>(LOOK_AHEAD);

    private final AtomicLong bytes = new AtomicLong();
    private final long mostBytes;
    private final long mostBurstBytes;
    private final LongSupplier clock;
    private volatile long filledNanos;

    /** Only of those that found more than a batch waiting. */
    private final AtomicLongArray bytesByClient = new AtomicLongArray(CLIENT_SLOTS);

    /** What was lately taken in {@link #STANDING_NANOS}. */
    private volatile long standingBytes;

    private long takenBytes;
    private long takenSinceNanos;

    @SuppressWarnings("unused") // Without it the compiler would drop the loads.
    private long touched;

    Inbox(CommitTuning tuning, LongSupplier clock) {
        this.clock = clock;
        takenSinceNanos = clock.getAsLong();

        // A small window makes small batches, and what waits for many of them goes stale.
        mostBytes = Math.min(tuning.batchBytes(), (long) tuning.window().most() * PendingAppend.OVERHEAD_BYTES);
        // About a third of what the window keeps.
        mostBurstBytes = 64L * tuning.window().keep();
    }

    /**
     * Whether it should wait in the fair queue. Findings go stale in a long queue here: the window would outrun them, they would be
     * resolved again and rejoin the queue, and almost none would ever be sequenced. But the fair queue takes bundles apart, which costs
     * the leader much of its rate just when it has a backlog to clear. So a short queue may stand here, if no client has much of it.
     */
    boolean isFullFor(PendingAppend pending) {
        long waiting = bytes.get();
        if (waiting < mostBytes) return false;
        if (waiting >= mostBurstBytes) return true;
        return clock.getAsLong() - filledNanos > BURST_NANOS
                && (waiting >= standingBytes || bytesByClient.get(slotOf(pending)) >= mostBytes / SHARES_OF_A_BATCH);
    }

    boolean hasWaiting() {
        return bytes.get() > 0;
    }

    void offer(PendingAppend resolved) {
        long before = bytes.getAndAdd(resolved.weightBytes);
        if (before < mostBytes && before + resolved.weightBytes >= mostBytes) filledNanos = clock.getAsLong();
        resolved.countsTowardsShare = before >= mostBytes;
        if (resolved.countsTowardsShare) bytesByClient.addAndGet(slotOf(resolved), resolved.weightBytes);
        queue.add(resolved);
    }

    /** For the commit loop, which had taken it too early. It comes next. */
    void putBack(PendingAppend taken) {
        bytes.addAndGet(taken.weightBytes);
        taken.countsTowardsShare = false;
        ahead.addFirst(taken);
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
        if (pending == null) return null;
        bytes.addAndGet(-pending.weightBytes);
        if (pending.countsTowardsShare) bytesByClient.addAndGet(slotOf(pending), -pending.weightBytes);
        takenBytes += pending.weightBytes;
        return pending;
    }

    void onRoundEnded() {
        long nanos = clock.getAsLong() - takenSinceNanos;
        if (nanos < STANDING_NANOS) return;
        standingBytes = (long) ((double) takenBytes * STANDING_NANOS / nanos);
        takenBytes = 0;
        takenSinceNanos += nanos;
    }

    private static int slotOf(PendingAppend pending) {
        return Math.floorMod(pending.caller.client(), CLIENT_SLOTS);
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
