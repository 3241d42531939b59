package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.Caller;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.ChargedGrant;
import io.kestrel.node.work.ColdLookUps;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.Findings;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Resolves the appends that come to a ready follower, as of its own index's head, so that the leader need ask no other voter.
 * A front decides nothing, and refuses nothing. What is large or costly, or has a key that is used up, goes on unresolved. So does
 * all that a read replica gets, and all that comes while this node's index is disputed, damaged or slow.
 */
record Front(
        Consensus consensus,
        LocalState state,
        BooleanSupplier isIndexDisputed,
        Workers workers,
        Consumer<PendingAppend> onward) {
    /** Thousands of rules may cover one tag. */
    private static final int MOST_COUNT_BYTES = 16 << 10;

    /** Most appends need only memory, and are done on the spot. Nothing deposes a follower whose disk hangs, so none waits long for that. */
    void resolve(PendingAppend pending) {
        try {
            resolveFromMemory(pending);
        } catch (OutOfTimeException miss) {
            if (!Findings.areQuickToGather(pending.group) || state.readiness().defersToOthers()) onward.accept(pending);
            else if (!workers.coldLookUps().offer(miss, pending.caller, new Cold(this, pending)))
                resolveInPool(
                        pending,
                        pending.caller.forAtMost(
                                ColdLookUps.LONGEST_WAIT, workers.env().nanoTime()));
        }
    }

    private record Cold(Front front, PendingAppend pending) implements ColdLookUps.Request {
        @Override
        public void tryAgain() {
            front.resolveFromMemory(pending);
        }

        @Override
        public void goToPool(Caller hurried) {
            if (hurried.nanosLeft(front.workers.env().nanoTime()) > 0) front.resolveInPool(pending, hurried);
            else front.onward.accept(pending);
        }
    }

    /** @throws OutOfTimeException if it needs the disk, and then it has not been passed on */
    private void resolveFromMemory(PendingAppend pending) {
        try {
            if (pending.isSmall() && consensus.role() != NodeStatus.Role.REPLICA && !isIndexDisputed.getAsBoolean())
                workers.env()
                        .briefly(() -> gather(pending, state.indexed().view().withoutFileReads()));
        } catch (OutOfTimeException needsTheDisk) {
            throw needsTheDisk;
        } catch (RuntimeException failure) {
            // The leader's index may be sound, and its heap larger.
            workers.failures().explain(failure);
        }
        onward.accept(pending);
    }

    /** Findings that come too late are as true as any, whether or not they still catch the bundle. */
    private void resolveInPool(PendingAppend pending, Caller hurried) {
        var gathered = workers.resolves()
                .submit(hurried, () -> gather(pending, state.indexed().view()), pending.hadTurn);
        workers.deadlines()
                .limit(gathered, hurried.deadlineNanos(), Unavailable::timedOut)
                .handle((_, _) -> {
                    onward.accept(pending);
                    return pending;
                });
    }

    private static PendingAppend gather(PendingAppend pending, IndexView view) {
        if (!Findings.mayBeHandedOn(pending.group, view.end().rules())) return pending;
        Findings findings = new Findings(pending.group, _ -> {}, new ChargedGrant(pending.caller.charge()))
                .advance(new IndexHistory(view), view.end().rules());
        if (!findings.canBeHandedOn()) return pending;

        byte[] counts = findings.countsToBytes();
        if (counts.length <= MOST_COUNT_BYTES)
            pending.handedOn = new Forwarded.Resolved(view.end().chain().hash(), ByteBuffer.wrap(counts));
        return pending;
    }
}
