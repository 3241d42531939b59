package io.kestrel.client;

import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.StoredEvent;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The messages and order keys that one worker's handlers are at. The leader keeps the order only while receipts hold, and a handler can
 * outlast its receipt: the leader may change, or its time run out.
 */
final class BusyKeys {
    /** Enough for a handler to return whose append has just acknowledged its message. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Set<Object> busy = new HashSet<>();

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

    /** Returns false, and takes none, if one of them stays busy. */
    synchronized boolean take(Set<Object> keys) {
        long deadlineNanos = System.nanoTime() + LONGEST_WAIT_NANOS;
        while (!Collections.disjoint(busy, keys)) {
            long leftNanos = deadlineNanos - System.nanoTime();
            if (leftNanos <= 0) return false;
            try {
                TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
            } catch (InterruptedException meantForAnEarlierHandler) {
                return false;
            }
        }
        return busy.addAll(keys);
    }

    synchronized void release(Set<Object> keys) {
        busy.removeAll(keys);
        notifyAll();
    }
}
