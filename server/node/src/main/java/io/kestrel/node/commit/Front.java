package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.sequencer.Findings;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Resolves the appends that come to a ready follower, as of its own index's head, so that the leader has only its window to check.
 * A front decides nothing. What is large or costly, or has a key that is used up, goes on unresolved, as does all that a read
 * replica gets.
 */
record Front(Consensus consensus, LocalState state, FairPool pool, Failures failures, Consumer<PendingAppend> onward) {
    /** Thousands of rules may cover one tag. */
    private static final int MOST_COUNT_BYTES = 16 << 10;

    /** Most appends need only memory, and are done on the spot. */
    void resolve(PendingAppend pending) {
        try {
            if (pending.isSmall() && consensus.role() != NodeStatus.Role.REPLICA)
                TimeLimit.briefly(() -> gather(pending, state.indexed().view().withoutFileReads()));
        } catch (OutOfTimeException needsTheDisk) {
            if (Findings.areQuickToGather(pending.group) && !isLoadingItsFilter()) {
                resolveInPool(pending);
                return;
            }
        } catch (RuntimeException failure) {
            // The leader's index may be sound, and its heap larger.
            failures.explain(failure);
        }
        onward.accept(pending);
    }

    /** Until then each new key would cost several reads. */
    private boolean isLoadingItsFilter() {
        return state.indexer().index() instanceof EventIndex index
                && index.keyFilter().isLoading();
    }

    private void resolveInPool(PendingAppend pending) {
        pool.submit(pending.caller, () -> gather(pending, state.indexed().view()), pending.hadTurn)
                .handle((_, failure) -> {
                    if (failure == null) onward.accept(pending);
                    else pending.giveUp(failures.explain(failure));
                    return pending;
                });
    }

    private static PendingAppend gather(PendingAppend pending, IndexView view) {
        pending.chargeForBalances(view.end().rules());
        Findings findings = new Findings(pending.group)
                .advance(new IndexHistory(view), view.end().rules());
        if (!findings.canBeHandedOn()) return pending;

        byte[] counts = findings.countsToBytes();
        if (counts.length <= MOST_COUNT_BYTES)
            pending.handedOn = new Forwarded.Resolved(view.end().chain().hash(), ByteBuffer.wrap(counts));
        return pending;
    }
}
