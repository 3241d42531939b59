package io.kestrel.node.consumer;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.index.api.IndexView;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.work.Unavailable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One consumer on the leader, from its first use there. It feeds its {@link Dispatcher} from the index and the log, and holds the
 * workers' calls that wait for a message.
 *
 * <p>{@link #step} runs on the {@link Dealer}'s thread, and reads the disk without the dealer's lock. All else is called with that lock.
 */
final class ActiveConsumer {
    private static final int EVENTS_A_STEP = 1024;
    private static final int MOST_WAITING_CALLS = 10_000;

    private record Waiter(int max, long mostBytes, long untilNanos, CompletableFuture<List<Dealt>> answer) {}

    private record Unpark(long position, boolean discards, CompletableFuture<Long> count) {}

    final ConsumerRows rows;
    private final ConsumerDefinition firstDefinition;
    private final Lock lock;
    private final MessageFinder finder;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private final Queue<Unpark> unparks = new ConcurrentLinkedQueue<>();
    /** The index shows a message as parked for a moment after it was replayed, and must not be believed until then. */
    private final ChangeLog.Barrier unparked;

    /** Null until all of the stored state is in it. No receipt holds before that. */
    private @Nullable Dispatcher dispatcher;

    private @Nullable Loading loading;

    private record Loading(Dispatcher dispatcher, ArrayDeque<StateChanges.Entry> left) {}

    ActiveConsumer(StoredConsumer consumer, Lock lock, AppliedLog applied, ChangeLog changes) {
        this.rows = new ConsumerRows(consumer.id());
        this.firstDefinition = consumer.definition();
        this.lock = lock;
        this.finder = new MessageFinder(consumer.definition(), applied);
        this.unparked = changes.new Barrier();
    }

    @Nullable
    Dispatcher dispatcher() {
        return dispatcher;
    }

    CompletableFuture<List<Dealt>> receive(int max, long mostBytes, long untilNanos) {
        if (waiters.size() >= MOST_WAITING_CALLS) throw Unavailable.overloaded();
        var waiter = new Waiter(max, mostBytes, untilNanos, new CompletableFuture<>());
        waiters.add(waiter);
        deal();
        return waiter.answer();
    }

    /** Serves the waiting calls in their order. */
    void deal() {
        while (dispatcher != null && dispatcher.hasReady() && waiters.poll() instanceof Waiter next)
            next.answer().complete(dispatcher.deal(next.max(), next.mostBytes(), System.nanoTime()));
    }

    /**
     * Returns when it must be called again at the latest.
     *
     * @param dismissNanos the calls that were to wait until then are answered with no messages
     */
    long onTime(long nowNanos, long dismissNanos) {
        if (dispatcher != null) dispatcher.onTime(nowNanos);
        deal();
        waiters.removeIf(waiter ->
                dismissNanos - waiter.untilNanos() >= 0 && waiter.answer().complete(List.of()));
        long restNanos = dispatcher == null ? Long.MAX_VALUE : dispatcher.nanosToNextTimer(nowNanos);
        for (Waiter waiter : waiters) restNanos = Math.min(restNanos, waiter.untilNanos() - nowNanos);
        return restNanos;
    }

    /** @param position zero to replay all */
    CompletableFuture<Long> unpark(long position, boolean discards) {
        var request = new Unpark(position, discards, new CompletableFuture<>());
        unparks.add(request);
        return request.count();
    }

    void failCalls(RuntimeException why) {
        while (waiters.poll() instanceof Waiter waiter) waiter.answer().completeExceptionally(why);
        while (unparks.poll() instanceof Unpark request) request.count().completeExceptionally(why);
    }

    /** Does a few milliseconds of work, and returns whether there is more. */
    boolean step(IndexView view) {
        if (!(dispatcher instanceof Dispatcher loaded)) return load(view);
        boolean more = locked(() -> unparked.isPassedBy(view)) && unpark(loaded, view);
        more |= refill(loaded, view);
        return advance(loaded, view) || more;
    }

    private boolean load(IndexView view) {
        if (loading == null) {
            if (!(rows.progress(view) instanceof ConsumerProgress progress)) return false;
            long firstSerial = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2);
            loading = new Loading(
                    new Dispatcher(firstDefinition, progress, 0, firstSerial),
                    new ArrayDeque<>(rows.open(view, progress.settledThrough())));
        }
        Dispatcher restored = loading.dispatcher();
        long[] next = loading.left().stream()
                .limit(EVENTS_A_STEP)
                .mapToLong(StateChanges.Entry::position)
                .toArray();
        for (MessageOutline message : finder.outline(view, next))
            restored.restore(message, loading.left().remove());
        if (!loading.left().isEmpty()) return true;
        rows.deferred(view).forEach(restored::restoreDeferred);
        loading = null;
        return locked(() -> {
            dispatcher = restored;
            return true;
        });
    }

    /** Only this thread moves the frontier and the deferrals, so they stay as they are during a search. */
    private boolean advance(Dispatcher target, IndexView view) {
        long frontier = target.frontier();
        if (frontier >= view.head() || !locked(target::wantsMore)) return false;
        MessageFinder.Found found = finder.search(view, null, frontier, view.head(), EVENTS_A_STEP);
        return locked(() -> {
            target.advance(found.messages(), found.searchedThrough());
            return target.frontier() == found.searchedThrough() && target.frontier() < view.head();
        });
    }

    private boolean refill(Dispatcher target, IndexView view) {
        long dueNanos = System.nanoTime() + MessageFinder.STEP_NANOS;
        while (locked(() -> Optional.ofNullable(target.keyToRefill())).orElse(null) instanceof String key) {
            MessageFinder.Found found =
                    finder.search(view, key, target.deferredFrom(key) - 1, target.frontier(), Dispatcher.LONGEST_LINE);
            boolean isTimeUp = locked(() -> {
                target.refill(key, found.messages(), found.searchedThrough());
                return System.nanoTime() - dueNanos > 0;
            });
            if (isTimeUp) return true;
        }
        return false;
    }

    private boolean unpark(Dispatcher target, IndexView view) {
        if (unparks.poll() instanceof Unpark request) {
            try {
                request.count()
                        .complete(
                                request.position() == 0 ? locked(target::replayAll) : unparkOne(request, target, view));
            } catch (RuntimeException failure) {
                request.count().completeExceptionally(failure);
            }
            return true;
        }
        if (!locked(target::wantsToReplay)) return false;
        ConsumerProgress replay = locked(target::progress);
        List<MessageOutline> next = parked(view, replay.replayAfter(), replay.replayThrough());
        return locked(() -> {
            if (next.isEmpty()) target.replayedThrough(replay.replayThrough());
            for (MessageOutline message : next) {
                if (!target.hasRoomToReplay()) break;
                target.replay(message);
                target.replayedThrough(message.first());
            }
            unparked.raise();
            return false;
        });
    }

    private long unparkOne(Unpark request, Dispatcher target, IndexView view) {
        List<MessageOutline> found = parked(view, request.position() - 1, request.position());
        if (found.isEmpty()) return 0;
        return locked(() -> {
            if (request.discards()) target.discard(request.position());
            else if (target.hasRoomToReplay()) target.replay(found.getFirst());
            else
                throw new UnavailableException(
                        "the consumer holds all the messages that it may; let its workers catch up first",
                        Duration.ofSeconds(1));
            unparked.raise();
            return 1L;
        });
    }

    private List<MessageOutline> parked(IndexView view, long after, long through) {
        long[] positions = rows.parked(view, after, through, Dispatcher.LONGEST_LINE).stream()
                .mapToLong(message -> message.position().value())
                .toArray();
        return finder.outline(view, positions);
    }

    private <T> T locked(Supplier<T> work) {
        return Dealer.holding(lock, work);
    }
}
