package io.kestrel.client;

import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The messages and order keys that one worker's handlers are at. The leader keeps the order only while receipts hold, and a handler can
 * outlast its receipt: the leader may change, or its time run out. One that hangs loses its keys in the end, or its message could never be
 * tried again or parked.
 */
final class BusyKeys {
    /** Enough for a handler to return whose append has just acknowledged its message. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A handler counts as hung after twice {@code ackWithin}, but never sooner than this. */
    private static final long LEAST_CLAIM_NANOS = TimeUnit.SECONDS.toNanos(15);
    /** Twice the default, for a node that does not name its {@code ackWithin}. */
    private static final long DEFAULT_CLAIM_NANOS = TimeUnit.SECONDS.toNanos(60);

    record Claim(Set<Object> keys, long untilNanos) {}

    private final Map<Object, Long> busyUntilNanos = new HashMap<>();

    /** Its position and its order keys. */
    static Set<Object> of(ConsumerMessage message, String orderBy) {
        if (orderBy.isEmpty()) return Set.of(message.position());
        Set<Object> keys = new HashSet<>();
        keys.add(message.position());
        for (StoredEvent stored : message.events()) {
            for (String tag : stored.event().tags()) {
                if (tag.startsWith(orderBy)) keys.add(tag);
            }
        }
        return keys;
    }

    /** Returns null, and takes none, if one of them stays busy. */
    synchronized @Nullable Claim take(Set<Object> keys, Duration ackWithin) {
        long deadlineNanos = System.nanoTime() + LONGEST_WAIT_NANOS;
        while (isAnyBusy(keys)) {
            long leftNanos = deadlineNanos - System.nanoTime();
            if (leftNanos <= 0) return null;
            try {
                TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
            } catch (InterruptedException meantForAnEarlierHandler) {
                return null;
            }
        }
        long claimNanos =
                ackWithin.isZero() ? DEFAULT_CLAIM_NANOS : Math.max(LEAST_CLAIM_NANOS, 2 * ackWithin.toNanos());
        var claim = new Claim(keys, System.nanoTime() + claimNanos);
        for (Object key : keys) busyUntilNanos.put(key, claim.untilNanos());
        return claim;
    }

    private boolean isAnyBusy(Set<Object> keys) {
        for (Object key : keys) {
            Long untilNanos = busyUntilNanos.get(key);
            if (untilNanos != null && untilNanos - System.nanoTime() > 0) return true;
        }
        return false;
    }

    /** It leaves the keys that a later handler has taken over. */
    synchronized void release(Claim claim) {
        for (Object key : claim.keys()) busyUntilNanos.remove(key, claim.untilNanos());
        notifyAll();
    }
}
