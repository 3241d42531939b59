package io.kestrel.node.consumer;

import java.util.LinkedHashSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's READY messages, and which of them goes out next.
 *
 * <p>A message that kills its worker's process times out together with all else that the worker had. If those went out together again,
 * they would all be parked. So {@linkplain OpenMessage#isSuspect suspects} take turns, while the other messages flow as usual. A turn
 * ends with its delivery, or after an equal share of {@code ackWithin}, so that suspects that hang delay each other little.
 */
final class ReadyMessages {
    /** An outage can make thousands of suspects. Those share turns, in about so many groups. */
    private static final int GROUPS = 16;

    private final TreeSet<OpenMessage> ordinary =
            new TreeSet<>((one, other) -> Long.compare(one.position, other.position));
    private final LinkedHashSet<OpenMessage> suspects = new LinkedHashSet<>();
    private @Nullable OpenMessage hasTheTurn;
    private long turnBeganNanos;
    /** The two kinds alternate, since a suspect takes a whole answer. */
    private boolean lastWasSuspect;

    void add(OpenMessage message) {
        (message.isSuspect ? suspects : ordinary).add(message);
    }

    /** It is leaving its state, whichever that is. */
    void remove(OpenMessage message) {
        if (message.equals(hasTheTurn)) hasTheTurn = null;
        if (message.state == OpenMessage.State.READY && !ordinary.remove(message)) suspects.remove(message);
    }

    /** Without the suspects, which must not keep the consumer from reading on. */
    int backlog() {
        return ordinary.size();
    }

    @Nullable
    OpenMessage next() {
        boolean isSuspectsTurn = hasTheTurn == null && !suspects.isEmpty() && (ordinary.isEmpty() || !lastWasSuspect);
        return isSuspectsTurn ? suspects.getFirst() : oldestOrdinary();
    }

    /** The next that may join the messages that have just been dealt. A suspect's last attempt shares no answer. */
    @Nullable
    OpenMessage nextInAnswer(OpenMessage last, int dealt, int maxAttempts) {
        if (!last.isSuspect) return oldestOrdinary();
        if (dealt >= suspects.size() / GROUPS) return null;
        OpenMessage next = suspects.getFirst();
        return Math.max(last.failures, next.failures) + 1 < maxAttempts ? next : null;
    }

    private @Nullable OpenMessage oldestOrdinary() {
        return ordinary.isEmpty() ? null : ordinary.first();
    }

    /** It has become LEASED. */
    void onDealt(OpenMessage message, long nowNanos) {
        lastWasSuspect = message.isSuspect;
        if (!message.isSuspect) return;
        hasTheTurn = message;
        turnBeganNanos = nowNanos;
    }

    void onTime(long nowNanos, long ackWithinNanos) {
        if (nanosToNextTurn(nowNanos, ackWithinNanos) <= 0) hasTheTurn = null;
    }

    /** {@link Long#MAX_VALUE} if no suspect waits for a turn to end. */
    long nanosToNextTurn(long nowNanos, long ackWithinNanos) {
        if (hasTheTurn == null || suspects.isEmpty()) return Long.MAX_VALUE;
        return turnBeganNanos + ackWithinNanos / (suspects.size() + 1) - nowNanos;
    }
}
