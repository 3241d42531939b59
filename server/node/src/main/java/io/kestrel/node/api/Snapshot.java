package io.kestrel.node.api;

import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import org.jspecify.annotations.Nullable;

/** The log as of one head. It holds no resources. Its methods block on the disk and may throw {@link UnavailableException}. */
public interface Snapshot {
    /** @param searchedTo set if the search has paused. Every match as far as there is in this page. */
    record Page(Matches matches, @Nullable Position searchedTo) {}

    Position head();

    /** The same events, selected by positions alone. It spares a long read the search for its times at each page. */
    default Selection locate(Selection selection, Subscription.PageGate gate) {
        return selection;
    }

    /** The first page of a selection: bounded in size, and {@code truncated} if more events match. */
    Matches select(Selection selection);

    /** The same for a stream. However long the search takes, it stays inside the gate only briefly. */
    default Matches select(Selection selection, Subscription.PageGate gate) {
        return gate.read(() -> select(selection));
    }

    /** The same for a stream of events, except that a long search pauses each second with what it has, if only nothing. */
    default Page search(Selection selection, Subscription.PageGate gate) {
        return new Page(select(selection, gate), null);
    }
}
