package io.kestrel.node.declined;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.node.followup.DeclinedRows;
import io.kestrel.node.followup.DeclinedStep;
import io.kestrel.node.followup.FollowUpTotals;
import io.kestrel.node.state.AppliedBatches;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Runner;
import io.kestrel.node.work.Workers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, it logs declines. It also lists those that an earlier release declined, which left only their records in the log. For
 * that it reads the log once, in half of its time, and only as far as the last of them.
 */
public final class DeclinedWatch implements AutoCloseable {
    private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int FOUND_AT_ONCE = 1000;

    /** So much of a search is lost at most with its leader. */
    private static final long BETWEEN_NOTES_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final LocalState state;
    private final Workers workers;
    private final Supplier<@Nullable DeclinedStep> leading;
    private final Runnable wakeCommitLoop;
    private final Runner loop;

    private @Nullable DeclinedStep step;
    private ChainHead searched = ChainHead.EMPTY;
    private long notedNanos;

    /** @param leading gives the step of the current epoch, if this node has one */
    public DeclinedWatch(
            LocalState state, Workers workers, Supplier<@Nullable DeclinedStep> leading, Runnable wakeCommitLoop) {
        this.state = state;
        this.workers = workers;
        this.leading = leading;
        this.wakeCommitLoop = wakeCommitLoop;
        this.notedNanos = workers.env().nanoTime();
        this.loop = workers.env().newLoop("declined-follow-ups", this::turn, workers.onFatal());
        loop.start();
    }

    private long turn() {
        if (step != null) step.log.flush();
        DeclinedStep current = leading.get();
        if (current == null || !current.equals(step)) searched = ChainHead.EMPTY;
        step = current;
        try {
            if (current != null
                    && state.readiness().isReady()
                    && state.log().hasRoom()
                    && state.indexed().current() instanceof IndexView view
                    && current.countsIfIdle() instanceof DeclinedRows.Counts counts
                    && FollowUpTotals.in(view).declined() > counts.listed()) search(current, counts, view);
        } catch (RuntimeException failure) {
            workers.failures().explain(failure);
        }
        return REST_NANOS;
    }

    /** The index has the rows of every batch that it reads, and no stretch is offered twice. So none is listed twice. */
    private void search(DeclinedStep current, DeclinedRows.Counts counts, IndexView view) {
        ChainHead from = searched.isBefore(counts.searchedThrough()) ? counts.searchedThrough() : searched;
        ChainHead through = from;
        List<FollowUpEnded> found = new ArrayList<>();
        var batches = new AppliedBatches(state.applied(), from);
        long endNanos = workers.env().nanoTime() + REST_NANOS;
        while (through.isBefore(view.end().chain())
                && found.size() < FOUND_AT_ONCE
                && workers.env().nanoTime() - endNanos < 0) {
            try (var _ = LargeEntryLock.forEntryOf(Long.MAX_VALUE)) {
                if (!(batches.next() instanceof Batch batch)) break;
                batch.forEachControlRecord(record -> {
                    if (record instanceof FollowUpEnded ended
                            && ended.outcome() == FollowUpEnded.Outcome.DECLINED
                            && DeclinedRows.at(ended.turn().position(), view).isEmpty()) found.add(ended);
                });
                through = batch.head();
            }
        }
        searched = through;
        boolean isNoteDue =
                through.isBefore(view.end().chain()) && workers.env().nanoTime() - notedNanos > BETWEEN_NOTES_NANOS;
        if (found.isEmpty() && !isNoteDue) return;
        notedNanos = workers.env().nanoTime();
        current.offer(new DeclinedStep.Found(found, through));
        wakeCommitLoop.run();
    }

    @Override
    public void close() {
        loop.close();
        if (step != null) step.log.flush();
    }
}
