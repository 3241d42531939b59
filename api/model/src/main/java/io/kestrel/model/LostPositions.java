package io.kestrel.model;

import io.kestrel.model.AppendResult.Invalid;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The positions that a restore or an accepted loss may have given to other events: all beyond the fork point. A caller that sends one
 * as an {@code after}, and does not name its history, is sure to have seen this log only up to the fork point. So its clause stands only
 * if nothing matches between the two. It then means the same whichever history the position is of.
 */
public record LostPositions(Position fork) {
    /** RFC 9562 leaves the meaning of this version to whoever makes the UUID. */
    private static final int GUARDED_VERSION = 8;

    private static final int VERSION_SHIFT = 12;

    /** Its version tells the history from one that an earlier release began. The id reaches every node and backup, so no file changes. */
    public static UUID newHistory() {
        UUID random = UUID.randomUUID();
        long high = random.getMostSignificantBits() & ~(0xFL << VERSION_SHIFT);
        return new UUID(high | ((long) GUARDED_VERSION << VERSION_SHIFT), random.getLeastSignificantBits());
    }

    /**
     * Empty unless a restore or an accepted loss began a {@link #newHistory}. A plain vouch is an operator's word that no position was lost. After a
     * fork of an earlier release, callers have long gone on with positions of the new history.
     *
     * @param ancestors of that history, the parent first
     */
    public static Optional<LostPositions> of(@Nullable UUID history, List<Ancestor> ancestors) {
        LostPositions earliest = null;
        UUID child = history;
        for (Ancestor ancestor : ancestors) {
            if (ancestor.cause() != Ancestor.Cause.VOUCH && child != null && child.version() == GUARDED_VERSION)
                earliest = new LostPositions(ancestor.sharedThrough());
            child = ancestor.history();
        }
        return Optional.ofNullable(earliest);
    }

    /** For the operator who ends that history. */
    public static String noteAbout(UUID ended) {
        return "Programs that send an 'after' with no history, such as UmaDB's clients, are refused wherever it could pass over an event. Once they have dropped their positions, or if nothing was lost, start the nodes with --forget-history "
                + ended + ".";
    }

    /** A fresh read of the newest match that each clause may not have seen, and would pass over. */
    public Read passedOverBy(List<Clause> clauses) {
        List<Selection> gaps = beyondTheFork(clauses).stream()
                .map(clause -> Selection.newest(clause.query()).after(fork).before(next(clause.after())))
                .toList();
        return new Read(gaps, Consistency.FRESH);
    }

    /**
     * @param passedOver the answer to {@link #passedOverBy}
     * @param remedy how the caller can name a history
     * @throws InvalidRequestException unless every clause stands
     */
    public void requireNone(List<Clause> clauses, ReadResult passedOver, String remedy) {
        List<Clause> doubted = beyondTheFork(clauses);
        for (int i = 0; i < doubted.size(); i++) {
            Position after = doubted.get(i).after();
            // The log could reach it before the append is judged, with a match that this read has not seen.
            if (after.isAfter(passedOver.head()))
                throw new InvalidRequestException(new Invalid(
                        Invalid.Kind.BEYOND_HEAD,
                        "after",
                        "is %s, but the log ends at %s; use the head of a read".formatted(after, passedOver.head())));
            var unseen = passedOver.matches().get(i).newest();
            if (unseen != null)
                throw new InvalidRequestException(new Invalid(
                        Invalid.Kind.OTHER_HISTORY,
                        "after",
                        "%s names no history, and would pass over the event at %s. A restore or an accepted loss has given the positions beyond %s to other events. %s"
                                .formatted(after, unseen.position(), fork, remedy)));
        }
    }

    public List<Clause> beyondTheFork(List<Clause> clauses) {
        return clauses.stream().filter(clause -> clause.after().isAfter(fork)).toList();
    }

    private static Position next(Position position) {
        return position.value() == Long.MAX_VALUE ? position : Position.of(position.value() + 1);
    }
}
