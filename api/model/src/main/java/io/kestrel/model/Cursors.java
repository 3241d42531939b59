package io.kestrel.model;

import io.kestrel.model.AppendResult.Invalid;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * One history's numbering of its events by cursor. A fork may give a position to another event, but never a cursor, so a cursor
 * needs no history beside it.
 *
 * <p>It equals the position until the first fork. Beyond a fork it is {@code base + position - sharedThrough}, where the base is in
 * {@linkplain HistoryIds the id} of the history that began there. A cursor of what a fork did not keep is in no range, and is refused.
 *
 * <p>A fork that an earlier release began has no base, so the numbers beyond it may be of either history. After a restore or an
 * accepted loss they are all refused, until an operator declares the earlier history {@linkplain Ancestor#forgotten forgotten}.
 */
public final class Cursors {
    /** Of a history with no ancestors. */
    public static final Cursors UNFORKED = new Cursors(new UUID(0, 0), List.of());

    private final UUID history;
    private final List<Ancestor> ancestors;

    /** The latest first. */
    private final List<Range> ranges = new ArrayList<>();

    /** The last number below all bases that stands for the same position. */
    private final long plainThrough;

    /** The cursor {@code base + n} is the position {@code start + n}, as far as the position {@code keptThrough}. */
    private record Range(long base, long start, long keptThrough) {
        boolean has(long cursor) {
            return cursor >= base && cursor - base <= keptThrough - start;
        }
    }

    private Cursors(UUID history, List<Ancestor> ancestors) {
        this.history = history;
        this.ancestors = ancestors;
        long plain = HistoryIds.LEAST_BASE - 1;
        long kept = Long.MAX_VALUE;
        long nextStart = Long.MAX_VALUE;
        UUID child = history;
        for (Ancestor parent : ancestors) {
            long shared = parent.sharedThrough().value();
            boolean jumps = HistoryIds.hasBase(child);
            if (jumps) {
                // Otherwise a later fork has kept none of that history's own events.
                if (shared < nextStart) ranges.add(new Range(HistoryIds.baseOf(child), shared, kept));
                nextStart = shared;
            }
            boolean isGuarded =
                    jumps || (HistoryIds.isOfPreviousRelease(child) && parent.cause() != Ancestor.Cause.VOUCH);
            if (isGuarded && !parent.forgotten()) {
                plain = Math.min(plain, shared);
                kept = Math.min(kept, shared);
            } else if (jumps) {
                kept = Math.min(kept, parent.fork().position().value());
            }
            child = parent.history();
        }
        plainThrough = plain;
    }

    /** @param ancestors of that history, the parent first */
    public static Cursors of(UUID history, List<Ancestor> ancestors) {
        return ancestors.isEmpty() && !HistoryIds.hasParent(history)
                ? UNFORKED
                : new Cursors(history, List.copyOf(ancestors));
    }

    public static Cursors of(NodeStatus node) {
        return node.history() == null ? UNFORKED : of(node.history(), node.ancestors());
    }

    /** Whether the number is above all positions, and so is a cursor even where its history is named. */
    public static boolean isBeyondPositions(long number) {
        return number >= HistoryIds.LEAST_BASE;
    }

    /** If not, every number is its own position. */
    public boolean hasForks() {
        return !ancestors.isEmpty();
    }

    public long cursorOf(Position position) {
        long value = position.value();
        for (Range range : ranges) {
            if (value > range.start) return position.equals(Position.END) ? value : range.base + (value - range.start);
        }
        return value;
    }

    /** Empty if this history has not kept that cursor. The position may lie beyond the head. */
    public Optional<Position> find(long cursor) {
        if (!hasForks() || cursor <= plainThrough || cursor == Long.MAX_VALUE) return Optional.of(Position.of(cursor));
        for (Range range : ranges) {
            if (range.has(cursor)) return Optional.of(Position.of(range.start + (cursor - range.base)));
        }
        return Optional.empty();
    }

    /**
     * For a number that came with no history.
     *
     * @throws InvalidRequestException of the kind OTHER_HISTORY, if this history has not kept that cursor
     */
    public Position positionOf(String field, long cursor) {
        return find(cursor).orElseThrow(() -> refusal(field, cursor));
    }

    /** For a number that came with this history's id. It is a position, unless it can only be a cursor. */
    public Position positionOfNamed(String field, long number) {
        return isBeyondPositions(number) ? positionOf(field, number) : Position.of(number);
    }

    /** No cursor that this history or an ancestor is known to have given lies above this. */
    long highest(Position head) {
        long highest = Math.max(cursorOf(head), HistoryIds.hasBase(history) ? HistoryIds.baseOf(history) : 0);
        for (int i = 0; i < ancestors.size() - 1; i++) {
            UUID forked = ancestors.get(i).history();
            if (HistoryIds.hasBase(forked)) highest = Math.max(highest, HistoryIds.baseOf(forked));
        }
        return highest;
    }

    private InvalidRequestException refusal(String field, long cursor) {
        String remedy = isBeyondPositions(cursor)
                ? "It is of events that a restore, a vouch or an accepted loss may have lost. Drop what was built from them, and read again"
                : remedyForAPosition(Position.of(cursor));
        return new InvalidRequestException(new Invalid(
                Invalid.Kind.OTHER_HISTORY,
                field,
                "%d is no cursor of the history %s. %s".formatted(cursor, history, remedy)));
    }

    /** It offers to forget no more than it must, and no cursor where an earlier release's fork has given none. */
    private String remedyForAPosition(Position sent) {
        Ancestor ended = ancestors.stream()
                .filter(each -> sent.isAfter(each.sharedThrough()))
                .findFirst()
                .orElseThrow();
        return "A restore, a vouch or an accepted loss may have given the positions beyond %d to other events. %s its history (Kestrel-History, --history). Or, once no caller holds a position from before, start the nodes with --forget-history %s"
                .formatted(
                        plainThrough,
                        cursorOf(sent) == sent.value()
                                ? "Name"
                                : "Send the cursor that came with the position, or name",
                        ended.history());
    }
}
