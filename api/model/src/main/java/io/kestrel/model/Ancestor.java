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
 */
public record Ancestor(
        UUID history, Cause cause, ForkPoint fork, Position sharedThrough, Followers followers, boolean sameCluster) {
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

    public static Optional<Ancestor> named(UUID history, List<Ancestor> ancestors) {
        return ancestors.stream().filter(each -> each.history.equals(history)).findFirst();
    }

    /** @param checkpoint the furthest position of this history that the reader has dealt with */
    public boolean allowsReader(Position checkpoint) {
        return followers != Followers.NOBODY && !checkpoint.isAfter(sharedThrough);
    }

    /**
     * A client goes by the fork points, and so by the operator's word: no disk can prove the last commits before a power cut.
     *
     * @param seen the furthest position of this history that the client has heard of, or been given
     * @param ancestors those that this is one of, the latest first
     */
    public boolean allowsAppender(Position seen, List<Ancestor> ancestors) {
        return followers == Followers.EVERYONE
                && ancestors.subList(0, ancestors.indexOf(this) + 1).stream()
                        .noneMatch(each -> seen.isAfter(each.fork.position));
    }
}
