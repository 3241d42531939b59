package io.kestrel.node.commit;

import io.kestrel.log.batch.BatchWriter;
import io.kestrel.model.AppendResult.Reason;
import io.kestrel.model.AppendResult.UnusablePool;
import io.kestrel.model.RuleChange;
import io.kestrel.node.pool.PoolHeaders;
import io.kestrel.node.pool.PoolLoader;
import io.kestrel.node.pool.PoolRows;
import io.kestrel.node.pool.PoolWrite;
import io.kestrel.node.pool.PoolsInUse;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.Sequencer;
import io.kestrel.sequencer.flat.FlatPick;
import io.kestrel.sequencer.pick.Choice;
import io.kestrel.sequencer.pick.Chooser;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The share of pools and picks in the serial step. It judges nothing.
 *
 * <p>A pick arrives like any append, with findings on its key and its condition. If it can have no tags, the sequencer declines it
 * there and then. Otherwise it gets a {@link PickAttempt}, which comes back as an ordinary append with findings of its own.
 */
final class PickStep {
    private final PoolLoader loader;
    private final Workers workers;
    private final Consumer<PendingAppend> front;
    private final Runnable signal;

    /** From other threads. */
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    private final PickLines lines = new PickLines();
    private @Nullable OfEpoch current;
    private PoolRows.@Nullable Header replaced;

    /** Whether something has happened that a pick may be waiting for. */
    private boolean hasNews;

    private record OfEpoch(Epoch epoch, Chooser chooser, PoolsInUse pools, PoolHeaders headers, PickCopies copies) {}

    /** @param signal asks for a round */
    PickStep(PoolLoader loader, Workers workers, Consumer<PendingAppend> front, Runnable signal) {
        this.loader = loader;
        this.workers = workers;
        this.front = front;
        this.signal = signal;
    }

    /** All that it knows holds for one epoch. Returns whether that needs a round although no append has come. */
    boolean hasWorkIn(@Nullable Epoch epoch) {
        if (current == null) return false;
        if (!current.epoch.equals(epoch)) {
            close();
            return false;
        }
        return !tasks.isEmpty() || current.pools.hasWork() || lines.haveOneToServe() || (hasNews && !lines.isEmpty());
    }

    void beginRound() {
        if (current == null) return;
        current.chooser.beginRound();
        for (; tasks.poll() instanceof Runnable task; hasNews = true) task.run();
        if (hasNews) lines.wakeAll();
        hasNews = false;
    }

    /** After the round's batch has been proposed. */
    void endRound() {
        if (current != null)
            current.pools.endRound(current.epoch.tip, workers.env().nanoTime());
    }

    boolean haveOneToServe() {
        return lines.haveOneToServe();
    }

    /** A pick that has waited, and may try again. */
    @Nullable
    PendingAppend nextToServe() {
        return lines.next();
    }

    /** Whether the sequencer is to judge it now. If not, it has been seen to. It has a pick, or is an attempt at one. */
    boolean letsThrough(PendingAppend pending, Findings findings, Epoch epoch, Sequencer sequencer) {
        OfEpoch state = stateOf(epoch, sequencer);
        if (pending.attempt instanceof PickAttempt attempt) return stillFits(pending, attempt, state);
        if (sequencer.needsNoChoice(findings)) return true;
        if (!(chooseOrDecline(pending, state) instanceof Reason reason)) return false;
        sequencer.declinePickFor(reason);
        return true;
    }

    private boolean stillFits(PendingAppend append, PickAttempt attempt, OfEpoch state) {
        // Nothing is chosen between this and its verdict.
        release(attempt, state);
        if (state.chooser.stillFits(attempt.request.group, attempt.choice)) return true;
        attempt.lose(append);
        lines.serveNext(attempt.request);
        return false;
    }

    private void release(PickAttempt attempt, OfEpoch state) {
        if (attempt.choice.isReleased()) return;
        attempt.choice.release();
        state.copies.onReleased(attempt.key, lines::serveNext);
        hasNews = true;
    }

    /** Null unless it is to be declined. */
    private @Nullable Reason chooseOrDecline(PendingAppend request, OfEpoch state) {
        FlatPick pick = Objects.requireNonNull(request.group.pick());
        String key = request.key();
        if (state.copies.isUnderWay(key)) {
            waitIn(state.copies::add, request);
            return null;
        }
        if (lines.haveEarlierThan(request)) {
            waitInLine(request);
            return null;
        }
        switch (state.pools.find(
                pick.pools(), request.caller.token(), workers.env().nanoTime())) {
            case PoolsInUse.Loading _ -> waitInLine(request);
            case PoolsInUse.Failed failed -> request.giveUp(failed.why());
            case PoolsInUse.Missing missing -> {
                return new UnusablePool(missing.name(), UnusablePool.Problem.UNKNOWN_POOL);
            }
            case PoolsInUse.Ready ready -> {
                return actOn(state.chooser.choose(request.group, ready.pools()), request, key, state);
            }
        }
        return null;
    }

    private @Nullable Reason actOn(Chooser.Outcome outcome, PendingAppend request, String key, OfEpoch state) {
        switch (outcome) {
            case Chooser.Declined declined -> {
                return declined.reason();
            }
            case Chooser.Later later -> {
                hasNews |= later == Chooser.Later.NEXT_ROUND;
                waitInLine(request);
            }
            case Choice choice -> {
                request.stepAside();
                state.copies.onChosen(key);
                var attempt = new PickAttempt(request, key, choice);
                attempt.start(workers, front, () -> {
                    if (!choice.isReleased()) post(() -> release(attempt, state));
                });
            }
        }
        return null;
    }

    private void waitInLine(PendingAppend request) {
        waitIn(lines::add, request);
    }

    private static void waitIn(Consumer<PendingAppend> place, PendingAppend request) {
        request.stepAside();
        if (request.leaveBundle()) place.accept(request);
    }

    /** For a change that is about to be judged. Returns false if the index cannot say what it would replace. */
    boolean prepareFor(PoolWrite change, Epoch epoch, Sequencer sequencer, IndexedLog indexed) {
        try {
            replaced = stateOf(epoch, sequencer).headers.of(change.name(), indexed.view());
            return true;
        } catch (RuntimeException failure) {
            workers.failures().explain(failure);
            return false;
        }
    }

    /** For that change, which has just closed its key. */
    void write(PoolWrite change, Sequencer sequencer, BatchWriter draft) {
        OfEpoch state = Objects.requireNonNull(current);
        PoolRows.write(change, replaced, draft::add);
        state.headers.onChanged(change, sequencer.closedKeys());
        state.pools.onPoolChanged(change.name());
        hasNews = true;
    }

    void onRuleChanged(RuleChange change) {
        if (current == null) return;
        current.pools.onRuleChanged(change);
        hasNews = true;
    }

    private OfEpoch stateOf(Epoch epoch, Sequencer sequencer) {
        if (current == null) {
            var chooser = new Chooser();
            sequencer.showEventsTo(chooser);
            current = new OfEpoch(
                    epoch,
                    chooser,
                    new PoolsInUse(loader, chooser, epoch::hasEnded, this::post),
                    new PoolHeaders(),
                    new PickCopies());
        }
        return current;
    }

    private void post(Runnable task) {
        tasks.add(task);
        signal.run();
    }

    /** Once its epoch has ended, or the commit loop has. */
    void close() {
        if (current != null) {
            current.pools.close();
            current.copies.refuseAll(Unavailable.leaderChanged());
        }
        current = null;
        tasks.clear();
        lines.refuseAll(Unavailable.leaderChanged());
    }
}
