package io.kestrel.node.commit;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.sequencer.Verdict;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The verdicts of one step of the commit loop. They hold only if the log comes to end in {@code restsOn}: this round's
 * batch, or the one before if it accepted nothing. A position would not do, since another batch may take it.
 */
record Round(CompletableFuture<ChainHead> restsOn, boolean hasBatch, List<Decided> decided) {
    /** A batch that has yet to be sealed cannot be in any log. */
    boolean holdsAt(ChainHead head) {
        return head.equals(restsOn.getNow(null));
    }

    record Decided(PendingAppend pending, Verdict verdict, Epoch epoch) {}
}
