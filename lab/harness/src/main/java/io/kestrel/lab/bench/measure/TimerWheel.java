package io.kestrel.lab.bench.measure;

import java.util.function.LongConsumer;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tasks by the time they are due, on a wheel. A heap would do, but an on-sale keeps a second's holds here, and a heap
 * that large misses the cache at every level. Tasks that are due within one slot come in any order.
 */
final class TimerWheel {
    private static final int SLOT_NANOS_BITS = 18;
    private static final int SLOTS = 8192;

    static final class Entry {
        final long dueNanos;
        final LongConsumer task;

        /** Null unless the task repeats. */
        final @Nullable LongToDoubleFunction perSecondAt;

        private @Nullable Entry next;

        Entry(long dueNanos, LongConsumer task) {
            this(dueNanos, task, null);
        }

        Entry(long dueNanos, LongConsumer task, @Nullable LongToDoubleFunction perSecondAt) {
            this.perSecondAt = perSecondAt;
            this.dueNanos = dueNanos;
            this.task = task;
        }
    }

    private final @Nullable Entry[] wheel = new Entry[SLOTS];
    private final long originNanos;

    /** Nothing is left that was due in an earlier slot. It counts on, round after round of the wheel. */
    private long cursor;

    TimerWheel(long nowNanos) {
        originNanos = nowNanos;
    }

    void add(Entry entry) {
        int index = (int) (Math.max(cursor, slotOf(entry.dueNanos)) % SLOTS);
        entry.next = wheel[index];
        wheel[index] = entry;
    }

    @Nullable
    Entry takeDue(long nowNanos) {
        for (; ; cursor++) {
            int index = (int) (cursor % SLOTS);
            Entry previous = null;
            for (Entry entry = wheel[index]; entry != null; previous = entry, entry = entry.next) {
                if (entry.dueNanos - nowNanos > 0 || slotOf(entry.dueNanos) > cursor) continue;
                if (previous == null) wheel[index] = entry.next;
                else previous.next = entry.next;
                return entry;
            }
            if (cursor >= slotOf(nowNanos)) return null;
        }
    }

    private long slotOf(long nanos) {
        return (nanos - originNanos) >> SLOT_NANOS_BITS;
    }
}
