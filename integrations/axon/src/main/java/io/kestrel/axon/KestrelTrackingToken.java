package io.kestrel.axon;

import io.kestrel.model.Ancestor;
import java.beans.ConstructorProperties;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.axonframework.eventsourcing.eventstore.EventStoreException;
import org.axonframework.messaging.eventhandling.processing.streaming.token.GlobalSequenceTrackingToken;
import org.axonframework.messaging.eventhandling.processing.streaming.token.TrackingToken;
import org.jspecify.annotations.Nullable;

/**
 * The position of the last event seen, and the history in which it means that. In a later history the same position may
 * hold another event, so the engine streams from a token of an earlier one only if the cluster allows its readers that.
 *
 * <p>When a processor is reset, Axon compares its old token with the new ones, to tell replays from new events. Across
 * histories, the old token counts only as far as the fork point.
 */
public final class KestrelTrackingToken extends GlobalSequenceTrackingToken {
    private final UUID history;

    /** Null in a token that was stored. Axon compares those with tokens that come from the engine, which have it. */
    private final transient @Nullable Ancestry ancestry;

    /** Axon opens one stream for all segments, from their lower bound. This is how far the furthest has come, by history. */
    private final transient @Nullable Map<UUID, Long> furthest;

    public KestrelTrackingToken(UUID history, long globalIndex) {
        this(history, globalIndex, null, null);
    }

    /** @param committedMillis only in tokens that an earlier release stored */
    @ConstructorProperties({"history", "globalIndex", "committedMillis"})
    public KestrelTrackingToken(UUID history, long globalIndex, @Nullable Long committedMillis) {
        this(history, globalIndex);
    }

    KestrelTrackingToken(
            UUID history, long globalIndex, @Nullable Ancestry ancestry, @Nullable Map<UUID, Long> furthest) {
        super(globalIndex);
        this.history = Objects.requireNonNull(history);
        this.ancestry = ancestry;
        this.furthest = furthest;
    }

    public UUID getHistory() {
        return history;
    }

    /** Each position that must still mean the same, if a stream is to begin at this token. */
    Map<UUID, Long> checkpoints() {
        return furthest == null ? Map.of(history, getGlobalIndex()) : furthest;
    }

    /** @throws EventStoreException for tokens of two histories that have no fork point, since their positions prove nothing */
    @Override
    public boolean covers(@Nullable TrackingToken other) {
        if (!(other instanceof KestrelTrackingToken token)
                || token.history.equals(history)
                || Math.min(getGlobalIndex(), token.getGlobalIndex()) <= 0
                || (ancestry == null && token.ancestry == null)) return super.covers(other);
        if (placeOf(token).orElse(null) instanceof Long theirs) return getGlobalIndex() >= theirs;
        if (token.placeOf(this).orElse(null) instanceof Long own) return own >= token.getGlobalIndex();
        throw new EventStoreException(
                "No fork point is known between %s and %s, so replays cannot be told from new events. Reset the processor from a token of the new history, at its old position or at the last that was kept, whichever is lower. See docs/integrations.md."
                        .formatted(this, token));
    }

    /** How far into this token's history the reader of an ancestor's token has seen. */
    private Optional<Long> placeOf(KestrelTrackingToken earlier) {
        if (ancestry == null) return Optional.empty();
        return ancestry.find(earlier.history, history)
                .map(Ancestor::sharedThrough)
                .map(shared -> Math.min(shared.value(), earlier.getGlobalIndex()));
    }

    @Override
    public TrackingToken lowerBound(TrackingToken other) {
        if (!(other instanceof KestrelTrackingToken token)) return super.lowerBound(other);
        Map<UUID, Long> both = new HashMap<>(checkpoints());
        token.checkpoints().forEach((id, position) -> both.merge(id, position, Math::max));
        KestrelTrackingToken lower = token.getGlobalIndex() < getGlobalIndex() ? token : this;
        return new KestrelTrackingToken(lower.history, lower.getGlobalIndex(), lower.ancestry, Map.copyOf(both));
    }

    @Override
    public KestrelTrackingToken offsetBy(int offset) {
        return new KestrelTrackingToken(history, getGlobalIndex() + offset, ancestry, null);
    }

    /** A bound that takes in a further checkpoint differs, so that Axon opens its stream again, and the engine checks it. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KestrelTrackingToken token
                && token.history.equals(history)
                && token.getGlobalIndex() == getGlobalIndex()
                && token.checkpoints().equals(checkpoints());
    }

    @Override
    public int hashCode() {
        return Objects.hash(history, getGlobalIndex());
    }

    @Override
    public String toString() {
        return "position " + getGlobalIndex() + " of history " + history;
    }
}
