package io.kestrel.model;

import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * An earlier history that a cluster's log has come from, and who may carry on from it. A node has worked that out over
 * every fork between the two, so only this one ancestor need be looked at.
 *
 * @param cause why the next history began
 * @param fork the last entry that the next history took over from this one
 * @param sharedThrough the positions up to here mean the same events in this history and in the cluster's
 * @param sameCluster false if a restore lies between the two whose parent was not declared dead, as in a rehearsal
 * @param terms of the entries beyond {@code sharedThrough} that plain vouches kept
 * @param forgotten by the word of the node's operator, no caller holds a lost position of this history
 */
public record Ancestor(
        UUID history,
        Cause cause,
        ForkPoint fork,
        Position sharedThrough,
        Followers followers,
        boolean sameCluster,
        List<TermEnd> terms,
        boolean forgotten) {
    public Ancestor {
        terms = List.copyOf(terms);
    }

    public Ancestor(
            UUID history,
            Cause cause,
            ForkPoint fork,
            Position sharedThrough,
            Followers followers,
            boolean sameCluster) {
        this(history, cause, fork, sharedThrough, followers, sameCluster, List.of(), false);
    }

    public Ancestor(
            UUID history,
            Cause cause,
            ForkPoint fork,
            Position sharedThrough,
            Followers followers,
            boolean sameCluster,
            List<TermEnd> terms) {
        this(history, cause, fork, sharedThrough, followers, sameCluster, terms, false);
    }

    public enum Cause {
        VOUCH,
        ACCEPTED_LOSS,
        RESTORE
    }

    /** Who may carry on, of those that have seen nothing beyond {@code sharedThrough}. From fewest to most. */
    public enum Followers {
        NOBODY,
        /** The callers of a client that appends may hold a lost position, and use it as an {@code after}. */
        READERS,
        EVERYONE
    }

    /**
     * @param entry its index in the log; 0 for a restore, since a backup has no indexes
     * @param position the last one up to that entry. Closed keys and rule changes take none, so it does not name the entry.
     * @param hash of the chain of batches up to that entry; empty if an earlier release did not record it
     */
    public record ForkPoint(long entry, Position position, String hash) {}

    /** @param position the last that the log has as of that term's last entry */
    public record TermEnd(long term, Position position) {}

    public Ancestor withTerms(List<TermEnd> kept) {
        return new Ancestor(history, cause, fork, sharedThrough, followers, sameCluster, kept, forgotten);
    }

    public Ancestor asForgotten() {
        return new Ancestor(history, cause, fork, sharedThrough, followers, sameCluster, terms, true);
    }

    public static Optional<Ancestor> named(UUID history, List<Ancestor> ancestors) {
        for (Ancestor each : ancestors) {
            if (each.history.equals(history)) return Optional.of(each);
        }
        return Optional.empty();
    }

    /** @param checkpoint the furthest position of this history that the reader has dealt with */
    public boolean allowsReader(Position checkpoint) {
        return allowsReader(checkpoint, 0);
    }

    /** @param term of an entry that this history committed at or after the checkpoint, or 0 */
    public boolean allowsReader(Position checkpoint, long term) {
        return followers != Followers.NOBODY && keptOf(checkpoint, term).equals(checkpoint);
    }

    /**
     * How much of this history, up to {@code seen}, is proved to be the same in the cluster's. No disk can prove the last commits
     * before a power cut, so beyond {@code sharedThrough} the caller brings the proof. Two logs that each have an entry of one
     * term at or after a position are both that leader's log up to there.
     *
     * @param term of an entry that this history committed at or after {@code seen}, or 0
     */
    public Position keptOf(Position seen, long term) {
        Position proved = sharedThrough;
        for (TermEnd end : terms) {
            if (end.term == term && end.position.isAfter(proved)) proved = end.position;
        }
        return seen.isAfter(proved) ? proved : seen;
    }

    /**
     * By the fork points, and so by the operator's word. A client must also pass {@link #confirms}.
     *
     * @param seen the furthest position of this history that the client has heard of, or been given
     * @param ancestors those that this is one of, the latest first
     */
    public boolean allowsAppender(Position seen, List<Ancestor> ancestors) {
        return followers == Followers.EVERYONE
                && ancestors.subList(0, ancestors.indexOf(this) + 1).stream()
                        .noneMatch(each -> seen.isAfter(each.fork.position));
    }

    /** As {@link #keptOf} proves. A node of the previous release lists no terms, which leaves the operator's word. */
    public boolean confirms(Position seen, long term) {
        return terms.isEmpty() || keptOf(seen, term).equals(seen);
    }
}
