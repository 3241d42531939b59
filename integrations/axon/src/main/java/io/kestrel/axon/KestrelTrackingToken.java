package io.kestrel.axon;

import java.beans.ConstructorProperties;
import java.util.Objects;
import java.util.UUID;
import org.axonframework.eventsourcing.eventstore.EventStoreException;
import org.axonframework.messaging.eventhandling.processing.streaming.token.GlobalSequenceTrackingToken;
import org.axonframework.messaging.eventhandling.processing.streaming.token.TrackingToken;
import org.jspecify.annotations.Nullable;

/**
 * The position of the last event seen, and the history in which it means that. After a restore the same position may
 * hold another event, so the engine refuses to stream from a token of the earlier history.
 *
 * <p>When a processor is reset, Axon compares its old token with the new ones, to tell replays from new events. Across
 * histories that goes by the time of commit: a restore keeps the times of its events, and whatever follows is later.
 */
public final class KestrelTrackingToken extends GlobalSequenceTrackingToken {
    private final UUID history;
    private final @Nullable Long committedMillis;

    public KestrelTrackingToken(UUID history, long globalIndex) {
        this(history, globalIndex, null);
    }

    /** @param committedMillis when the event at that position was committed, if that is known */
    @ConstructorProperties({"history", "globalIndex", "committedMillis"})
    public KestrelTrackingToken(UUID history, long globalIndex, @Nullable Long committedMillis) {
        super(globalIndex);
        this.history = Objects.requireNonNull(history);
        this.committedMillis = committedMillis;
    }

    public @Nullable Long getCommittedMillis() {
        return committedMillis;
    }

    public UUID getHistory() {
        return history;
    }

    /** @throws EventStoreException for tokens of two histories if one has no time, since their positions prove nothing */
    @Override
    public boolean covers(@Nullable TrackingToken other) {
        if (!(other instanceof KestrelTrackingToken token)
                || token.history.equals(history)
                || Math.min(getGlobalIndex(), token.getGlobalIndex()) <= 0) return super.covers(other);
        if (committedMillis == null || token.committedMillis == null) {
            throw new EventStoreException(
                    "The token at %s has no time, so replays cannot be told from new events. Reset the processor from a token of the new history, at that position or at the last that the restore kept, whichever is lower. See docs/integrations.md."
                            .formatted(committedMillis == null ? this : token));
        }
        return committedMillis.equals(token.committedMillis)
                ? super.covers(other)
                : committedMillis > token.committedMillis;
    }

    @Override
    public KestrelTrackingToken offsetBy(int offset) {
        return new KestrelTrackingToken(history, getGlobalIndex() + offset);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KestrelTrackingToken token
                && token.history.equals(history)
                && token.getGlobalIndex() == getGlobalIndex();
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
