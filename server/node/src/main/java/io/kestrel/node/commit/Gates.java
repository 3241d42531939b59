package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.followup.DeclinedStep;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What every append passes on the leader before it is resolved or checked there, whichever front it comes from. */
final class Gates {
    private final LocalState state;
    private final Consensus consensus;
    private final Epochs epochs;
    private final RuleGuard ruleGuard;
    private final TurnKeeper turns;
    private final Failures failures;
    private final LargeAppendLimiter largeAppends;
    private final Consumer<PendingAppend> afterWaiting;

    /** @param onward gets those that have had to wait, one at a time and on any thread */
    Gates(
            CommitTuning tuning,
            LocalState state,
            Consensus consensus,
            Epochs epochs,
            RuleGuard ruleGuard,
            TurnKeeper turns,
            Workers workers,
            Consumer<PendingAppend> onward) {
        this.state = state;
        this.consensus = consensus;
        this.epochs = epochs;
        this.ruleGuard = ruleGuard;
        this.turns = turns;
        this.failures = workers.failures();
        this.largeAppends = new LargeAppendLimiter(tuning.batchBytes(), workers.deadlines(), onward);
        this.afterWaiting = pending -> {
            if (epochs.keepOut(pending.group)) pending.giveUp(Unavailable.overloaded());
            else if (!largeAppends.holds(pending)) onward.accept(pending);
        };
    }

    /** Returns whether it may go on with its bundle. If not, it has been refused, or waits. */
    boolean admit(PendingAppend pending) {
        try {
            if (!(refusalOf(pending) instanceof UnavailableException why))
                return !ruleGuard.holds(pending, afterWaiting)
                        // A pick has had its turn before its attempts.
                        && (pending.attempt != null || !turns.holds(pending, afterWaiting))
                        && !largeAppends.holds(pending);
            pending.giveUp(why);
        } catch (RuntimeException failure) {
            pending.giveUp(failures.explain(failure));
        }
        return false;
    }

    /** The part that a follower applies too. Null if there is none. */
    @Nullable
    UnavailableException refusalOnAnyNode(PendingAppend pending) {
        if (!state.readiness().isReady()) return state.readiness().refusal();
        if ((pending.group.pick() != null || pending.poolWrite != null)
                && consensus.writableFormat() < EntryFormat.ELAPSED_TIME) return Unavailable.poolsNeedUpgrade();
        return DeclinedStep.settlesOne(pending.group) && consensus.writableFormat() < EntryFormat.ELAPSED_TIME
                ? Unavailable.settlingNeedsUpgrade()
                : null;
    }

    private @Nullable UnavailableException refusalOf(PendingAppend pending) {
        FlatGroup group = pending.group;
        if (refusalOnAnyNode(pending) instanceof UnavailableException why) return why;
        if (!state.log().hasRoom()) return Unavailable.diskFull();
        if (group.tagCount() > HeapLimits.MOST_TAGS) return HeapLimits.tooManyTags();
        return epochs.keepOut(group) ? Unavailable.overloaded() : null;
    }
}
