package io.kestrel.node.followup;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.delay.DelayHost;
import io.kestrel.node.delay.ElapsedTime;
import io.kestrel.node.delay.ElapsedWatch;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.Runner;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, it drives the {@link FollowUpResolver} of each epoch, and has the clock of delays logged. On every node, it shows that
 * clock's readings to the {@link ElapsedWatch}, and keeps the figures for the status.
 */
public final class FollowUpTimer implements AutoCloseable {
    /** So a follow-up with a shorter delay than those before it is this late at most. */
    private static final long LONGEST_REST_MILLIS = 50;

    private static final long BETWEEN_REPORTS_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Each cold tag costs a read of the disk. Threads start only when there is work. */
    private static final int RESOLVING_THREADS = 4;

    private final FollowUpTools tools;
    private final LargerLeaderSearch largerLeader;
    private final LocalState state;
    private final Supplier<@Nullable FollowUpStep> leading;
    private final DelayHost delays;
    private final Runnable wakeCommitLoop;
    private final Failures failures;
    private final ExecutorService pool;

    private final Runner loop;

    private volatile @Nullable FollowUpResolver resolver;
    private ChainHead watchedAt = ChainHead.EMPTY;
    private ChainHead reportedAt = ChainHead.EMPTY;
    private long reportedNanos;
    private volatile FollowUpReport report = FollowUpReport.NONE;

    /** @param leading gives the step of the current epoch, if this node has one */
    public FollowUpTimer(
            FollowUpTools tools,
            LargerLeaderSearch largerLeader,
            Supplier<@Nullable FollowUpStep> leading,
            DelayHost delays,
            Runnable wakeCommitLoop) {
        this.tools = tools;
        this.largerLeader = largerLeader;
        this.state = tools.state();
        this.leading = leading;
        this.delays = delays;
        this.wakeCommitLoop = wakeCommitLoop;
        this.failures = tools.workers().failures();
        this.pool = tools.env().newExecutor("follow-ups", RESOLVING_THREADS);
        this.reportedNanos = tools.env().nanoTime() - BETWEEN_REPORTS_NANOS;
        this.loop = tools.env()
                .newLoop("follow-up-timer", this::turn, tools.workers().onFatal());
        loop.start();
    }

    public void wake() {
        loop.wake();
    }

    /** A moment old. It never waits for the disk. */
    public Map<String, Object> details() {
        return report.details(delays);
    }

    public List<String> warnings() {
        return resolver instanceof FollowUpResolver current ? current.warnings() : List.of();
    }

    private long turn() {
        long restMillis = LONGEST_REST_MILLIS;
        try {
            if (state.indexed().current() instanceof IndexView view) {
                watch(view);
                restMillis = Math.min(restMillis, lead(view));
                report(view);
            }
        } catch (RuntimeException failure) {
            failures.explain(failure);
        }
        return TimeUnit.MILLISECONDS.toNanos(restMillis);
    }

    private void watch(IndexView view) {
        if (view.end().chain().equals(watchedAt)) return;
        if (ElapsedTime.in(view) instanceof ElapsedTime reading) delays.watch().see(reading);
        watchedAt = view.end().chain();
    }

    private long lead(IndexView view) {
        FollowUpStep step = leading.get();
        if (resolver != null && !resolver.step.equals(step)) {
            resolver.abandon();
            resolver = null;
        }
        if (step == null || !step.load(view)) return LONGEST_REST_MILLIS;
        long logMillis = step.clock.reachedInIndex(view.end().chain());
        if (!step.clock.canJudge()
                || !state.readiness().isReady()
                || !state.log().hasRoom()) return LONGEST_REST_MILLIS;

        step.clock.logIfDue(step.mayHavePending());
        if (step.clock.wantsToLog()) wakeCommitLoop.run();

        if (step.totals().scheduled() == 0) return LONGEST_REST_MILLIS;
        if (resolver == null) resolver = new FollowUpResolver(step, tools, pool);
        long restMillis = resolver.offerNextPage(view, logMillis);
        if (step.hasWork(view.end().chain())) wakeCommitLoop.run();
        if (resolver.hasOneTooLarge()) largerLeader.handOverIfDue();
        return restMillis;
    }

    private void report(IndexView view) {
        if (view.end().chain().equals(reportedAt) || tools.env().nanoTime() - reportedNanos < BETWEEN_REPORTS_NANOS)
            return;
        reportedNanos = tools.env().nanoTime();
        report = FollowUpReport.of(view);
        reportedAt = view.end().chain();
    }

    /** Work under way ends when the index is closed. */
    @Override
    public void close() {
        loop.close();
        pool.shutdown();
    }
}
