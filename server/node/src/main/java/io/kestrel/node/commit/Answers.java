package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Turns verdicts that have come true into answers, off the threads that sequence and apply. */
final class Answers {
    private final Consensus consensus;
    private final AppliedLog applied;
    private final FairPool pool;
    private final Failures failures;
    private final TurnKeeper turns;
    private final Executor executor;

    Answers(
            Consensus consensus,
            AppliedLog applied,
            FairPool pool,
            Failures failures,
            TurnKeeper turns,
            Executor executor) {
        this.consensus = consensus;
        this.applied = applied;
        this.pool = pool;
        this.failures = failures;
        this.turns = turns;
        this.executor = executor;
    }

    /** @param withOwnBatch whether a batch that was sealed after these requests arrived has committed, which shows that nothing had overtaken the sequencer */
    void give(List<Round.Decided> decided, boolean withOwnBatch) {
        executor.execute(() -> {
            List<Round.Decided> losers = new ArrayList<>();
            for (Round.Decided one : decided) {
                if (!withOwnBatch && lostOutright(one.verdict())) losers.add(one);
                else give(one);
            }
            if (!losers.isEmpty()) giveIfStillLeading(losers);
        });
    }

    /**
     * A Conflict also says that the key is unused, and no commit of its own shows that this node still leads. If it has
     * been deposed, its successor may have acknowledged that key, under another condition, before this request was sent.
     * A Declined that is not recorded says the same, and that a balance was so during the call.
     */
    private void giveIfStillLeading(List<Round.Decided> losers) {
        consensus
                .confirmLeadership()
                .whenCompleteAsync(
                        (_, failure) -> {
                            for (Round.Decided one : losers) {
                                if (failure == null && consensus.term() == one.term()) give(one);
                                else one.pending().giveUp(Unavailable.leaderChanged());
                            }
                        },
                        executor);
    }

    private void give(Round.Decided one) {
        give(one.pending(), one.verdict().answers(), one.verdict().accepted());
    }

    void give(PendingAppend pending, List<AppendResult> answers, int accepted) {
        if (accepted == answers.size() || (answers.size() == 1 && answers.getFirst() instanceof Declined)) {
            pending.complete(answers);
        } else if (answers.stream().noneMatch(Answers::isDuplicate)) {
            turns.answer(pending, answers);
        } else {
            pool.submit(pending.caller, () -> compareDuplicates(pending.group, answers))
                    .whenComplete((compared, failure) -> {
                        if (failure == null) turns.answer(pending, compared);
                        else pending.giveUp(failures.explain(failure));
                    });
        }
    }

    /** A known key is a resend only if the events are the same. The log itself says, so no hash has to be trusted. */
    private List<AppendResult> compareDuplicates(Group group, List<AppendResult> answers) {
        List<AppendResult> compared = new ArrayList<>(answers);
        for (int member = 0; member < answers.size(); member++) {
            if (answers.get(member) instanceof Committed earlier
                    && earlier.duplicate()
                    && !group.members().get(member).isAbandon()
                    && !holds(earlier, group.members().get(member).events())) {
                String message =
                        "was committed at positions %s to %s with different events. Use a new key for a new append.";
                compared.set(
                        member,
                        new Invalid(
                                Invalid.Kind.KEY_REUSED, "key", message.formatted(earlier.first(), earlier.last())));
            }
        }
        return compared;
    }

    private boolean holds(Committed earlier, List<Event> events) {
        long first = earlier.first().value();
        if (earlier.last().value() - first + 1 != events.size()) return false;
        for (int i = 0; i < events.size(); i++) {
            if (!applied.event(first + i).event().sameAs(events.get(i))) return false;
        }
        return true;
    }

    private static boolean lostOutright(Verdict verdict) {
        for (AppendResult answer : verdict.answers()) {
            if (answer instanceof AppendResult.Conflict
                    || (answer instanceof Declined declined && !declined.duplicate())) return true;
        }
        return false;
    }

    private static boolean isDuplicate(AppendResult answer) {
        return answer instanceof Committed committed && committed.duplicate();
    }
}
