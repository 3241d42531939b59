package io.kestrel.node.commit;

import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Causes;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleViolations.AtRisk;
import io.kestrel.node.declined.RuleForecasts;
import io.kestrel.node.followup.AmountWatches;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.Sequencer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** On the leader, which every change of the rules passes: refuses a rule that would decline pending follow-ups, unless it is forced. */
record RuleGuard(RuleForecasts forecasts, Epochs epochs, Failures failures) {

    /** @param next gets one that was held, if it may go on */
    boolean holds(PendingAppend pending, Consumer<PendingAppend> next) {
        if (!(pending.ruleChange instanceof RuleChange change && change.rule() instanceof Rule rule) || change.force())
            return false;

        if (epochs.current() instanceof Epoch epoch) {
            AmountWatches watches = epoch.followUps.declined.watches;
            AmountWatches.Watch watch = watches.open(rule);
            pending.amountWatch = watch;
            pending.whenItLeavesPipeline(watch::close);
            var _ = forecasts
                    .guard(change, rule, watches.lastScheduled(), pending.caller)
                    .thenRun(() -> next.accept(pending))
                    .whenComplete((_, failure) -> {
                        if (failure == null) return;
                        if (Causes.unwrap(failure) instanceof InvalidRequestException refusal)
                            pending.completeAll(refusal.answer());
                        else pending.giveUp(failures.explain(failure));
                    });
        } else {
            pending.giveUp(Unavailable.leaderChanged());
        }
        return true;
    }

    /** In the serial step, for a follow-up that has come since the others were checked. Null if the request may go on. */
    static @Nullable Invalid lateRefusal(PendingAppend pending, Findings findings, Sequencer sequencer) {
        return pending.amountWatch != null
                        && pending.amountWatch.seen() instanceof AtRisk late
                        && pending.ruleChange instanceof RuleChange change
                        && change.rule() instanceof Rule rule
                        && !rule.equals(sequencer.rules().named(rule.name()))
                        && !sequencer.isRepeat(findings)
                ? RuleForecasts.refusal(rule, List.of(late)).answer()
                : null;
    }
}
