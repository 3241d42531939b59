package io.kestrel.gateway.call;

import io.kestrel.model.Ancestor;
import io.kestrel.model.Cursors;
import io.kestrel.model.HistoryIds;
import io.kestrel.node.api.EventStore;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Gives each request its {@link Numbering}. It remembers nothing, since a node may learn of its ancestors later than of its history. */
public final class CursorGuard {
    private final EventStore store;
    private final @Nullable UUID forgotten;

    /** @param forgotten by the operator's word, no caller holds a lost position of this history or of its ancestors */
    CursorGuard(EventStore store, @Nullable UUID forgotten) {
        this.store = store;
        this.forgotten = forgotten;
    }

    /** @param pinned the history that the request names, if that has been found to be this node's */
    public Numbering numbering(@Nullable UUID pinned) {
        UUID history = pinned != null ? pinned : store.history();
        List<Ancestor> ancestors = store.ancestors();
        boolean isKnown = history != null
                && Objects.equals(history, store.history())
                && !(ancestors.isEmpty() && HistoryIds.hasParent(history));
        return new Numbering(
                store,
                history,
                history != null && isKnown ? Cursors.of(history, withForgotten(ancestors)) : null,
                pinned != null);
    }

    /** For the fast paths, which convert nothing. If it holds for a number, it holds for all lower ones. */
    public boolean isPosition(@Nullable UUID pinned, long number) {
        if (Cursors.isBeyondPositions(number)) return false;
        return pinned != null
                || number == 0
                || (numbering(null).cursors() instanceof Cursors cursors
                        && cursors.find(number).isPresent());
    }

    /** For the fast path of reads, which must pass on what {@link Numbering#reaching} would doubt. */
    public boolean isInDoubt(long after, long head) {
        return after > head && Numbering.mayBeForeign(store.history(), after);
    }

    public boolean hasOnlyPositions(@Nullable UUID pinned, FlatGroup group) {
        long furthest = 0;
        for (int member = FlatGroup.SHARED; member < group.members(); member++) {
            for (int at = group.firstClause(member); at < group.endOfClauses(member); at = group.end(at))
                furthest = Math.max(furthest, group.after(at));
        }
        return isPosition(pinned, furthest);
    }

    List<Ancestor> withForgotten(List<Ancestor> ancestors) {
        if (forgotten == null) return ancestors;
        List<Ancestor> marked = new ArrayList<>();
        boolean isForgotten = false;
        for (Ancestor ancestor : ancestors) {
            isForgotten |= ancestor.history().equals(forgotten);
            marked.add(isForgotten ? ancestor.asForgotten() : ancestor);
        }
        return marked;
    }
}
