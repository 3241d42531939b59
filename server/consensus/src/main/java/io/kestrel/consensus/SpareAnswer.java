package io.kestrel.consensus;

/** What a voter says to a spare that offers itself. */
public sealed interface SpareAnswer {
    /** It may be needed later. */
    record Noted() implements SpareAnswer {}

    /** It cannot become a voter as things are, for a reason that an operator can mend. */
    record Unusable(String reason) implements SpareAnswer {}

    /** It has a voter's folder, but no swap wants it. */
    record Unneeded() implements SpareAnswer {}

    record Invited(Invitation invitation) implements SpareAnswer {}
}
