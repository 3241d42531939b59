package io.kestrel.node.commit;

import io.kestrel.index.api.IndexView;
import io.kestrel.model.AppendResult;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.turns.ConflictRates;
import io.kestrel.sequencer.turns.Contest;
import io.kestrel.sequencer.turns.Loss;
import io.kestrel.sequencer.turns.Turns;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Turns} on a thread of its own, against the index. The answers that pass through here are final already,
 * so nothing in this class can make one wrong, and whenever it is in doubt it answers at once.
 */
final class TurnKeeper implements AutoCloseable {
    private static final long TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(250);
    private static final long REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Time to read the missed events before the deadline. */
    private static final long MOST_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MOST_AT_ONCE = 1024;
    private static final int HOTTEST_SHOWN = 20;

    private final IndexedLog indexed;
    private final AppliedLog applied;
    private final FairPool pool;
    private final Failures failures;
    private final Queue<Beaten> inbox = new MpscUnboundedArrayQueue<>(1024);
    private final Turns<Beaten> turns;
    private final ConflictRates rates = new ConflictRates(System.nanoTime());
    private final Consumer<Set<Integer>> announceQueued;
    private final Loop loop;
    private long reportedNanos = System.nanoTime();
    private volatile Map<Contest, Integer> queues = Map.of();

    TurnKeeper(int mostHeld, LocalState state, Workers workers, Consumer<Set<Integer>> announceQueued) {
        this.indexed = state.indexed();
        this.applied = state.applied();
        this.pool = workers.reads();
        this.failures = workers.failures();
        this.announceQueued = announceQueued;
        this.turns = new Turns<>(mostHeld, this::release);
        this.loop = new Loop("turns", this::turn, workers.onFatal());
        loop.start();
    }

    void answer(PendingAppend pending, List<AppendResult> answers) {
        Beaten beaten = Beaten.among(pending, answers);
        if (beaten == null) {
            pending.complete(answers);
            return;
        }
        pending.settle(answers);
        indexed.reach(beaten.broken().position().value(), pending.giveUpNanos()).whenComplete((_, _) -> {
            inbox.add(beaten);
            loop.signal();
        });
    }

    static int idOf(Contest contest) {
        return contest.name().hashCode();
    }

    /** The most contested tags, for operators. */
    List<Map<String, Object>> hottest() {
        Map<Contest, Integer> waiting = queues;
        Map<Contest, Double> perSecond;
        synchronized (rates) {
            perSecond = rates.perSecond(System.nanoTime());
        }
        waiting.keySet().forEach(contest -> perSecond.putIfAbsent(contest, 0.0));
        Comparator<Contest> byHeat = Comparator.<Contest>comparingInt(contest -> waiting.getOrDefault(contest, 0))
                .thenComparingDouble(contest -> perSecond.getOrDefault(contest, 0.0));
        return perSecond.keySet().stream()
                .sorted(byHeat.reversed())
                .limit(HOTTEST_SHOWN)
                .map(contest -> Map.<String, Object>of(
                        "tag",
                        contest.name(),
                        "conflictsPerSecond",
                        Math.round(10 * perSecond.getOrDefault(contest, 0.0)) / 10.0,
                        "waiting",
                        waiting.getOrDefault(contest, 0)))
                .toList();
    }

    private long turn() {
        long nowNanos = System.nanoTime();
        int taken = 0;
        while (taken < MOST_AT_ONCE && inbox.poll() instanceof Beaten beaten) {
            queue(beaten, nowNanos);
            taken++;
        }
        if (turns.isBusy()) tick(nowNanos);
        if (taken == MOST_AT_ONCE) return Loop.AGAIN;
        return turns.isBusy() ? TICK_NANOS : Loop.UNTIL_SIGNALLED;
    }

    private void queue(Beaten beaten, long nowNanos) {
        Loss loss = recentLoss(beaten);
        if (loss != null) {
            synchronized (rates) {
                rates.record(loss.contest(), nowNanos);
            }
        }
        if (loss == null || !beaten.takesTurns()) {
            release(beaten);
            return;
        }
        PendingAppend pending = beaten.pending();
        long marginNanos = Math.min(MOST_MARGIN_NANOS, (pending.giveUpNanos() - nowNanos) / 8);
        turns.onLoss(loss, pending.caller.client(), pending.giveUpNanos() - marginNanos, beaten, nowNanos);
    }

    /** Null for a loss to an old event, which no crowd is racing for, and for one too costly to look into here. */
    private @Nullable Loss recentLoss(Beaten beaten) {
        IndexView view = indexed.current();
        long position = beaten.broken().position().value();
        if (view == null
                || position <= view.memoryStart()
                || position > view.head()
                || beaten.pending().isAnswered()) return null;
        try {
            return beaten.loss(view);
        } catch (RuntimeException failure) {
            failures.explain(failure);
            return null;
        }
    }

    private void tick(long nowNanos) {
        try {
            turns.tick(new IndexHistory(indexed.view()), nowNanos);
        } catch (RuntimeException failure) {
            failures.explain(failure);
            turns.releaseAll(nowNanos);
        }
        if (turns.isBusy() && nowNanos - reportedNanos < REPORT_NANOS) return;
        reportedNanos = nowNanos;
        queues = turns.queues();
        announceQueued.accept(queues.keySet().stream().map(TurnKeeper::idOf).collect(Collectors.toUnmodifiableSet()));
    }

    private void release(Beaten held) {
        Beaten beaten =
                held.takesTurns() && recentLoss(held) instanceof Loss loss ? held.brokenAt(loss.lostTo()) : held;
        PendingAppend pending = beaten.pending();
        if (!beaten.wantsMissed() || pending.isAnswered()) {
            pending.complete(beaten.answers());
            return;
        }
        pool.submit(pending.caller, () -> beaten.answersWithMissed(indexed.view(), applied))
                .whenComplete((answers, failure) -> pending.complete(failure == null ? answers : beaten.answers()));
    }

    @Override
    public void close() {
        loop.close();
    }
}
