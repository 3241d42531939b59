package io.kestrel.node.consumer;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.BatchWriter;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/** Follows the consumers' changes from the {@link Dealer} into batches, and on to their commit. It is used with the dealer's lock. */
final class ChangeLog {
    /** With so much waiting for a batch, nothing more is found, defined or parked. A batch has at most this and one step's changes. */
    static final int BACKLOG_BYTES = 128 << 10;

    /** The changes that share one batch. */
    private static final class Group {
        final CompletableFuture<Void> committed = new CompletableFuture<>();
        final List<Runnable> onCommit = new ArrayList<>();
        /** Null until its batch is finished. */
        volatile @Nullable CompletableFuture<ChainHead> sealed;

        /** Null until its batch is sealed. */
        @Nullable
        ChainHead head() {
            return sealed instanceof CompletableFuture<ChainHead> head ? head.getNow(null) : null;
        }
    }

    private final List<ControlRecord> records = new ArrayList<>();
    private final Deque<Group> inFlight = new ConcurrentLinkedDeque<>();
    private Group next = new Group();
    private long bytes;
    private @Nullable Group lastCommitted;

    /** Says whether the index has what was changed before it was last raised. */
    final class Barrier {
        private @Nullable Group awaited;

        /** Only after a change. */
        void raise() {
            awaited = next;
        }

        boolean isPassedBy(IndexView view) {
            return awaited == null
                    || (awaited.head() instanceof ChainHead head
                            && !view.end().chain().isBefore(head));
        }
    }

    void add(ControlRecord record) {
        records.add(record);
        if (record instanceof ControlRecord.RowSet(byte[] key, byte[] value)) bytes += key.length + value.length;
        else if (record instanceof ControlRecord.RowRemoved(byte[] key)) bytes += key.length;
    }

    /** Of the records that wait for a batch. */
    long bytes() {
        return bytes;
    }

    /** For all that any answer so far rests on. */
    Barrier afterCommitted() {
        var barrier = new Barrier();
        barrier.awaited = lastCommitted;
        return barrier;
    }

    boolean isEmpty() {
        return records.isEmpty();
    }

    /** The action runs, with the lock, once the records that are here now have committed. */
    void onCommit(Runnable action) {
        next.onCommit.add(action);
    }

    CompletableFuture<Void> nextCommit() {
        return next.committed;
    }

    CompletableFuture<Void> lastCommit() {
        return inFlight.peekLast() instanceof Group last ? last.committed : CompletableFuture.completedFuture(null);
    }

    void moveTo(BatchWriter draft) {
        if (records.isEmpty()) return;
        records.forEach(draft::add);
        records.clear();
        bytes = 0;
        inFlight.add(next);
        next = new Group();
    }

    /** Needs no lock. */
    void onBatch(CompletableFuture<ChainHead> sealed) {
        if (inFlight.peekLast() instanceof Group last && last.sealed == null) last.sealed = sealed;
    }

    /** Needs no lock. */
    boolean awaits(ChainHead applied) {
        for (Group group : inFlight) {
            if (applied.equals(group.head())) return true;
        }
        return false;
    }

    /** For a head that it {@link #awaits}. A batch chains onto the earlier ones, so those have committed too. */
    void committedThrough(ChainHead applied) {
        while (inFlight.peek() instanceof Group oldest
                && oldest.head() instanceof ChainHead head
                && !applied.isBefore(head)) {
            lastCommitted = inFlight.remove();
            oldest.onCommit.forEach(Runnable::run);
            oldest.onCommit.clear();
            oldest.committed.complete(null);
        }
    }

    void abandon(RuntimeException why) {
        inFlight.forEach(group -> group.committed.completeExceptionally(why));
        next.committed.completeExceptionally(why);
    }
}
