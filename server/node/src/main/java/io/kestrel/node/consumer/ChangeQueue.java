package io.kestrel.node.consumer;

import io.kestrel.index.api.IndexView;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.node.work.Unavailable;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls that create, delete, replay and discard. The {@link Dealer}'s thread makes each change once the index has the one before.
 *
 * <p>The answer to a call with a key goes into the batch that has its effect. Any copy of the call finds it, and changes nothing.
 */
final class ChangeQueue {
    private static final long MOST_BYTES = 1 << 20;
    private static final int CALL_BYTES = 512;

    /** @param id the same for all copies of a call with a key. Null if it has none. */
    record Origin(@Nullable UUID id, long deadlineNanos) {}

    interface Change {
        /**
         * Reads what it needs, without the lock. What it returns makes the change, with the lock, or throws before it changes anything.
         * Null if the index is not far enough yet.
         */
        @Nullable
        LongSupplier prepare(IndexView view);
    }

    private record Waiting(
            Origin origin,
            long bytes,
            Change change,
            ChangeLog.Barrier answeredBefore,
            CompletableFuture<ChangeAnswer> made) {}

    private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
    private final Lock lock;
    private final ChangeLog changes;
    private final ChangeLog.Barrier lastChange;
    private long bytes;

    ChangeQueue(Lock lock, ChangeLog changes) {
        this.lock = lock;
        this.changes = changes;
        this.lastChange = changes.new Barrier();
    }

    /** With the lock. The answer comes before the change has committed. */
    CompletableFuture<ChangeAnswer> add(Origin origin, int heldBytes, Change change) {
        if (bytes >= MOST_BYTES) throw Unavailable.overloaded();
        var call = new Waiting(
                origin, (long) CALL_BYTES + heldBytes, change, changes.afterCommitted(), new CompletableFuture<>());
        bytes += call.bytes();
        waiting.add(call);
        return call.made();
    }

    /** With the lock. */
    void failAll(RuntimeException why) {
        waiting.forEach(call -> call.made().completeExceptionally(why));
    }

    /** Without the lock. Returns whether it has dealt with a call. */
    boolean step(IndexView view) {
        if (!(waiting.peek() instanceof Waiting call)) return false;
        try {
            if (System.nanoTime() - call.origin().deadlineNanos() > 0) throw Unavailable.timedOut();
            if (!(answer(call, view) instanceof ChangeAnswer answer)) return false;
            call.made().complete(answer);
        } catch (RuntimeException failure) {
            call.made().completeExceptionally(failure);
        }
        Dealer.runHolding(lock, () -> bytes -= waiting.remove().bytes());
        return true;
    }

    private @Nullable ChangeAnswer answer(Waiting call, IndexView view) {
        if (!Dealer.holding(
                lock, () -> lastChange.isPassedBy(view) && call.answeredBefore().isPassedBy(view))) return null;
        UUID id = call.origin().id();
        if (id != null && ConsumerRows.answerTo(id, view) instanceof ChangeAnswer earlier) return earlier;
        return call.change().prepare(view) instanceof LongSupplier effect
                ? Dealer.holding(lock, () -> make(effect, id))
                : null;
    }

    private ChangeAnswer make(LongSupplier effect, @Nullable UUID id) {
        ChangeAnswer answer;
        try {
            answer = new ChangeAnswer(effect.getAsLong(), null);
        } catch (InvalidRequestException invalid) {
            answer = new ChangeAnswer(0, invalid.answer());
        }
        if (id != null) changes.add(ConsumerRows.answer(id, answer));
        if (id != null || answer.count() > 0) lastChange.raise();
        return answer;
    }
}
