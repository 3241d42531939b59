package io.kestrel.client;

import com.google.common.collect.MapMaker;
import io.kestrel.model.Ancestor;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The history that a client's positions belong to, and how far it has seen. It moves on to a later history only if all of
 * that is the same there, so whatever the client has handed out is true in {@link #history}.
 *
 * <p>Only the loop changes it. Any thread may ask for a history, the ancestors or {@link #lastSeen}. For their
 * sake a move writes the history last, and they read it first.
 */
final class Pin {
    private final boolean wasGiven;
    private volatile @Nullable UUID history;
    private volatile long lastSeen;

    /** Null until a node of the pinned history has listed them. */
    private volatile @Nullable List<Ancestor> ancestors;

    /** Of an entry that was committed at or after {@link #lastSeen}, or 0 if the node did not say. */
    private volatile long lastSeenTerm;

    /**
     * The history of every position that a caller passes without one, if that is not the pinned one. That this client has
     * handed out the same number since says nothing about where the caller has it from.
     */
    private volatile @Nullable UUID origin;

    /** The positions that are known to be of a later history than {@link #origin}. Weak keys are compared by identity. */
    private final Map<Position, UUID> later = new MapMaker().weakKeys().makeMap();

    /** Set for good once the client has crossed a fork that only readers may cross. */
    private @Nullable Invalid afterALoss;

    Pin(@Nullable UUID given) {
        history = given;
        wasGiven = given != null;
    }

    @Nullable
    UUID history() {
        return history;
    }

    List<Ancestor> ancestors() {
        return Objects.requireNonNullElse(ancestors, List.of());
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
        if (history == null && node.ready()) history = node.history();
        UUID pinned = history;
        if (pinned == null) return false;
        if (pinned.equals(node.history())) ancestors = node.ancestors();
        Position seen = Position.of(lastSeen);
        Ancestor left = Ancestor.named(pinned, node.ancestors()).orElse(null);
        if (left == null || !node.ready() || !left.confirms(seen, lastSeenTerm)) return false;

        boolean lossy = !left.allowsAppender(seen, node.ancestors());
        if (lossy && !left.allowsReader(seen)) return false;
        if (lossy)
            afterALoss = otherHistory(
                    "history",
                    "%s has ended in a restore or an accepted loss, and the cluster's is now %s. Only subscriptions carry on. Drop the positions that callers hold, and connect afresh"
                            .formatted(pinned, node.history()));
        // A history is given for stored positions, and this client has seen nothing of how far those go.
        if (origin == null && (lossy || (wasGiven && lastSeen == 0))) origin = pinned;
        ancestors = node.ancestors();
        history = node.history();
        return true;
    }

    boolean hasLeft(@Nullable UUID other) {
        return other != null && ancestor(other).isPresent();
    }

    /** The history to which a caller's positions belong, unless it names another. */
    @Nullable
    UUID historyOfACall() {
        UUID pinned = history;
        UUID left = origin;
        return left != null ? left : pinned;
    }

    /** For a subscription that does not say. */
    @Nullable
    UUID historyOf(Position position) {
        UUID known = later.get(position);
        return known != null ? known : historyOfACall();
    }

    /** This very object, which is part of an answer, is of the pinned history. An equal one need not be. */
    void handOut(Position position) {
        UUID pinned = history;
        if (origin != null && pinned != null) later.put(position, pinned);
    }

    Position positionIn(UUID named, Position position) {
        if (!named.equals(history) || origin == null || isOrigin(named)) return position;
        Position copy = new Position(position.value());
        later.put(copy, named);
        return copy;
    }

    /** The furthest of those that may be of {@link #origin}. */
    Position furthestStored(Stream<Position> given) {
        return given.filter(position -> !later.containsKey(position))
                .max(Position::compareTo)
                .orElse(Position.START);
    }

    /** Whether {@link #objectionToReader} can be asked yet. */
    boolean canJudge(@Nullable UUID other) {
        return isPinned(other) || ancestors != null;
    }

    /**
     * Whether the positions in a call that was made in that history must be judged. Not if this client was running there: it
     * has seen nothing beyond the fork point, and its caller may have a position of the new history from another client.
     */
    boolean isOrigin(@Nullable UUID made) {
        return made != null && made.equals(origin);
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

    /** Whether only plain vouches have followed that history, and their disks did not prove this position committed. */
    boolean isUnproved(@Nullable UUID other, Position position) {
        return other != null
                && !other.equals(history)
                && ancestor(other)
                        .filter(left -> left.followers() == Ancestor.Followers.EVERYONE && !left.allowsReader(position))
                        .isPresent();
    }

    /** Why a position of that history may mean other events in the pinned one, or null if it does not. */
    @Nullable
    Invalid objectionToReader(@Nullable UUID other, Position position) {
        return objectionToReader(other, position, 0);
    }

    /** @param term of an entry that that history committed at or after the position, or 0 */
    @Nullable
    Invalid objectionToReader(@Nullable UUID other, Position position, long term) {
        if (other == null || other.equals(history)) return null;
        Ancestor ancestor = ancestor(other).orElse(null);
        if (ancestor != null && ancestor.allowsReader(position, term)) return null;
        String why = ancestor == null || ancestor.followers() == Ancestor.Followers.NOBODY
                ? "which does not take its place"
                : "which is the same only up to " + ancestor.sharedThrough();
        return otherHistory(
                "after",
                "%s is a position of the history %s. The cluster's is %s, %s. Drop what was built from it, and start over. If it is of the later history, give the client or the subscription that one"
                        .formatted(position, other, history, why));
    }

    private Optional<Ancestor> ancestor(UUID other) {
        return Ancestor.named(other, ancestors());
    }

    private static Invalid otherHistory(String field, String message) {
        return new Invalid(Invalid.Kind.OTHER_HISTORY, field, message);
    }
}
