package io.kestrel.node.commit;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.poll.Opinion;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Decides whether the leader is to wait for this voter's index, which cannot answer just now. Commits may pause meanwhile. */
final class IndexLag {
    /** A voter that has just started has its index a moment later, which is worth waiting for. */
    static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    enum State {
        /** It is being rebuilt or audited. */
        LOST,
        /** The node is starting, or catching up. */
        NOT_READY,
        BEHIND
    }

    private final LongSupplier clock;
    private volatile boolean lags;
    private ChainHead lastEnd = ChainHead.EMPTY;
    private long sinceNanos;

    IndexLag(LongSupplier clock) {
        this.clock = clock;
    }

    void onCaughtUp() {
        if (lags) lags = false;
    }

    /** The leader waits for an index that is ready and moves, however far behind it is. */
    synchronized Opinion.None answer(State state, ChainHead end) {
        long nowNanos = clock.getAsLong();
        if (!lags || (state == State.BEHIND && !end.equals(lastEnd))) sinceNanos = nowNanos;
        lags = true;
        lastEnd = end;
        return state == State.LOST || nowNanos - sinceNanos > PATIENCE_NANOS ? Opinion.None.UNABLE : Opinion.None.BUSY;
    }
}
