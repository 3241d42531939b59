package io.kestrel.node.commit;

import io.kestrel.index.api.IndexView;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Runner;
import io.kestrel.node.work.Workers;
import io.kestrel.protocol.CallOrder;
import io.kestrel.sequencer.turns.Attempt;
import io.kestrel.sequencer.turns.ConflictRates;
import io.kestrel.sequencer.turns.Contest;
import io.kestrel.sequencer.turns.HotContests;
import io.kestrel.sequencer.turns.Loss;
import io.kestrel.sequencer.turns.Sender;
import io.kestrel.sequencer.turns.Turns;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Turns} on a thread of its own. It only delays appends that have not been judged, and answers that are final
 * already, so nothing in this class can make an answer wrong. Whenever it is in doubt it delays nothing.
 */
final class TurnKeeper implements AutoCloseable {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Time to read the missed events before the deadline. */
    private static final long MOST_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MOST_AT_ONCE = 1024;
    private static final int MOST_AWAITED = 4096;
    private static final int HOTTEST_SHOWN = 20;

    private final NodeEnvironment env;
    private final IndexedLog indexed;
    private final AppliedLog applied;
    private final FairPool pool;
    private final Failures failures;
    private final Queue<Runnable> inbox = new MpscUnboundedArrayQueue<>(1024);
    private final Turns<ConflictedAppend> turns;
    private final ConflictRates rates;

    private final Runner loop;
    private final Map<PendingAppend, Attempt> attempts = new HashMap<>();
    private final Map<Long, Attempt> deferredByNumber = new HashMap<>();

    /** The latest predecessors that were not deferred when they were named. One may arrive after its successor. */
    private final SequencedSet<Long> awaited = new LinkedHashSet<>();

    private long tickedNanos;

    /** The end of the latest append that won a turn. */
    private long lastWin;

    private volatile HotContests hot = HotContests.NONE;

    TurnKeeper(int mostHeld, LocalState state, Workers workers) {
        this.env = workers.env();
        this.rates = new ConflictRates(env.nanoTime());
        this.tickedNanos = env.nanoTime();
        this.indexed = state.indexed();
        this.applied = state.applied();
        this.pool = workers.reads();
        this.failures = workers.failures();

        this.turns = new Turns<>(mostHeld, this::release);
        this.loop = env.newLoop("turns", this::step, workers.onFatal());
        loop.start();
    }

    /** On the leader, before the append is judged. If it is held, {@code next} gets it in its turn, on another thread. */
    boolean holds(PendingAppend pending, Consumer<PendingAppend> next) {
        HotContests now = hot;
        if (now.waiting().isEmpty()) return false;
        Contest contest = now.enteredBy(pending.group);
        CallOrder order = pending.caller.order();
        if (order != null && order.predecessorCount() > 0) post(() -> hurryPredecessors(order));
        if (contest == null) return false;
        if (!pending.leaveBundle()) return true;
        Attempt attempt = new Attempt(contest, Sender.of(pending.caller.client(), pending.group, 0), () -> {
            if (order != null) deferredByNumber.remove(order.number());
            pending.answer.thenAccept(answers -> post(() -> onAnswered(pending, answers.getFirst())));
            if (!pending.isAnswered()) next.accept(pending);
        });
        post(() -> {
            attempts.put(pending, attempt);
            if (order != null) deferredByNumber.put(order.number(), attempt);
            turns.onAttempt(attempt, env.nanoTime());
            if (order != null && awaited.remove(order.number())) turns.onAwaited(attempt, env.nanoTime());
        });
        return true;
    }

    private void hurryPredecessors(CallOrder successor) {
        for (int i = 0; i < successor.predecessorCount(); i++) {
            if (deferredByNumber.get(successor.predecessor(i)) instanceof Attempt attempt)
                turns.onAwaited(attempt, env.nanoTime());
            else if (awaited.add(successor.predecessor(i)) && awaited.size() > MOST_AWAITED) awaited.removeFirst();
        }
    }

    void answer(PendingAppend pending, List<AppendResult> answers) {
        ConflictedAppend conflicted = ConflictedAppend.among(pending, answers);
        if (conflicted == null) {
            pending.complete(answers);
            return;
        }
        pending.settle(answers);
        if (pending.leaveBundle())
            whenIndexed(conflicted.broken().position().value(), pending, () -> queue(conflicted, env.nanoTime()));
    }

    /** The most contested tags, for operators. */
    List<Map<String, Object>> hottest() {
        Map<Contest, Integer> waiting = hot.waiting();
        Map<Contest, Double> perSecond;
        synchronized (rates) {
            perSecond = rates.perSecond(env.nanoTime());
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

    private void whenIndexed(long position, PendingAppend pending, Runnable task) {
        indexed.reach(position, pending.giveUpNanos()).whenComplete((_, _) -> post(task));
    }

    private void post(Runnable task) {
        inbox.add(task);
        loop.signal();
    }

    private long step() {
        int taken = 0;
        for (; taken < MOST_AT_ONCE && inbox.poll() instanceof Runnable task; taken++) task.run();
        long nowNanos = env.nanoTime();
        if (turns.hot().size() != hot.waiting().size()
                || (!hot.waiting().isEmpty() && nowNanos - tickedNanos >= TICK_NANOS)) tick(nowNanos);
        if (taken == MOST_AT_ONCE) return Loop.AGAIN;
        return hot.waiting().isEmpty() ? Loop.UNTIL_SIGNALLED : TICK_NANOS;
    }

    private void onAnswered(PendingAppend pending, AppendResult answer) {
        Attempt attempt = attempts.remove(pending);
        if (attempt == null) return;
        boolean won = answer instanceof Committed committed && !committed.duplicate();
        if (answer instanceof Committed committed)
            lastWin = Math.max(lastWin, committed.last().value());
        turns.onJudged(attempt, won, env.nanoTime());
    }

    private void queue(ConflictedAppend conflicted, long nowNanos) {
        Loss loss = recentLoss(conflicted);
        if (loss != null) {
            synchronized (rates) {
                rates.record(loss.contest(), nowNanos);
            }
        }
        if (loss == null || !conflicted.takesTurns()) {
            send(conflicted);
            return;
        }
        PendingAppend pending = conflicted.pending();
        long marginNanos = Math.min(MOST_MARGIN_NANOS, (pending.giveUpNanos() - nowNanos) / 8);
        turns.onLoss(loss, attempts.remove(pending), pending.giveUpNanos() - marginNanos, conflicted, nowNanos);
    }

    /** Null for a loss to an old event, which no crowd is racing for, and for one too costly to look into here. */
    private @Nullable Loss recentLoss(ConflictedAppend conflicted) {
        IndexView view = indexed.current();
        long position = conflicted.broken().position().value();
        if (view == null
                || position <= view.memoryStart()
                || position > view.head()
                || conflicted.pending().isAnswered()) return null;
        try {
            return conflicted.loss(view, env);
        } catch (RuntimeException failure) {
            failures.explain(failure);
            return null;
        }
    }

    private void tick(long nowNanos) {
        tickedNanos = nowNanos;
        turns.tick(nowNanos);
        hot = new HotContests(turns.queues());
    }

    /** The answer must show the latest win, or the turn that it gives would be lost to that. */
    private void release(ConflictedAppend held) {
        whenIndexed(
                lastWin,
                held.pending(),
                () -> send(recentLoss(held) instanceof Loss loss ? held.brokenAt(loss.lostTo()) : held));
    }

    private void send(ConflictedAppend conflicted) {
        PendingAppend pending = conflicted.pending();
        if (!conflicted.wantsMissed() || pending.isAnswered()) {
            pending.complete(conflicted.answers());
            return;
        }
        pool.submit(pending.caller, () -> conflicted.answersWithMissed(indexed.view(), applied))
                .whenComplete((answers, failure) -> pending.complete(failure == null ? answers : conflicted.answers()));
    }

    @Override
    public void close() {
        loop.close();
    }
}
