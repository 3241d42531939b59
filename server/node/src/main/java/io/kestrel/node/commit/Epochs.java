package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.delay.DelayHost;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.work.Deadlines;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Begins and ends this node's {@link Epoch}s as its leadership comes and goes and as batches are applied or lost. */
final class Epochs {
    private static final Logger LOG = LoggerFactory.getLogger(Epochs.class);
    private static final long NOT_LEADING = 0;
    private static final Duration BARRIER_RETRY = Duration.ofMillis(20);

    /** After a polite hand-over the last batches do commit, and their senders deserve better than Unknown. */
    static final Duration GRACE = Duration.ofMillis(100);

    private final Consensus consensus;
    private final AppliedLog applied;
    private final Answers answers;
    private final DelayHost delays;
    private final Deadlines deadlines;
    private final Runnable onChange;
    private volatile long leadingTerm = NOT_LEADING;
    private volatile @Nullable Epoch current;
    private @Nullable Epoch previous;
    private ChainHead lastHead = ChainHead.EMPTY;

    Epochs(
            Consensus consensus,
            AppliedLog applied,
            Answers answers,
            DelayHost delays,
            Deadlines deadlines,
            Runnable onChange) {
        this.consensus = consensus;
        this.applied = applied;
        this.answers = answers;
        this.delays = delays;
        this.deadlines = deadlines;
        this.onChange = onChange;
    }

    /** Null on a follower, and on a leader that is between epochs. */
    @Nullable
    Epoch current() {
        return current;
    }

    /** Also while it stands for election: appends are then resolved and wait, so that its first batch is ready. */
    boolean takesAppends() {
        return leadingTerm != NOT_LEADING || consensus.expectsToLead();
    }

    /** Whether it would write to a tag that another append has reserved. */
    boolean keepOut(FlatGroup group) {
        return current instanceof Epoch epoch && epoch.waitlist.reservation.keepsOut(group);
    }

    /** All earlier terms have been applied, so the applied head is the end of the log. */
    synchronized void onLeaderStart(long term) {
        leadingTerm = term;
        begin(term);
    }

    synchronized void onLeaderStop() {
        leadingTerm = NOT_LEADING;
        end();
    }

    /** @param head the applied head, which has not moved if the batch was skipped */
    synchronized void onBatch(ChainHead head) {
        boolean wasSkipped = head.equals(lastHead);
        lastHead = head;
        // Two epochs of one term can seal the very same batch. It is written once, so only one may take it for its own.
        boolean isTaken = wasSkipped || (previous != null && previous.inFlight.onApplied(head));
        if (current instanceof Epoch epoch && (isTaken || !epoch.inFlight.onApplied(head))) restart(epoch);
    }

    /** Ends {@code epoch} and begins another, once everything that it proposed has been applied or is lost for good. */
    synchronized void restart(Epoch epoch) {
        if (!epoch.equals(current)) return;
        LOG.info("A batch of term {} was dropped; sequencing starts again from what has been applied.", epoch.term);
        end();
        beginAfterBarrier(epoch.term);
    }

    private void beginAfterBarrier(long term) {
        if (leadingTerm != term || current != null) return;
        consensus.barrier(term).whenComplete((_, failure) -> {
            if (failure == null) begin(term);
            else deadlines.after(BARRIER_RETRY, () -> beginAfterBarrier(term));
        });
    }

    /** Should a straggler still slip in behind this, the new epoch's batches do not chain, and it restarts too. */
    private synchronized void begin(long term) {
        if (leadingTerm != term || current != null) return;
        current = new Epoch(term, applied.head(), answers, delays, deadlines.env()::nanoTime);
        onChange.run();
    }

    private void end() {
        Epoch ended = current;
        current = null;
        onChange.run();
        if (ended == null) return;
        ended.end();
        previous = ended;
        deadlines.after(GRACE, () -> abandon(ended));
    }

    private void abandon(Epoch ended) {
        ended.inFlight.abandon();
        synchronized (this) {
            if (ended.equals(previous)) previous = null;
        }
    }
}
