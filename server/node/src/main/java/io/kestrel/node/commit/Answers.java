package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.log.batch.EventMessage;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Event;
import io.kestrel.node.followup.LoggedFollowUps;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Turns verdicts that have come true into answers, off the threads that sequence and apply. */
final class Answers {
    /** What reading one costs, in steps of a walk. */
    private static final int STEPS_AN_EVENT = 64;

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
        List<AppendResult> answers = one.verdict().answers();
        int accepted = one.verdict().accepted();
        if (accepted == answers.size() || (answers.size() == 1 && answers.getFirst() instanceof Declined)) {
            pending.complete(answers);
        } else if (answers.stream().noneMatch(Answers::isDuplicate)) {
            turns.answer(pending, answers);
        } else {
            pool.submit(pending.caller, () -> compareDuplicates(pending.group, answers, one.epoch()))
                    .whenComplete((compared, failure) -> {
                        if (failure == null) turns.answer(pending, compared);
                        else pending.giveUp(failures.explain(failure));
                    });
        }
    }

    /** A known key is a resend only if the events are the same. The log itself says, so no hash has to be trusted. */
    private List<AppendResult> compareDuplicates(FlatGroup group, List<AppendResult> answers, Epoch epoch) {
        var followUps = new LoggedFollowUps(applied, epoch.followUps);
        List<AppendResult> compared = new ArrayList<>(answers);
        for (int member : duplicatesInLogOrder(answers)) {
            TimeLimit.spend(STEPS_AN_EVENT * group.eventCount(member));
            if (answers.get(member) instanceof Committed earlier
                    && !group.isAbandon(member)
                    && !(holds(earlier, group, member)
                            && followUps.isSameAt(earlier.last().value(), group, member))) {
                String message =
                        "has already committed the events at positions %s to %s, and they stand. This request has other events"
                                + " or another follow-up, and appended nothing. If it is a retry, read those positions: sending it with another key would append twice.";
                compared.set(
                        member,
                        new Invalid(
                                Invalid.Kind.KEY_REUSED, "key", message.formatted(earlier.first(), earlier.last())));
            }
        }
        return compared;
    }

    /** So that each batch is read once. */
    private static List<Integer> duplicatesInLogOrder(List<AppendResult> answers) {
        return IntStream.range(0, answers.size())
                .filter(member -> isDuplicate(answers.get(member)))
                .boxed()
                .sorted(Comparator.comparingLong(
                        member -> ((Committed) answers.get(member)).first().value()))
                .toList();
    }

    private boolean holds(Committed earlier, FlatGroup group, int member) {
        long position = earlier.first().value();
        if (earlier.last().value() - position + 1 != group.eventCount(member)) return false;

        for (Event event : EventMessage.decodeAll(group.bytes(), group.eventsAt(member), group.eventsLength(member))) {
            if (!applied.event(position++).event().sameAs(event)) return false;
        }
        return true;
    }

    private static boolean isDuplicate(AppendResult answer) {
        return answer instanceof Committed committed && committed.duplicate();
    }
}
