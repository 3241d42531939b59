package io.kestrel.client;

import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The messages and order keys that one worker's handlers are at. The leader lets a key go once its message is acknowledged, which a handler
 * may do before it ends. One that hangs loses its keys in the end, and leaves it to the leader what may run beside it.
 */
final class BusyKeys {
    /** Enough for a handler to return whose append has just acknowledged its message. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A handler counts as hung after twice {@code ackWithin}, but never sooner than this. */
    private static final long LEAST_CLAIM_NANOS = TimeUnit.SECONDS.toNanos(15);

    record Claim(Set<Object> keys, long untilNanos) {}

    private final Map<Object, List<Claim>> claims = new HashMap<>();

    /** Its position and its order keys. */
    private static Set<Object> keysOf(ConsumerMessage message, String orderBy) {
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
    synchronized @Nullable Claim take(ConsumerMessage message, String orderBy, Duration ackWithin) {
        Set<Object> keys = keysOf(message, orderBy);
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
        long claimNanos = Math.max(LEAST_CLAIM_NANOS, 2 * ackWithin.toNanos());
        var claim = new Claim(keys, System.nanoTime() + claimNanos);
        for (Object key : keys)
            claims.computeIfAbsent(key, free -> new ArrayList<>(1)).add(claim);
        return claim;
    }

    private boolean isAnyBusy(Set<Object> keys) {
        for (Object key : keys) {
            for (Claim claim : claims.getOrDefault(key, List.of())) {
                if (claim.untilNanos() - System.nanoTime() > 0) return true;
            }
        }
        return false;
    }

    /** How many handlers count as hung. */
    synchronized int hung() {
        int count = 0;
        long nowNanos = System.nanoTime();
        for (Map.Entry<Object, List<Claim>> onKey : claims.entrySet()) {
            if (!(onKey.getKey() instanceof Position)) continue;
            for (Claim claim : onKey.getValue()) count += claim.untilNanos() - nowNanos <= 0 ? 1 : 0;
        }
        return count;
    }

    synchronized void release(Claim claim) {
        for (Object key : claim.keys())
            claims.computeIfPresent(key, (busy, all) -> all.remove(claim) && all.isEmpty() ? null : all);
        notifyAll();
    }
}
