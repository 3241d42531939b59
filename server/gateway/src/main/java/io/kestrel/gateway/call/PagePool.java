package io.kestrel.gateway.call;

import io.kestrel.model.Matches;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.admission.AnswerSize;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.api.Subscription;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Memory for the pages that long reads and subscriptions are sending. They are a group of their own in the account, so
 * that no crowd of readers can get an append refused.
 *
 * <p>Room is taken before a page is read. A reader may sit on its page for as long as it likes while there is room.
 * Once others have to wait, the one that has sat longest is cut off, and can resume where it was.
 *
 * <p>Streams that are catching up first queue among themselves, and only as many of them go on as can read at once. So however many
 * they are, a short read or a live subscriber finds at most a page of theirs ahead of it, for room and for a turn.
 *
 * <p>Each stuck reader keeps its room for a second, so a crowd of them can outlast any deadline. The first page of a read, which has
 * one, therefore waits for room behind only one of the pages that have none.
 */
final class PagePool {
    /** The store ends a page at its size, with one event of up to a megabyte beyond that. */
    private static final int LARGEST_PAGE_BYTES = HeapLimits.PAGE_BYTES + (1250 << 10);

    /** What a call pays for being a stream covers this much. */
    private static final int UNCHARGED_BYTES = 8 << 10;

    static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final Duration NAP = Duration.ofNanos(50_000);

    final PagePace pace = new PagePace(Runtime.getRuntime().availableProcessors(), System.nanoTime());

    private final MemoryAccount.Group group;
    /** Whoever holds it is the next to get room. */
    private final ReentrantLock firstInLine = new ReentrantLock(true);
    /** Taken before {@link #firstInLine}, for a page that has no deadline. */
    private final ReentrantLock firstOfTheStreams = new ReentrantLock(true);
    /** Reading a page never gives up its carrier thread, so one carrier is kept free for the calls that are brief. */
    private final Semaphore readers;
    /** Taken before room and a turn, by a stream whose last page was not the end. */
    private final Semaphore longReaders;

    private final Set<Slot> slots = ConcurrentHashMap.newKeySet();

    PagePool(MemoryAccount.Group group) {
        this(group, Math.max(1, Runtime.getRuntime().availableProcessors() - 1));
    }

    PagePool(MemoryAccount.Group group, int mostReaders) {
        this.group = group;
        this.readers = new Semaphore(mostReaders, true);
        this.longReaders = new Semaphore(mostReaders, true);
    }

    /**
     * @param requireOpen throws once the call has ended
     * @param awaitSent returns once the last page has left
     * @param cutOff makes the call stop sending and end
     */
    Slot open(Runnable requireOpen, Runnable awaitSent, Runnable cutOff) {
        var slot = new Slot(requireOpen, awaitSent, cutOff);
        slots.add(slot);
        return slot;
    }

    /** For pages that are kept on behalf of several readers. */
    MemoryAccount.Share newShare() {
        return group.newShare();
    }

    /** A page's array has room to spare, and short tags and metadata take more on the wire than in the log. */
    private static long heldBy(long pageBytes) {
        return AnswerSize.COPIES * pageBytes * 5 / 4;
    }

    /** Returns false if the reader should see to its call, and try again. */
    private boolean tryReserve(Charge page, OptionalLong deadlineNanos) {
        if (!firstInLine.isLocked() && page.tryGrow(LARGEST_PAGE_BYTES)) return true;
        BooleanSupplier inLine = () -> atTheHeadOf(firstInLine, () -> makeRoomFor(page, deadlineNanos));
        return deadlineNanos.isPresent() ? inLine.getAsBoolean() : atTheHeadOf(firstOfTheStreams, inLine);
    }

    private static boolean atTheHeadOf(ReentrantLock line, BooleanSupplier attempt) {
        try {
            if (!line.tryLock(STUCK_NANOS, TimeUnit.NANOSECONDS)) return false;
        } catch (InterruptedException e) {
            throw new IllegalStateException("calls are never interrupted", e);
        }
        try {
            return attempt.getAsBoolean();
        } finally {
            line.unlock();
        }
    }

    /** It tries for long enough to cut off the reader that was ahead of it, or the room would go to the one behind it. */
    private boolean makeRoomFor(Charge page, OptionalLong deadlineNanos) {
        long beganNanos = System.nanoTime();
        while (!page.tryGrow(LARGEST_PAGE_BYTES) && !tryTakeLastResort(page)) {
            if (System.nanoTime() - beganNanos > 2 * STUCK_NANOS || nanosUntil(deadlineNanos) <= 0) return false;
            cutOffTheSlowest();
            LockSupport.parkNanos(RETRY_NANOS);
        }
        return true;
    }

    private static long nanosUntil(OptionalLong deadlineNanos) {
        return deadlineNanos.isPresent() ? deadlineNanos.getAsLong() - System.nanoTime() : Long.MAX_VALUE;
    }

    /**
     * On a small node one token's requests and streams can leave too little for a page, and cutting readers off would not make
     * room. So the first in line reads whatever the other groups hold, unless the pool has a page's worth already.
     */
    private boolean tryTakeLastResort(Charge page) {
        if (group.heldBytes() >= LARGEST_PAGE_BYTES) return false;
        page.resize(LARGEST_PAGE_BYTES);
        return true;
    }

    /**
     * The nap gives up the carrier while no other stream can take the turn, so the carrier looks for other work. One that streams
     * hand from each to the next never does, and a yield only lets them all read a page and queue to encode it.
     */
    private void awaitLongTurn() {
        longReaders.acquireUninterruptibly();
        try {
            Thread.sleep(NAP);
        } catch (InterruptedException e) {
            throw new IllegalStateException("calls are never interrupted", e);
        }
    }

    private Matches inTurn(Supplier<Matches> page, long mostWaitNanos) {
        try {
            if (!readers.tryAcquire(mostWaitNanos, TimeUnit.NANOSECONDS)) throw AdmissionControl.waitedTooLong();
        } catch (InterruptedException e) {
            throw new IllegalStateException("calls are never interrupted", e);
        }
        try {
            return page.get();
        } finally {
            readers.release();
        }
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
        private final Runnable awaitSent;
        private final Runnable cutOff;
        private final Charge charge = group.newShare().open();
        private volatile long readAtNanos;
        private volatile boolean sending;
        private boolean catchingUp;
        private long searchNanos;
        private OptionalLong beginByNanos = OptionalLong.empty();
        boolean takesBlocks;

        private Slot(Runnable requireOpen, Runnable awaitSent, Runnable cutOff) {
            this.requireOpen = requireOpen;
            this.awaitSent = awaitSent;
            this.cutOff = cutOff;
        }

        /** Its first page is refused if it has not had its turn by then. */
        void beginBy(long deadlineNanos) {
            beginByNanos = OptionalLong.of(deadlineNanos);
        }

        @Override
        public boolean takesBlocks() {
            return takesBlocks;
        }

        @Override
        public Matches read(Supplier<Matches> page) {
            awaitSent.run();
            sent();
            Matches matches;
            if (catchingUp) awaitLongTurn();
            try {
                matches = readWithRoom(
                        () -> inTurn(() -> timed(page), nanosUntil(beginByNanos)),
                        read -> AnswerSize.of(read.events()));
            } finally {
                if (catchingUp) longReaders.release();
                beginByNanos = OptionalLong.empty();
            }
            catchingUp = matches.truncated();
            return matches;
        }

        private Matches timed(Supplier<Matches> page) {
            long beganNanos = System.nanoTime();
            Matches matches = page.get();
            searchNanos = System.nanoTime() - beganNanos;
            return matches;
        }

        /** How long the last page took once it had its turn. */
        long searchNanos() {
            return searchNanos;
        }

        /** For a page that another thread reads. It queues as a stream that is catching up does, and holds up no short read. */
        <T> T await(Supplier<T> page, ToLongFunction<T> bytesOf) {
            awaitSent.run();
            sent();
            awaitLongTurn();
            try {
                return readWithRoom(page, bytesOf);
            } finally {
                longReaders.release();
            }
        }

        private <T> T readWithRoom(Supplier<T> page, ToLongFunction<T> bytesOf) {
            while (!tryReserve(charge, beginByNanos)) {
                requireOpen.run();
                if (nanosUntil(beginByNanos) <= 0) throw AdmissionControl.waitedTooLong();
            }
            long heldBytes = 0;
            try {
                T read = page.get();
                heldBytes = heldBy(bytesOf.applyAsLong(read));
                readAtNanos = System.nanoTime();
                sending = heldBytes > 0;
                return read;
            } finally {
                charge.resize(heldBytes);
            }
        }

        @Override
        public void requireOpen() {
            requireOpen.run();
        }

        /** Takes room for live events if there is some at once. What the slot held before must have left. */
        boolean tryHold(List<StoredEvent> events) {
            sent();
            long bytes = AnswerSize.of(events);
            if (bytes <= UNCHARGED_BYTES) return true;
            if (firstInLine.isLocked() || !charge.tryGrow(heldBy(bytes))) return false;
            readAtNanos = System.nanoTime();
            sending = true;
            return true;
        }

        void sent() {
            sending = false;
            charge.resize(0);
        }

        @Override
        public void close() {
            sent();
            slots.remove(this);
        }
    }
}
