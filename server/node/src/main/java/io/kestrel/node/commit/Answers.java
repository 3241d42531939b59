package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.index.api.IndexView;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.node.followup.LoggedFollowUps;
import io.kestrel.node.pool.LoggedPicks;
import io.kestrel.node.pool.PoolRows;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.AppendStages.Stage;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Unavailable;
import java.util.List;
import java.util.concurrent.Executor;

/** Makes answers of verdicts that have come true, off the threads that sequence and apply. */
final class Answers {
    private final Consensus consensus;
    private final LocalState state;
    private final FairPool pool;
    private final Failures failures;
    private final TurnKeeper turns;
    private final Executor executor;

    Answers(
            Consensus consensus,
            LocalState state,
            FairPool pool,
            Failures failures,
            TurnKeeper turns,
            Executor executor) {
        this.consensus = consensus;
        this.state = state;
        this.pool = pool;
        this.failures = failures;
        this.turns = turns;
        this.executor = executor;
    }

    /** Their round's batch has committed. It chains onto all that the sequencer had assumed, so the log is as it believed. */
    void giveWithOwnBatch(List<Round.Decided> decided) {
        executor.execute(() -> decided.forEach(this::give));
    }

    /**
     * For every other verdict, whatever it says. The log may have gone on without its epoch, under another leader or by a
     * straggler of this term, and then a key, a balance or a rule is not as the sequencer believed. A confirmation completes
     * once all that committed before it has been applied here, and a batch that is not the epoch's own ends the epoch. So one
     * that outlasts the confirmation knew the whole log.
     */
    void giveIfEpochLasts(List<Round.Decided> decided) {
        for (Round.Decided one : decided) one.pending().timeAs(Stage.REPLICATE);
        executor.execute(() -> consensus
                .confirmLeadership()
                .whenCompleteAsync(
                        (_, failure) -> {
                            for (Round.Decided one : decided) {
                                if (failure == null && !one.epoch().hasEnded()) give(one);
                                else one.pending().giveUp(Unavailable.leaderChanged());
                            }
                        },
                        executor));
    }

    /** For answers that are known to be true. */
    private void give(Round.Decided one) {
        PendingAppend pending = one.pending();
        pending.timeAs(Stage.ANSWER);
        List<AppendResult> answers = one.verdict().answers();
        int accepted = one.verdict().accepted();
        if (accepted == answers.size() || (answers.size() == 1 && answers.getFirst() instanceof Declined)) {
            pending.complete(answers);
        } else if (answers.stream().noneMatch(Duplicates::isDuplicate)) {
            turns.answer(pending, answers);
        } else if (pending.leaveBundle()) {
            pool.submit(pending.caller, () -> compareDuplicates(one)).whenComplete((compared, failure) -> {
                if (failure == null) turns.answer(pending, compared);
                else pending.giveUp(failures.explain(failure));
            });
        }
    }

    private List<AppendResult> compareDuplicates(Round.Decided one) {
        AppliedLog applied = state.applied();
        PendingAppend pending = one.pending();
        // Only a node that has no index just now has to read the batch in vain.
        boolean logHasPicks = pending.group.pick() != null
                || !(state.indexed().current() instanceof IndexView view)
                || PoolRows.wereEverSet(view);
        return new Duplicates(
                        applied,
                        new LoggedFollowUps(applied, one.epoch().followUps),
                        new LoggedPicks(applied, logHasPicks),
                        pending.caller.charge())
                .compare(pending.group, one.verdict().answers());
    }
}
