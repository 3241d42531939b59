package io.kestrel.axon;

import java.beans.ConstructorProperties;
import java.util.Objects;
import java.util.UUID;
import org.axonframework.messaging.eventhandling.processing.streaming.token.GlobalSequenceTrackingToken;
import org.jspecify.annotations.Nullable;

/**
 * The position of the last event seen, and the history in which it means that. After a restore the same position may
 * hold another event, so the engine refuses to stream from a token of the earlier history.
 *
 * <p>Tokens are ordered by position alone, because Axon compares old tokens with new ones when a processor is reset.
 */
public final class KestrelTrackingToken extends GlobalSequenceTrackingToken {
    private final UUID history;

    @ConstructorProperties({"history", "globalIndex"})
    public KestrelTrackingToken(UUID history, long globalIndex) {
        super(globalIndex);
        this.history = Objects.requireNonNull(history);
    }

    public UUID getHistory() {
        return history;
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
