package io.kestrel.node.commit;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Clause;
import io.kestrel.model.Position;
import io.kestrel.model.RuleSet;
import io.kestrel.node.api.Caller;
import io.kestrel.node.confirm.CrossCheck;
import io.kestrel.node.read.FreshHead;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.AppendStages.Stage;
import io.kestrel.node.work.ColdLookUps;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.CheckProgress;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.History;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Asks the leader's index about an append's keys, clauses and balances, and has the findings confirmed: by those that a front has
 * sent, or else by asking another voter. Only this step may read the disk.
 */
final class Resolver {
    private static final long SHORTEST_NAP_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long LONGEST_NAP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final NodeEnvironment env;
    private final IndexedLog indexed;
    private final AppliedLog applied;
    private final ReadIndex readIndex;
    private final FairPool pool;
    private final ColdLookUps coldLookUps;
    private final Failures failures;
    private final CommitLoop commitLoop;
    private final UnfinishedChecks unfinished;
    private final FrontChecks fronts;
    private final CrossCheck crossCheck;
    private final ResentChecks resent;

    Resolver(
            LocalState state,
            ReadIndex readIndex,
            Workers workers,
            CommitLoop commitLoop,
            UnfinishedChecks unfinished,
            FrontChecks fronts,
            CrossCheck crossCheck) {
        this.env = workers.env();
        this.indexed = state.indexed();
        this.applied = state.applied();
        this.unfinished = unfinished;
        this.fronts = fronts;
        this.resent = new ResentChecks(env);
        this.crossCheck = crossCheck;
        this.readIndex = readIndex;
        this.pool = workers.resolves();
        this.coldLookUps = workers.coldLookUps();
        this.failures = workers.failures();
        this.commitLoop = commitLoop;
    }

    /** Most appends need only memory, and are done on the spot. It blocks only in the turn that a forwarded append has. */
    void resolve(PendingAppend pending) {
        try {
            if (isKeptOut(pending)) pending.giveUp(Unavailable.overloaded());
            else if (!pending.isInItsTurn()) resolveWithoutBlocking(pending);
            else if (needsMoreTime(pending)) resolveInPool(pending, false);
            else resolveInTurn(pending, pending.caller, false);
        } catch (OutOfTimeException miss) {
            if (!coldLookUps.offer(miss, pending.caller, new Cold(this, pending))) resolveInPool(pending, false);
        } catch (RuntimeException failure) {
            giveUp(pending, failure);
        }
    }

    private void resolveWithoutBlocking(PendingAppend pending) {
        if (commitLoop.isFullFor(pending) || !pending.isSmall()) resolveInPool(pending, false);
        else passOn(pending, pending.caller, advanceBriefly(pending), false);
    }

    private record Cold(Resolver resolver, PendingAppend pending) implements ColdLookUps.Request {
        @Override
        public void tryAgain() {
            try {
                resolver.resolveWithoutBlocking(pending);
            } catch (OutOfTimeException miss) {
                throw miss;
            } catch (RuntimeException failure) {
                resolver.giveUp(pending, failure);
            }
        }

        @Override
        public void goToPool(Caller hurried) {
            resolver.resolveInPool(pending, false);
        }
    }

    /** For findings that do not reach the sequencer's window, or were made under other rules. */
    void resolveAgain(PendingAppend pending) {
        if (pending.isConfirmed && commitLoop.epochs().current() instanceof Epoch epoch)
            epoch.waitlist.reservation.onSentBack(pending.findings());
        advanceAgain(pending);
    }

    private void advanceAgain(PendingAppend pending) {
        pending.timeAs(Stage.RESOLVE);
        pending.isConfirmed = false;
        pending.hadTurn = true;
        resolveInPool(pending, false);
    }

    /** The same on the spot, if memory suffices, as it mostly does for the few events that have come since, and there is no other voter to ask. */
    boolean tryToCatchUp(PendingAppend pending) {
        try {
            if (!pending.isSmall() || crossCheck.areNeeded()) return false;
            advanceBriefly(pending);
            pending.isConfirmed = true;
            return true;
        } catch (RuntimeException _) {
            // The pool finishes the work, or meets the same failure and reports it.
            return false;
        }
    }

    /** @throws OutOfTimeException if it would hold up the event loop, as a file or a walk over much of the index's memory does */
    private Findings advanceBriefly(PendingAppend pending) {
        IndexView view = indexed.view().withoutFileReads();
        return env.briefly(() -> fronts.confirm(pending, view)
                ? pending.findings()
                : pending.findings().advance(new IndexHistory(view), commitLoop.rules(view)));
    }

    private void passOn(PendingAppend pending, Caller checker, Findings findings, boolean headIsConfirmed) {
        long furthestAfter = findings.furthestAfter();
        if (findings.isRepeat() || furthestAfter <= findings.asOf()) {
            if (!pending.isSmall()) findings.prepare();
            offerOnceConfirmed(pending, checker);
        } else if (furthestAfter <= applied.head().position()) {
            resolveAfter(reach(furthestAfter, pending), pending, headIsConfirmed);
        } else if (!headIsConfirmed) {
            // The position may be real and this leader deposed, so only a confirmed head may call it invalid.
            resolveAfter(readIndex.get(pending.caller).thenCompose(head -> reach(head, pending)), pending, true);
        } else {
            pending.completeAll(beyondHead(pending.group, findings.asOf()));
        }
    }

    private void offerOnceConfirmed(PendingAppend pending, Caller checker) {
        if (!pending.isConfirmed && !pending.hadTurn && !crossCheck.areNeeded()) pending.isConfirmed = true;
        // Between epochs it waits in the inbox, and is sent back from there.
        if (pending.isConfirmed || !(commitLoop.epochs().current() instanceof Epoch epoch)) {
            offer(pending);
            return;
        }
        pending.timeAs(Stage.SECOND_INDEX);
        var confirmed = crossCheck.confirm(pending.findings(), epoch.waitlist, checker, pending.dissenter);
        pending.confirmation = confirmed;
        pending.onWaitlist(epoch.waitlist);
        var _ = confirmed.whenComplete((mayBeJudged, failure) -> {
            if (failure != null) {
                giveUp(pending, failure);
            } else if (mayBeJudged) {
                pending.isConfirmed = true;
                offer(pending);
            } else {
                pending.leaveWaitlist();
                if (epoch.hasEnded()) commitLoop.offer(pending);
                else advanceAgain(pending);
            }
        });
    }

    private void offer(PendingAppend pending) {
        if (commitLoop.epochs().current() instanceof Epoch epoch && epoch.waitlist.reservation.isHeld()) {
            var _ = pending.answer.thenAccept(answers -> {
                if (isSettled(answers.getFirst())) epoch.waitlist.reservation.onJudged(pending.group);
            });
        }
        if (isKeptOut(pending)) pending.giveUp(Unavailable.overloaded());
        else commitLoop.offer(pending);
    }

    private boolean isKeptOut(PendingAppend pending) {
        return commitLoop.epochs().current() instanceof Epoch epoch
                && epoch.waitlist.reservation.keepsOut(pending.group);
    }

    private CompletableFuture<IndexView> reach(long position, PendingAppend pending) {
        return indexed.reach(position, pending.caller.deadlineNanos());
    }

    /** With the keys that were closed after its last position, since the key is judged before the condition. */
    private CompletableFuture<IndexView> reach(FreshHead head, PendingAppend pending) {
        return indexed.reach(head.position(), head.timestampMillis(), pending.caller.deadlineNanos());
    }

    private void resolveAfter(CompletableFuture<?> ready, PendingAppend pending, boolean headIsConfirmed) {
        pending.isConfirmed = false;
        ready.whenComplete((_, failure) -> {
            if (failure == null) resolveInPool(pending, headIsConfirmed);
            else giveUp(pending, failure);
        });
    }

    private void resolveInPool(PendingAppend pending, boolean headIsConfirmed) {
        if (needsMoreTime(pending)) {
            resent.run(
                    pending,
                    checker -> submit(pending, checker, headIsConfirmed).thenCompose(done -> done.confirmation));
        } else {
            var _ = submit(pending, pending.caller, headIsConfirmed);
        }
    }

    private boolean needsMoreTime(PendingAppend pending) {
        return resent.isHurried(pending.caller) && unfinished.get(pending.key(), indexed.generation()) != null;
    }

    /** @param checker its caller, or one who waits longer */
    private CompletableFuture<PendingAppend> submit(PendingAppend pending, Caller checker, boolean headIsConfirmed) {
        // Not whenComplete, which would wrap each refusal in an exception with a stack trace.
        return pool.submit(checker, () -> resolveInTurn(pending, checker, headIsConfirmed), pending.hadTurn)
                .exceptionally(failure -> giveUp(pending, failure));
    }

    private PendingAppend resolveInTurn(PendingAppend pending, Caller checker, boolean headIsConfirmed) {
        pending.hadTurn = true;
        awaitRoom(pending);
        if (pending.isAnswered()) return pending;
        passOn(pending, checker, advanceAcrossResends(pending), headIsConfirmed);
        return pending;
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
        if (fronts.confirm(pending, view)) return pending.findings();
        if (earlier != null) {
            pending.findings().continueFrom(earlier, rules);
            pending.answer.thenAccept(answers -> forgetIfSettled(pending, answers.getFirst()));
        }
        long beganNanos = env.nanoTime();
        boolean inTime = false;
        pending.isBeingCounted = true;
        try {
            pending.findings().advance(history, rules);
            inTime = !pending.isAnswered();
            return pending.findings();
        } finally {
            pending.isBeingCounted = false;
            if (!inTime || earlier != null)
                unfinished.save(
                        pending.key(),
                        pending.caller.token(),
                        generation,
                        pending.findings().progress());
            else if (env.nanoTime() - beganNanos > UnfinishedChecks.LEAST_KEPT_NANOS && crossCheck.areNeeded())
                saveIfRefused(pending, generation, pending.findings().progress());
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

    /** So under overload the queue forms in the pool, where clients take turns. */
    private void awaitRoom(PendingAppend pending) {
        for (long napNanos = SHORTEST_NAP_NANOS;
                commitLoop.isFullFor(pending) && !pending.isAnswered();
                napNanos = Math.min(2 * napNanos, LONGEST_NAP_NANOS)) env.pause(napNanos);
    }

    private PendingAppend giveUp(PendingAppend pending, Throwable failure) {
        pending.giveUp(failures.explain(failure));
        return pending;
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
