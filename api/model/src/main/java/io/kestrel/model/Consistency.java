package io.kestrel.model;

import java.util.Objects;

/** How far a read must reach. */
public sealed interface Consistency {
    Consistency FRESH = new Fresh();
    Consistency ANY = new AtLeast(Position.START);

    static Consistency atLeast(Position position) {
        return new AtLeast(position);
    }

    /** Includes every append acknowledged before the read began. */
    record Fresh() implements Consistency {}

    /**
     * Reaches {@code position} or fails. Beyond that it may lag.
     *
     * <p>This, like {@link #ANY}, saves the round in which the leader confirms a fresh read, and works without a
     * majority. Off because the answer may miss acknowledged appends. Use it for displays, or with a position that you
     * know. The gain was not measured, and no journal entry covers it.
     */
    record AtLeast(Position position) implements Consistency {
        public AtLeast {
            Objects.requireNonNull(position, "position");
        }
    }
}
