package io.kestrel.axon;

import static java.util.Comparator.naturalOrder;
import static java.util.function.BinaryOperator.maxBy;
import static java.util.stream.Collectors.toMap;

import io.kestrel.model.Position;
import java.beans.ConstructorProperties;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.axonframework.eventsourcing.eventstore.EventStoreException;
import org.axonframework.messaging.eventhandling.processing.streaming.token.GlobalSequenceTrackingToken;
import org.axonframework.messaging.eventhandling.processing.streaming.token.ReplayToken;
import org.axonframework.messaging.eventhandling.processing.streaming.token.TrackingToken;
import org.jspecify.annotations.Nullable;

/**
 * The cursor of the last event seen, and its history. In a later history the same position may
 * hold another event, so the engine streams from a token of an earlier one only if the cluster allows its readers that.
 *
 * <p>When a processor is reset, Axon compares its old token with the new ones, to tell replays from new events. Across
 * histories, the old token counts only as far as the fork point.
 */
public final class KestrelTrackingToken extends GlobalSequenceTrackingToken {
    private final UUID history;

    /** The position of that cursor, by which tokens of two histories are compared. */
    private final long place;

    private final long term;
    private final Map<UUID, Long> forks;

    /** Null in a token that was stored. Axon compares those with tokens that come from the engine, which have it. */
    private final transient @Nullable Ancestry ancestry;

    /** Axon opens one stream for all segments, from their lower bound. These are the tokens of the furthest, by history. */
    private final transient @Nullable Map<UUID, KestrelTrackingToken> furthest;

    /** @param globalIndex a cursor, or a position of that history */
    public KestrelTrackingToken(UUID history, long globalIndex) {
        this(history, globalIndex, null, null, null);
    }

    /** For a converter. Only a token that an earlier release stored has {@code committedMillis}, and it has no term or forks. */
    @ConstructorProperties({"history", "globalIndex", "committedMillis", "term", "forks"})
    public KestrelTrackingToken(
            UUID history,
            long globalIndex,
            @Nullable Long committedMillis,
            @Nullable Long term,
            @Nullable Map<UUID, Long> forks) {
        this(history, globalIndex, term == null ? 0 : term, forks == null ? Map.of() : forks, null, null);
    }

    KestrelTrackingToken(
            UUID history,
            long globalIndex,
            long term,
            Map<UUID, Long> forks,
            @Nullable Ancestry ancestry,
            @Nullable Map<UUID, KestrelTrackingToken> furthest) {
        super(Forks.cursorOf(history, forks, globalIndex));
        this.place = Forks.positionOf(history, forks, globalIndex);
        this.history = Objects.requireNonNull(history);
        this.term = term;
        this.forks = Map.copyOf(forks);
        this.ancestry = ancestry;
        this.furthest = furthest;
    }

    public UUID getHistory() {
        return history;
    }

    /** Of an entry that was committed at or after its position, or 0. It proves that a vouch has kept that position. */
    public long getTerm() {
        return term;
    }

    /** How far each ancestor of its history is the same as that. A restored backup may be of one of them. */
    public Map<UUID, Long> getForks() {
        return forks;
    }

    long place() {
        return place;
    }

    /** Each token whose position must still mean the same, if a stream is to begin at this one. */
    Map<UUID, KestrelTrackingToken> checkpoints() {
        return furthest == null ? Map.of(history, this) : furthest;
    }

    private Map<UUID, Long> checkpointPositions() {
        return checkpoints().values().stream().collect(toMap(token -> token.history, token -> token.getGlobalIndex()));
    }

    /** @throws EventStoreException if the two histories have no fork point, or this token may not carry on without a reset */
    @Override
    public boolean covers(@Nullable TrackingToken other) {
        if (!(other instanceof KestrelTrackingToken token)) return super.covers(other);
        if (token.history.equals(history))
            return withForksOf(token).getGlobalIndex()
                    >= token.withForksOf(this).getGlobalIndex();
        if (Math.min(place, token.place) <= 0 || (ancestry == null && token.ancestry == null))
            return place >= token.place;
        if (placeOf(token).orElse(null) instanceof Long theirs) return place >= theirs;
        if (token.placeOf(this).orElse(null) instanceof Long own) {
            // Axon shows the engine no token while any segment is at its start, so this is the only check of the
            // others.
            if (!isAskedAsTheTokenAtAReset())
                Objects.requireNonNull(token.ancestry).requireValid(this, token.history);
            return own >= token.place;
        }
        throw new EventStoreException(
                "No fork point is known between %s and %s, so replays cannot be told from new events. Reset the processor from a token of the new history, at its old position or at the last that was kept, whichever is lower. See integrations/axon/README.md."
                        .formatted(this, token));
    }

    /**
     * Axon asks a segment's own token, and the one that a reset has put aside, the same question about the same object. Only the caller
     * differs. A {@link ReplayToken}'s own {@code covers} asks the token that it has come to.
     */
    private static boolean isAskedAsTheTokenAtAReset() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(ReplayToken.class.getName())
                        && !frame.getMethodName().equals("covers")));
    }

    /** One that was made by hand has no forks, and so knows only its cursor or only its position. */
    private KestrelTrackingToken withForksOf(KestrelTrackingToken other) {
        return forks.isEmpty() && !other.forks.isEmpty() && history.equals(other.history)
                ? new KestrelTrackingToken(history, getGlobalIndex(), term, other.forks, ancestry, furthest)
                : this;
    }

    /** How far into this token's history the reader of a related history's token has seen. */
    private Optional<Long> placeOf(KestrelTrackingToken other) {
        if (ancestry == null) return Optional.empty();
        long seen = other.place;
        Optional<Long> inAnAncestor = keptOf(ancestry, other.history, seen, other.term);
        // The token of a running engine is not the one that was left behind.
        if (inAnAncestor.isPresent() || other.ancestry != null) return inAnAncestor;
        return other.forks.entrySet().stream()
                .flatMap(fork -> keptOf(ancestry, fork.getKey(), Math.min(seen, fork.getValue()), 0).stream())
                .max(Long::compare);
    }

    private Optional<Long> keptOf(Ancestry known, UUID earlier, long seen, long seenTerm) {
        if (earlier.equals(history)) return Optional.of(seen);
        return known.find(earlier, history)
                .map(ancestor -> ancestor.keptOf(Position.of(seen), seenTerm).value());
    }

    @Override
    public TrackingToken lowerBound(TrackingToken other) {
        if (!(other instanceof KestrelTrackingToken token)) return super.lowerBound(other);
        Map<UUID, KestrelTrackingToken> both = new HashMap<>(checkpoints());
        token.checkpoints().forEach((id, checkpoint) -> both.merge(id, checkpoint, maxBy(naturalOrder())));
        KestrelTrackingToken own = withForksOf(token);
        KestrelTrackingToken theirs = token.withForksOf(this);
        KestrelTrackingToken lower = theirs.place < own.place ? theirs : own;
        return new KestrelTrackingToken(
                lower.history, lower.place, lower.term, lower.forks, lower.ancestry, Map.copyOf(both));
    }

    /** Axon moves each half of a merged segment on by this. A half that is further only by what was lost must not stay behind. */
    @Override
    public TrackingToken upperBound(TrackingToken other) {
        if (!(other instanceof KestrelTrackingToken token)) return super.upperBound(other);
        if (!covers(token)) return token;
        if (token.history.equals(history)) return this;
        long kept = token.placeOf(this).orElse(place);
        return kept < place
                ? new KestrelTrackingToken(token.history, kept, 0, token.forks, token.ancestry, null)
                : this;
    }

    @Override
    public KestrelTrackingToken offsetBy(int offset) {
        return new KestrelTrackingToken(history, place + offset, offset > 0 ? 0 : term, forks, ancestry, null);
    }

    /** A bound that takes in a further checkpoint differs, so that Axon opens its stream again, and the engine checks it. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KestrelTrackingToken token
                && token.history.equals(history)
                && token.getGlobalIndex() == getGlobalIndex()
                && token.checkpointPositions().equals(checkpointPositions());
    }

    @Override
    public int hashCode() {
        return Objects.hash(history, getGlobalIndex());
    }

    @Override
    public String toString() {
        return "position " + place + " of history " + history;
    }
}
