package io.kestrel.node.commit;

import io.kestrel.index.api.IndexView;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Clause;
import io.kestrel.model.Position;
import io.kestrel.model.RuleSet;
import io.kestrel.node.api.Caller;
import io.kestrel.node.poll.CrossCheck;
import io.kestrel.node.read.FreshHead;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.AppendStages.Stage;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.CheckProgress;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.History;
import io.kestrel.sequencer.Waitlist;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, resolves the appends that no bundle could carry, each alone in the fair pool, and has the other voters polled about
 * its findings. They are large or costly, have a key that is used up, have findings that went stale, or two indexes differ on them.
 */
final class Resolver {
    private static final long SHORTEST_NAP_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long LONGEST_NAP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final NodeEnvironment env;
    private final IndexedLog indexed;
    private final AppliedLog applied;
    private final ReadIndex readIndex;
    private final FairPool pool;

    private final Failures failures;
    private final CommitLoop commitLoop;
    private final UnfinishedChecks unfinished;

    private final CrossCheck crossCheck;
    private final ResentChecks resent;

    private static final CompletableFuture<Boolean> NO_POLL = CompletableFuture.completedFuture(false);

    private final LongAdder alone = new LongAdder();
    private final LongAdder sentBack = new LongAdder();

    /**
     * @param dissenter a voter whose index is known to differ from this node's on the append
     * @param hasBegun whether the pool has worked on it before
     * @param headIsConfirmed whether a majority has confirmed this leader since the append came
     */
    private record Job(PendingAppend pending, @Nullable String dissenter, boolean hasBegun, boolean headIsConfirmed) {
        Job again(boolean isConfirmedNow) {
            return new Job(pending, dissenter, true, isConfirmedNow);
        }
    }

    Resolver(
            LocalState state,
            ReadIndex readIndex,
            Workers workers,
            CommitLoop commitLoop,
            UnfinishedChecks unfinished,
            CrossCheck crossCheck) {
        this.env = workers.env();
        this.indexed = state.indexed();
        this.applied = state.applied();
        this.unfinished = unfinished;

        this.resent = new ResentChecks(env);
        this.crossCheck = crossCheck;
        this.readIndex = readIndex;
        this.pool = workers.resolves();

        this.failures = workers.failures();
        this.commitLoop = commitLoop;
    }

    Map<String, Object> details() {
        return Map.of("resolvedAlone", alone.sum(), "sentBack", sentBack.sum());
    }

    /** @param dissenter a voter whose index is known to differ from this node's on it */
    void resolve(PendingAppend pending, @Nullable String dissenter) {
        alone.increment();
        resolveInPool(new Job(pending, dissenter, false, false));
    }

    /** For findings that do not reach the sequencer's window, or were made under other rules. */
    void resolveAgain(PendingAppend pending) {
        sentBack.increment();
        if (pending.state() instanceof AppendState.Agreed agreed
                && commitLoop.epochs().current() instanceof Epoch epoch)
            epoch.waitlist.reservation.onSentBack(agreed.findings());
        // One that comes from a bundle is new to the pool. If it could not be shed there, a backlog would stand until
        // its deadlines.
        boolean isNew = pending.state() instanceof AppendState.Agreed bundled && bundled.waitlist() == null;
        resolveInPool(new Job(pending, null, !isNew, false));
    }

    /** Returns the poll, if it has begun one. */
    private CompletableFuture<Boolean> passOn(Job job, Caller checker, Findings findings) {
        PendingAppend pending = job.pending;
        long furthestAfter = findings.furthestAfter();
        if (findings.isRepeat() || furthestAfter <= findings.asOf()) {
            if (!pending.isSmall()) findings.prepare();
            return poll(job, checker, findings);
        }

        if (furthestAfter <= applied.head().position()) {
            resolveAfter(reach(furthestAfter, pending), job.again(job.headIsConfirmed));
        } else if (!job.headIsConfirmed) {
            // The position may be real and this leader deposed, so only a confirmed head may call it invalid.
            resolveAfter(readIndex.get(pending.caller).thenCompose(head -> reach(head, pending)), job.again(true));
        } else {
            pending.completeAll(beyondHead(pending.group, findings.asOf()));
        }
        return NO_POLL;
    }

    /** Also for an append that has been refused meanwhile, so that the other voter's count is there for its resend. */
    private CompletableFuture<Boolean> poll(Job job, Caller checker, Findings findings) {
        PendingAppend pending = job.pending;
        if (!(commitLoop.epochs().current() instanceof Epoch epoch)) {
            commitLoop.offerAlone(pending);
            return NO_POLL;
        }

        pending.timeAs(Stage.SECOND_INDEX);
        var polled = crossCheck.poll(findings, epoch.waitlist, checker, job.dissenter);
        if (!pending.moveTo(new AppendState.Polled(findings, epoch.waitlist))) {
            epoch.waitlist.remove(findings);
            return polled;
        }
        var _ = polled.whenComplete((mayBeJudged, failure) -> {
            if (failure != null) giveUp(pending, failure);
            else if (mayBeJudged) offer(pending, findings, epoch.waitlist);
            else if (!epoch.hasEnded()) resolveInPool(job.again(false));
            else if (pending.moveTo(new AppendState.Unresolved())) commitLoop.offerAlone(pending);
        });
        return polled;
    }

    private void offer(PendingAppend pending, Findings findings, Waitlist waitlist) {
        if (waitlist.reservation.isHeld()) {
            var _ = pending.answer.thenAccept(answers -> {
                if (isSettled(answers.getFirst())) waitlist.reservation.onJudged(pending.group);
            });
        }
        if (commitLoop.epochs().keepOut(pending.group)) pending.giveUp(Unavailable.overloaded());
        else if (pending.moveTo(new AppendState.Agreed(findings, waitlist))) commitLoop.offerAlone(pending);
    }

    private CompletableFuture<IndexView> reach(long position, PendingAppend pending) {
        return indexed.reach(position, pending.caller.deadlineNanos());
    }

    /** With the keys that were closed after its last position, since the key is judged before the condition. */
    private CompletableFuture<IndexView> reach(FreshHead head, PendingAppend pending) {
        return indexed.reach(head.position(), head.timestampMillis(), pending.caller.deadlineNanos());
    }

    private void resolveAfter(CompletableFuture<?> ready, Job job) {
        var _ = ready.whenComplete((_, failure) -> {
            if (failure == null) resolveInPool(job);
            else giveUp(job.pending, failure);
        });
    }

    private void resolveInPool(Job job) {
        PendingAppend pending = job.pending;
        if (!pending.leaveBundle() || !pending.moveTo(new AppendState.Unresolved())) return;
        pending.timeAs(Stage.RESOLVE);
        if (needsMoreTime(pending)) {
            resent.run(pending, checker -> submit(job, checker).thenCompose(Function.identity()));
        } else {
            var _ = submit(job, pending.caller);
        }
    }

    private boolean needsMoreTime(PendingAppend pending) {
        return resent.isHurried(pending.caller) && unfinished.get(pending.key(), indexed.generation()) != null;
    }

    /** @param checker its caller, or one who waits longer */
    private CompletableFuture<CompletableFuture<Boolean>> submit(Job job, Caller checker) {
        // Not whenComplete, which would wrap each refusal in an exception with a stack trace.
        return pool.submit(checker, () -> count(job, checker), job.hasBegun).exceptionally(failure -> {
            giveUp(job.pending, failure);
            return NO_POLL;
        });
    }

    private CompletableFuture<Boolean> count(Job job, Caller checker) {
        awaitRoom(job.pending);
        return job.pending.isAnswered() ? NO_POLL : passOn(job, checker, advanceAcrossResends(job.pending));
    }

    /** A check that takes longer than its caller waits would never end if each resend began it again. */
    private Findings advanceAcrossResends(PendingAppend pending) {
        int generation = indexed.generation();
        // Before the view is taken, which then reaches as far as anything that was counted.
        CheckProgress earlier = unfinished.get(pending.key(), generation);
        IndexView view = indexed.view();
        if (indexed.generation() != generation) throw Unavailable.notReady();
        RuleSet rules = commitLoop.rules(view);
        History history = new IndexHistory(view);
        Findings findings = pending.findingsAlone();
        if (earlier != null) {
            findings.continueFrom(earlier, rules);
            pending.answer.thenAccept(answers -> forgetIfSettled(pending, answers.getFirst()));
        }
        long beganNanos = env.nanoTime();
        boolean inTime = false;
        pending.moveTo(new AppendState.Counting());
        try {
            findings.advance(history, rules);
            inTime = !pending.isAnswered();
            return findings;
        } finally {
            pending.moveTo(new AppendState.Unresolved());
            if (!inTime || earlier != null)
                unfinished.save(pending.key(), pending.caller.token(), generation, findings.progress());
            else if (env.nanoTime() - beganNanos > UnfinishedChecks.LEAST_KEPT_NANOS && crossCheck.areNeeded())
                saveIfRefused(pending, generation, findings.progress());
        }
    }

    /** The time may yet run out while another voter counts the same. */
    private void saveIfRefused(PendingAppend pending, int generation, CheckProgress progress) {
        pending.answer.thenAccept(answers -> {
            if (answers.getFirst() instanceof Refused)
                unfinished.save(pending.key(), pending.caller.token(), generation, progress);
        });
    }

    private void forgetIfSettled(PendingAppend pending, AppendResult answer) {
        if (isSettled(answer)) unfinished.forget(pending.key());
    }

    private static boolean isSettled(AppendResult answer) {
        return !(answer instanceof Refused || answer instanceof Unknown);
    }

    /** So under overload the queue forms in the pool, which serves clients in rotation. */
    private void awaitRoom(PendingAppend pending) {
        for (long napNanos = SHORTEST_NAP_NANOS;
                commitLoop.isFullForLoners() && !pending.isAnswered();
                napNanos = Math.min(2 * napNanos, LONGEST_NAP_NANOS)) env.pause(napNanos);
    }

    private void giveUp(PendingAppend pending, Throwable failure) {
        pending.giveUp(failures.explain(failure));
    }

    private static Invalid beyondHead(FlatGroup group, long head) {
        for (int member = 0; ; member++) {
            List<Clause> clauses = Decoded.clauses(group, member);
            for (int clause = 0; clause < clauses.size(); clause++) {
                Position after = clauses.get(clause).after();
                if (after.value() <= head) continue;
                String field =
                        (group.members() > 1 ? "members[" + member + "]." : "") + "condition[" + clause + "].after";
                return new Invalid(
                        Invalid.Kind.BEYOND_HEAD,
                        field,
                        "is %s, but the log ends at %d. Use the head that your read returned.".formatted(after, head));
            }
        }
    }
}
