package io.kestrel.client;

import io.kestrel.model.Ancestor;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.HistoryIds;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The history that a client is in, and how far it has seen. It moves on to a later history only if all of
 * that is the same there, so whatever the client has handed out is true in {@link #history}.
 *
 * <p>Only the loop changes it. Any thread may ask for a history, the lineage or {@link #lastSeen}. For their
 * sake a move writes the history last, and they read it first.
 */
final class Pin {
    private final @Nullable UUID given;
    private volatile @Nullable UUID history;
    private volatile long lastSeen;

    /** {@link Lineage#NONE} until a ready node of the pinned history has listed its ancestors. */
    private volatile Lineage lineage = Lineage.NONE;

    private final List<Lineage.Crossing> crossings = new ArrayList<>();

    /** Of an entry that was committed at or after {@link #lastSeen}, or 0 if the node did not say. */
    private volatile long lastSeenTerm;

    /** Set for good once the client has crossed a fork that only readers may cross. */
    private @Nullable Invalid afterALoss;

    Pin(@Nullable UUID given) {
        history = given;
        this.given = given;
    }

    @Nullable
    UUID history() {
        return history;
    }

    Lineage lineage() {
        return lineage;
    }

    long lastSeen() {
        return lastSeen;
    }

    /** The history is read last, since a term of the next one comes only after the move. */
    long termIn(UUID named) {
        long term = lastSeenTerm;
        return named.equals(history) ? term : 0;
    }

    void see(long position, long term) {
        if (position < lastSeen || (position == lastSeen && lastSeenTerm != 0)) return;
        lastSeen = position;
        lastSeenTerm = term;
    }

    /**
     * Takes a node's history if the client has none, or may carry on in it. Returns whether it has left one. A node that is
     * not ready may have been left behind, or be in a history that will never commit, so its word moves nothing.
     */
    boolean follow(NodeStatus node) {
        if (!node.ready() || node.history() == null) return false;
        UUID pinned = history;
        if (pinned == null || pinned.equals(node.history())) {
            // Such a node has yet to learn its ancestors.
            if (node.ancestors().isEmpty() && HistoryIds.hasParent(node.history())) history = node.history();
            else enter(node);
            return false;
        }
        Position seen = Position.of(lastSeen);
        Ancestor left = Ancestor.named(pinned, node.ancestors()).orElse(null);
        if (left == null || !left.confirms(seen, lastSeenTerm)) return false;

        boolean lossy = !left.allowsAppender(seen, node.ancestors());
        if (lossy && !left.allowsReader(seen)) return false;
        if (lossy)
            afterALoss = otherHistory(
                    "history",
                    "%s has ended in a restore or an accepted loss, and the cluster's is now %s. Only subscriptions carry on. Drop the positions that callers hold, and connect afresh"
                            .formatted(pinned, node.history()));
        if (lineage.history != null) crossings.add(new Lineage.Crossing(lineage, seen));
        enter(node);
        return true;
    }

    private void enter(NodeStatus node) {
        lineage = new Lineage(node.history(), node.ancestors(), List.copyOf(crossings), given);
        history = node.history();
    }

    boolean hasLeft(@Nullable UUID other) {
        return other != null && Ancestor.named(other, lineage.ancestors).isPresent();
    }

    /** @param made null if the client had no history yet */
    boolean isPinned(@Nullable UUID made) {
        return made == null || made.equals(history);
    }

    /** Whether an answer from this history may be used. A client of a single node has none, and takes any. */
    boolean accepts(String heard) {
        UUID pinned = history;
        return pinned == null || pinned.equals(UUID.fromString(heard));
    }

    /** Why no call but a subscription may be made any more, or null. */
    @Nullable
    Invalid objectionToCalls() {
        return afterALoss;
    }

    /** Why a call that is tied to a history may not be sent, or null. */
    @Nullable
    Invalid objectionUnlessIn(@Nullable UUID wanted) {
        return isPinned(wanted)
                ? null
                : otherHistory(
                        "history", "the call is only for %s, but the cluster's is %s".formatted(wanted, history));
    }

    private static Invalid otherHistory(String field, String message) {
        return new Invalid(Invalid.Kind.OTHER_HISTORY, field, message);
    }
}
