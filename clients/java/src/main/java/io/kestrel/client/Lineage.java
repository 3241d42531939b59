package io.kestrel.client;

import io.kestrel.model.Ancestor;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Cursors;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A history and its ancestors, and what a caller's number means there. It never changes, so any thread may use it. */
final class Lineage {
    /** Of a client of one node, which sends cursors as they are and leaves the node to judge them. */
    static final Lineage NONE = new Lineage(null, List.of(), List.of(), null);

    /** A history that the client has left. It did so only because the positions up to {@code seen} were kept. */
    record Crossing(Lineage left, Position seen) {}

    final @Nullable UUID history;

    /** The parent first. */
    final List<Ancestor> ancestors;

    private final Cursors cursors;
    private final List<Crossing> crossings;

    /**
     * A fork of an earlier release made no jump. Beyond one, only the history that the client was given tells that a number may be from
     * before it. Null if the client has run there, and so would have been stopped by a loss.
     */
    private final @Nullable Ancestor storedIn;

    Lineage(@Nullable UUID history, List<Ancestor> ancestors, List<Crossing> crossings, @Nullable UUID given) {
        this.history = history;
        this.ancestors = ancestors;
        this.crossings = crossings;
        this.cursors = history == null ? Cursors.UNFORKED : Cursors.of(history, ancestors);
        boolean ranThere = !crossings.isEmpty() && crossings.get(0).seen.isAfter(Position.START);
        this.storedIn = given == null || ranThere
                ? null
                : Ancestor.named(given, ancestors)
                        .filter(ancestor -> !ancestor.forgotten())
                        .orElse(null);
    }

    boolean hasForks() {
        return cursors.hasForks();
    }

    /** For a position of this history. Up to the first fork it is its own cursor, and needs no origin. */
    Position handOut(Position position) {
        if (history == null
                || !hasForks()
                || !position.isAfter(ancestors.get(ancestors.size() - 1).sharedThrough())) return position;
        long jump = cursors.cursorOf(position) - position.value();
        return new Position(position.value(), new Position.Origin(history, jump));
    }

    /** The number as a position of the history that is named, unless it can only be a cursor. */
    Position positionIn(UUID named, long number) {
        Position plain = Position.of(number);
        if (Cursors.isBeyondPositions(number)) return plain;
        return objectionToReader(named, plain, 0) == null
                ? handOut(plain)
                : new Position(number, new Position.Origin(named, 0));
    }

    /**
     * The number to send for a cursor, or for a position that keeps its history.
     *
     * @param term of an entry that was committed at or after it, or 0
     * @throws InvalidRequestException if it may mean other events in this history
     */
    long valueOf(String field, Position given, long term) {
        Position.Origin origin = given.origin();
        if (history == null) return given.cursor();
        // It may be of a later history. A node of that will turn the call away, and the client then moves on.
        if (origin == null || (!knows(origin.history()) && Cursors.isBeyondPositions(given.cursor())))
            return hasForks() ? positionOf(field, given.cursor(), term).value() : given.cursor();
        for (Crossing crossing : crossings) {
            if (origin.history().equals(crossing.left.history) && !given.isAfter(crossing.seen)) return given.value();
        }
        requireKept(origin.history(), given, term);
        return given.value();
    }

    private boolean knows(UUID other) {
        return other.equals(history) || Ancestor.named(other, ancestors).isPresent();
    }

    private Position positionOf(String field, long cursor, long term) {
        Position position = cursors.find(cursor)
                .or(() -> keptByAVouch(cursor, term))
                .orElseGet(() -> cursors.positionOf(field, cursor));
        if (storedIn != null && !Cursors.isBeyondPositions(cursor)) requireKept(storedIn.history(), position, term);
        return position;
    }

    /** No disk can prove the last commits before a power cut, so the client or its caller must. */
    private Optional<Position> keptByAVouch(long cursor, long term) {
        for (Crossing crossing : crossings) {
            Optional<Position> seen = crossing.left.cursors.find(cursor).filter(at -> !at.isAfter(crossing.seen));
            if (seen.isPresent()) return seen;
        }
        for (int i = 0; i < ancestors.size(); i++) {
            Ancestor ancestor = ancestors.get(i);
            List<Ancestor> earlier = ancestors.subList(i + 1, ancestors.size());
            // The later fork then hides where that history's own cursors began.
            if (!earlier.isEmpty()
                    && !ancestor.sharedThrough().isAfter(earlier.get(0).sharedThrough())) continue;
            Optional<Position> proved = Cursors.of(ancestor.history(), earlier)
                    .find(cursor)
                    .filter(at -> at.isAfter(ancestor.sharedThrough()) && ancestor.allowsReader(at, term));
            if (proved.isPresent()) return proved;
        }
        return Optional.empty();
    }

    private void requireKept(UUID named, Position position, long term) {
        Invalid objection = objectionToReader(named, position, term);
        if (objection != null) throw new InvalidRequestException(objection);
    }

    /**
     * Why a position of the history that is named may mean other events in this one, or null if it does not.
     *
     * @param term of an entry that that history committed at or after the position, or 0
     */
    @Nullable
    Invalid objectionToReader(UUID named, Position position, long term) {
        if (named.equals(history)) return null;
        Ancestor ancestor = Ancestor.named(named, ancestors).orElse(null);
        if (ancestor != null && ancestor.allowsReader(position, term)) return null;
        String why = ancestor == null || ancestor.followers() == Ancestor.Followers.NOBODY
                ? "which does not take its place"
                : "which is the same only up to " + ancestor.sharedThrough();
        return new Invalid(
                Invalid.Kind.OTHER_HISTORY,
                "after",
                "%s is a position of the history %s. The cluster's is %s, %s. Drop what was built from it, and start over. If it is of the later history, give the client or the subscription that one"
                        .formatted(position, named, history, why));
    }

    /** Whether only plain vouches have followed that history, and their disks did not prove this position committed. */
    boolean isUnproved(UUID named, Position position) {
        return Ancestor.named(named, ancestors)
                .filter(left -> left.followers() == Ancestor.Followers.EVERYONE && !left.allowsReader(position))
                .isPresent();
    }
}
