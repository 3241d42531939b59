package io.kestrel.node.commit;

import io.kestrel.model.AppendResult;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.bundle.Note;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.Waitlist;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where an append is on this node, and what is known of it there. It reaches the log only as {@link Judged}, and that only from
 * {@link Agreed}. Until it is judged or shipped, it can be Refused.
 */
sealed interface AppendState {
    /** It has no findings that count. */
    record Unresolved() implements AppendState {}

    /** On the leader: a thread of the pool is counting its clauses and balances. */
    record Counting() implements AppendState {}

    /** On a follower: it waits for its bundle to leave. */
    record Resolved(Forwarded.Resolved findings, @Nullable Note note) implements AppendState {}

    /** On a follower: its bundle has left. */
    record Shipped() implements AppendState {}

    /** On the leader: another voter's index has these counts, as of that head. */
    record Claimed(
            String front,
            Epoch.Head head,
            ByteBuffer counts,
            @Nullable Note note) implements AppendState {}

    /** On the leader: the other voters are asked about its findings, which are on that list meanwhile. */
    record Polled(Findings findings, Waitlist waitlist) implements AppendState {}

    /** On the leader: two indexes agree, or there is no second to ask. It waits for the serial step. */
    record Agreed(Findings findings, @Nullable Waitlist waitlist) implements AppendState {}

    /** It has a verdict, which has yet to come true. */
    record Judged() implements AppendState {}

    /** These answers are final, but held back. Whatever happens now, they are what the caller gets. */
    record Settled(List<AppendResult> answers) implements AppendState {}

    record Answered() implements AppendState {}

    default boolean leadsTo(AppendState next) {
        return switch (next) {
            case Unresolved _ -> !mayCommit();
            case Counting _, Resolved _, Claimed _, Polled _ -> this instanceof Unresolved;
            case Shipped _ -> this instanceof Unresolved || this instanceof Resolved;
            case Agreed _ -> this instanceof Unresolved || this instanceof Claimed || this instanceof Polled;
            case Judged _ -> this instanceof Agreed;
            case Settled _ -> this instanceof Judged;
            case Answered _ -> true;
        };
    }

    default boolean mayCommit() {
        return this instanceof Shipped || this instanceof Judged || this instanceof Settled;
    }

    /** Takes its findings off the list that they are on, unless they stay there. */
    default void leaveFor(AppendState next) {
        if (this instanceof Polled(Findings findings, Waitlist list) && !(next instanceof Agreed))
            list.remove(findings);
        if (this instanceof Agreed agreed && agreed.waitlist() instanceof Waitlist list) list.remove(agreed.findings());
    }
}
