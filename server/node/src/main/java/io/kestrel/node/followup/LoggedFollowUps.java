package io.kestrel.node.followup;

import io.kestrel.index.query.TimeLimit;
import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.Batch;
import io.kestrel.model.FollowUp;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.protocol.FromWire;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Compares the follow-ups of a resent group with those in the log. It reads a batch once for all the members that are in it. */
public final class LoggedFollowUps {
    /** Reading counts as a walk does, so that much of it takes turns with others, and ends at the deadline. */
    private static final int BYTES_A_STEP = 64;

    private final AppliedLog applied;
    private final boolean logHasAny;
    private final Map<Long, Supplier<FollowUp>> ofBatch = new HashMap<>();
    private long first = 1;
    private long last;

    /** For a node that need not lead. */
    public LoggedFollowUps(AppliedLog applied) {
        this.applied = applied;
        this.logHasAny = true;
    }

    public LoggedFollowUps(AppliedLog applied, FollowUpStep ofEpoch) {
        this.applied = applied;
        this.logHasAny = !ofEpoch.isLoaded() || ofEpoch.totals().scheduled() > 0;
    }

    /** Whether the append that ends at this position has the member's follow-up, or neither has one. */
    public boolean isSameAt(long position, FlatGroup group, int member) {
        if (logHasAny && (position < first || position > last)) read(applied.batchAt(position));
        Supplier<FollowUp> logged = ofBatch.get(position);
        int length = group.followUpLength(member);
        if (logged == null || length == 0) return logged == null && length == 0;
        return logged.get().sameAs(FromWire.followUp(group.bytes(), group.followUpAt(member), length));
    }

    private void read(Batch batch) {
        TimeLimit.spend(batch.heapBytes() / BYTES_A_STEP);
        first = batch.firstPosition();
        last = batch.lastPosition();
        ofBatch.clear();
        batch.forEachPart(
                AppendPart.FOLLOW_UP,
                (_, position, bytes, at, length) -> ofBatch.put(position, () -> decode(bytes, at, length)));
    }

    /** The request that it is compared with may be tiny, and has paid for no more than itself. */
    private static FollowUp decode(byte[] bytes, int at, int length) {
        if (!HeapLimits.hasRoomForFollowUp(length)) throw HeapLimits.tooSmallForFollowUp();
        return FromWire.followUp(bytes, at, length);
    }
}
