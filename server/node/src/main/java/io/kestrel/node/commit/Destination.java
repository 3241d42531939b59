package io.kestrel.node.commit;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.model.RuleSet;
import io.kestrel.node.bundle.Note;
import io.kestrel.sequencer.Findings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a front's bundles go: up to the leader, or on the leader to its serial step. */
interface Destination {

    /** What this node's index has found for an append as of that head, and what a witness's has. */
    record Found(
            PendingAppend pending,
            Findings findings,
            ChainHash head,
            @Nullable Note note) {}

    /** Returns false if the append is to go no further with its bundle. It has been seen to, then. */
    boolean admits(PendingAppend pending);

    /** Those to count balances under. Null if no findings are wanted. */
    @Nullable
    RuleSet rulesFor(IndexView view);

    /** @param areCold whether this node has to read its disk for the appends, as the leader then would */
    boolean wantsWitness(boolean areCold);

    void takeResolved(List<Found> bundle);

    void takeUnresolved(PendingAppend pending);
}
