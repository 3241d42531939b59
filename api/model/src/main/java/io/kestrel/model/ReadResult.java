package io.kestrel.model;

import java.util.List;

/**
 * The answer to a {@link Read}, as of {@code head}, which never splits an append or a group.
 *
 * @param matches one for each selection, in order
 */
public record ReadResult(Position head, List<Matches> matches) {
    public ReadResult {
        matches = List.copyOf(matches);
    }

    /** The answer to the first selection, for reads that have only one. */
    public Matches first() {
        return matches.get(0);
    }
}
