package io.kestrel.gateway.call;

import static io.kestrel.model.Invariants.check;

import io.kestrel.model.Matches;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.api.Subscription;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Memory for the pages that long reads and subscriptions are sending. It is apart from the budget for requests, so
 * that no crowd of readers can get an append refused.
 *
 * <p>Room is taken before a page is read. A reader may sit on its page for as long as it likes while there is room.
 * Once others have to wait, the one that has sat longest is cut off, and can resume where it was.
 */
final class PagePool {
    /** The store ends a page at its size, with one event of up to a megabyte beyond that. */
    private static final int LARGEST_PAGE_KIB = (HeapLimits.PAGE_BYTES >> 10) + 1250;

    private static final int EVENT_OVERHEAD_BYTES = 128;
    private static final long PATIENCE_MILLIS = 50;
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Semaphore freeKib;
    /** Reading a page never gives up its carrier thread, so one carrier is kept free for the calls that are brief. */
    private final Semaphore readers =
            new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() - 1), true);

    private final Set<Slot> slots = ConcurrentHashMap.newKeySet();

    PagePool(long bytes) {
        freeKib = new Semaphore(Math.clamp(bytes >> 10, 2 * LARGEST_PAGE_KIB, Integer.MAX_VALUE), true);
    }

    static long sizeOf(List<StoredEvent> events) {
        if (events instanceof PackedEvents packed)
            return packed.sizeBytes() + (long) EVENT_OVERHEAD_BYTES * packed.size();
        long bytes = 0;
        for (StoredEvent stored : events) bytes += stored.event().data().size() + EVENT_OVERHEAD_BYTES;
        return bytes;
    }

    /**
     * @param requireOpen throws once the call has ended
     * @param cutOff makes the call stop sending and end
     */
    Slot open(Runnable requireOpen, Runnable cutOff) {
        var slot = new Slot(requireOpen, cutOff);
        slots.add(slot);
        return slot;
    }

    private boolean tryReserve() {
        try {
            return freeKib.tryAcquire(LARGEST_PAGE_KIB, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw new IllegalStateException("calls are never interrupted", e);
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // Yielding is how a virtual thread gives up its carrier.
    private Matches inTurn(Supplier<Matches> page) {
        Matches matches;
        readers.acquireUninterruptibly();
        try {
            matches = page.get();
        } finally {
            readers.release();
        }
        // A reader far behind, with a fast client, would otherwise never wait for anything.
        if (matches.truncated()) Thread.yield();
        return matches;
    }

    private void cutOffTheSlowest() {
        long nowNanos = System.nanoTime();
        Slot slowest = null;
        long longestNanos = STUCK_NANOS;
        for (Slot slot : slots) {
            if (!slot.sending) continue;
            long sendingNanos = nowNanos - slot.readAtNanos;
            if (sendingNanos > longestNanos) {
                slowest = slot;
                longestNanos = sendingNanos;
            }
        }
        if (slowest != null && slots.remove(slowest)) slowest.cutOff.run();
    }

    /** One call's place in the pool, for one page at a time. */
    final class Slot implements Subscription.PageGate, AutoCloseable {
        private final Runnable requireOpen;
        private final Runnable cutOff;
        private int heldKib;
        private volatile long readAtNanos;
        private volatile boolean sending;

        private Slot(Runnable requireOpen, Runnable cutOff) {
            this.requireOpen = requireOpen;
            this.cutOff = cutOff;
        }

        @Override
        public Matches read(Supplier<Matches> page) {
            check(heldKib == 0, "the last page has not been sent");
            while (!tryReserve()) {
                requireOpen.run();
                cutOffTheSlowest();
            }
            try {
                Matches matches = inTurn(page);
                heldKib = (int) Math.min(LARGEST_PAGE_KIB, sizeOf(matches.events()) >> 10);
                readAtNanos = System.nanoTime();
                sending = heldKib > 0;
                return matches;
            } finally {
                freeKib.release(LARGEST_PAGE_KIB - heldKib);
            }
        }

        @Override
        public void requireOpen() {
            requireOpen.run();
        }

        void sent() {
            sending = false;
            freeKib.release(heldKib);
            heldKib = 0;
        }

        @Override
        public void close() {
            sent();
            slots.remove(this);
        }
    }
}
