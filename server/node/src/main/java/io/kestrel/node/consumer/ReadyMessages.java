package io.kestrel.node.consumer;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's READY messages, and which of them goes out next.
 *
 * <p>A message that kills its worker's process times out together with all else that the worker had. If those went out together again,
 * they would all be parked. So {@linkplain OpenMessage#isSuspect suspects} take turns, while the other messages flow as usual. A turn
 * ends with its delivery, or after an equal share of {@code ackWithin}, so that suspects that hang delay each other little.
 *
 * <p>A crash may take longer than that share. So no other suspect is out during a last attempt, unless suspects keep timing out even so.
 */
final class ReadyMessages {
    /** An outage can make thousands of suspects. Those share turns, in about so many groups. */
    private static final int GROUPS = 16;
    /** So many last attempts in a row that time out show an outage, in which a whole {@code ackWithin} for each would spare none. */
    private static final int TIMEOUTS_OF_AN_OUTAGE = 2;

    private final TreeSet<OpenMessage> ordinary =
            new TreeSet<>((one, other) -> Long.compare(one.position, other.position));
    private final LinkedHashSet<OpenMessage> suspects = new LinkedHashSet<>();
    private final Set<OpenMessage> leasedSuspects = new HashSet<>();
    private @Nullable OpenMessage hasTheTurn;
    private long turnBeganNanos;
    private @Nullable OpenMessage onLastAttempt;
    private int lastAttemptsTimedOut;
    /** The two kinds alternate, since a suspect takes a whole answer. */
    private boolean lastWasSuspect;

    void add(OpenMessage message) {
        (message.isSuspect ? suspects : ordinary).add(message);
    }

    /** It is leaving its state, whichever that is. */
    void remove(OpenMessage message) {
        if (message.equals(hasTheTurn)) hasTheTurn = null;
        if (message.state == OpenMessage.State.READY && !ordinary.remove(message)) suspects.remove(message);
        if (!leasedSuspects.remove(message)) return;
        if (message.equals(onLastAttempt)) {
            onLastAttempt = null;
            lastAttemptsTimedOut++;
        }
        if (message.delivery == OpenMessage.Delivery.HANDED_OVER || (suspects.isEmpty() && leasedSuspects.isEmpty()))
            lastAttemptsTimedOut = 0;
    }

    /** Without the suspects, which must not keep the consumer from reading on. */
    int backlog() {
        return ordinary.size();
    }

    @Nullable
    OpenMessage next(Demand demand, int maxAttempts) {
        OpenMessage oldest = firstFitting(ordinary, demand);
        if (hasTheTurn != null || (oldest != null && lastWasSuspect)) return oldest;
        return firstFitting(suspects, demand) instanceof OpenMessage suspect && mayBegin(suspect, maxAttempts)
                ? suspect
                : oldest;
    }

    private boolean mayBegin(OpenMessage suspect, int maxAttempts) {
        return leasedSuspects.isEmpty()
                || lastAttemptsTimedOut >= TIMEOUTS_OF_AN_OUTAGE
                || (onLastAttempt == null && !hasOneAttemptLeft(suspect, maxAttempts));
    }

    /** The next that may join the messages that have just been dealt. A suspect's last attempt shares no answer. */
    @Nullable
    OpenMessage nextInAnswer(Demand demand, OpenMessage last, int dealt, int maxAttempts) {
        if (!last.isSuspect) return firstFitting(ordinary.tailSet(last), demand);
        if (dealt >= suspects.size() / GROUPS || hasOneAttemptLeft(last, maxAttempts)) return null;
        OpenMessage next = firstFitting(suspects, demand);
        return next == null || hasOneAttemptLeft(next, maxAttempts) ? null : next;
    }

    /** For a demand that has got nothing: the position of a message that is too large for it, or zero. */
    long tooLargeFor(Demand demand) {
        if (!ordinary.isEmpty() && !demand.fits(ordinary.first())) return ordinary.first().position;
        return suspects.isEmpty() || demand.fits(suspects.getFirst()) ? 0 : suspects.getFirst().position;
    }

    private static boolean hasOneAttemptLeft(OpenMessage message, int maxAttempts) {
        return message.failures + 1 >= maxAttempts;
    }

    private static @Nullable OpenMessage firstFitting(Set<OpenMessage> messages, Demand demand) {
        for (OpenMessage message : messages) {
            if (demand.fits(message)) return message;
        }
        return null;
    }

    /** It has become LEASED. */
    void onDealt(OpenMessage message, int maxAttempts, long nowNanos) {
        lastWasSuspect = message.isSuspect;
        if (!message.isSuspect) return;
        leasedSuspects.add(message);
        if (hasOneAttemptLeft(message, maxAttempts)) onLastAttempt = message;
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
