package io.kestrel.model;

/** How far a read must reach. */
public sealed interface Consistency {
    Consistency FRESH = new Fresh();
    Consistency ANY = new AtLeast(Position.START);

    static Consistency atLeast(Position position) {
        return new AtLeast(position);
    }

    /** Includes every append acknowledged before the read began. */
    record Fresh() implements Consistency {}

    /** Reaches {@code position} or fails. Beyond that it may lag. */
    record AtLeast(Position position) implements Consistency {}
}
