package io.kestrel.node.declined;

import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.FollowUpMessage;
import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Query;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads follow-ups from the log for one call, which is charged for the largest of them. For one thread. */
final class StoredFollowUps {
    /** A batch is read in one piece, as for a backup. */
    private static final long LARGEST_BATCH_BYTES = HeapLimits.LARGEST_EXPORT_BYTES;

    /** It refers to its batch, and so must not be kept. */
    final class Stored {
        final long position;
        private final Batch batch;
        private final byte[] bytes;
        private final int at;
        private final int length;

        private Stored(Batch batch, long position, byte[] bytes, int at, int length) {
            this.batch = batch;
            this.position = position;
            this.bytes = bytes;
            this.at = at;
            this.length = length;
        }

        FollowUpTurn turn() {
            long timestampMillis = batch.blockAt(position).timestampMillis(position);
            return new FollowUpTurn(timestampMillis + FollowUpMessage.afterMillis(bytes, at, length), position);
        }

        String writer() {
            return batch.blockAt(position).writer(position);
        }

        /** Takes room for it, or throws if there is none just now. False if this node could never hold it. */
        boolean fits() {
            long moreBytes = Charge.ofRequest(length, Math.min(length / 3, FollowUp.MOST_TAGS)) - chargedBytes;
            if (moreBytes <= 0) return true;
            if (!HeapLimits.hasRoomForFollowUp(length) || !charge.couldGrow(moreBytes)) return false;
            if (!charge.tryGrow(moreBytes)) throw Unavailable.overloaded();
            chargedBytes += moreBytes;
            return true;
        }

        /** Like the next, only if it {@link #fits}. */
        FlatGroup events() {
            byte[] append = FollowUpMessage.eventsAsAppend(bytes, at, length);
            return FlatGroup.read(append, 0, append.length, true);
        }

        FlatGroup asAppend(FollowUpTurn turn, @Nullable Query alsoUnless) {
            ByteBuffer append = FollowUpMessage.asAppend(bytes, at, length, position, keyOf(turn), alsoUnless);
            return FlatGroup.read(append.array(), append.arrayOffset(), append.limit(), true);
        }
    }

    private final AppliedLog applied;
    private final Charge charge;
    private long chargedBytes;
    private @Nullable Batch recent;

    StoredFollowUps(AppliedLog applied, Charge charge) {
        this.applied = applied;
        this.charge = charge;
    }

    static String keyOf(FollowUpTurn turn) {
        return FollowUp.keyOf(turn.dueMillis(), turn.position());
    }

    /** Those of some positions of one batch. Returns false, and visits none, if the batch is too large for this node. */
    boolean visit(long first, long last, Consumer<Stored> visitor) {
        try (var _ = LargeEntryLock.forEntryOf(Long.MAX_VALUE)) {
            Batch batch = recent != null && recent.firstPosition() <= last && last <= recent.lastPosition()
                    ? recent
                    : applied.batchAt(last, LARGEST_BATCH_BYTES);
            if (batch == null) return false;
            recent = batch.heapBytes() > LargeEntryLock.SMALL_ENTRY_BYTES ? null : batch;
            batch.forEachPart(AppendPart.FOLLOW_UP, (_, position, bytes, at, length) -> {
                if (first <= position && position <= last)
                    visitor.accept(new Stored(batch, position, bytes, at, length));
            });
            return true;
        }
    }

    /** What can be made of the follow-up of a position, which the index says has one. */
    <T> T require(long position, Function<Stored, T> read) {
        List<T> made = new ArrayList<>();
        visit(position, position, stored -> {
            if (stored.fits()) made.add(read.apply(stored));
        });
        if (made.isEmpty()) throw HeapLimits.tooSmallForFollowUp();
        return made.getFirst();
    }

    /** Visits those from a position to the end of its batch, and returns that end. Zero if the batch is too large for this node. */
    long visitRestOfBatch(long first, Consumer<Stored> visitor) {
        return LargeEntryLock.holding(() -> {
            if (!(applied.batchAt(first, LARGEST_BATCH_BYTES) instanceof Batch batch)) return 0L;
            recent = batch;
            visit(first, batch.lastPosition(), visitor);
            return batch.lastPosition();
        });
    }
}
