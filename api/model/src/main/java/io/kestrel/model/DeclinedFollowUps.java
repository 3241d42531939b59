package io.kestrel.model;

import java.time.Instant;
import java.util.List;

/**
 * One page of the follow-ups that a rule has declined, and that have been neither retried nor dismissed.
 *
 * @param followUps in the order of their positions. Only an empty page shows the end.
 * @param unsettled how many there are in all
 * @param unlisted how many of those an earlier release declined, and the leader has yet to find in the log
 */
public record DeclinedFollowUps(List<Entry> followUps, long unsettled, long unlisted) {
    /** Of one entry's types, and of its tags. */
    public static final int MOST_NAMES = 20;

    /**
     * @param position the last of the append that carries it
     * @param types the first few that its events have, like {@code tags}. Both are empty if it is too large for the node that answers.
     */
    public record Entry(Position position, Instant due, String reason, List<String> types, List<String> tags) {
        public Entry {
            types = List.copyOf(types);
            tags = List.copyOf(tags);
        }
    }

    public DeclinedFollowUps {
        followUps = List.copyOf(followUps);
    }
}
