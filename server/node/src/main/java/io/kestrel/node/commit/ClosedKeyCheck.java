package io.kestrel.node.commit;

import io.kestrel.model.AppendResult;
import io.kestrel.node.admission.ReasonSize;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import java.util.function.Consumer;

/**
 * Keeps a small node from forwarding a group whose answer it could never hold, though a larger leader can. If its own index
 * lags, the answer is Unknown once, and the resend is Refused with the remedy.
 */
record ClosedKeyCheck(IndexedLog indexed, FairPool pool, Failures failures, Consumer<PendingAppend> onward) {
    void pass(PendingAppend pending) {
        long mostBytes = ReasonSize.toCharge((long) ReasonSize.MOST_BYTES * pending.group.members());
        if (mostBytes == 0 || pending.caller.charge().couldGrow(mostBytes)) {
            onward.accept(pending);
            return;
        }
        pool.submit(pending.caller, () -> reserveRoom(pending)).whenComplete((_, failure) -> {
            if (failure == null) onward.accept(pending);
            else pending.giveUp(failures.explain(failure));
        });
    }

    private PendingAppend reserveRoom(PendingAppend pending) {
        var history = new IndexHistory(indexed.view());
        for (int member = 0; member < pending.group.members(); member++) {
            if (history.lookUp(pending.group, pending.group.key(member)) instanceof AppendResult earlier)
                pending.reserveRoomFor(earlier);
        }
        return pending;
    }
}
