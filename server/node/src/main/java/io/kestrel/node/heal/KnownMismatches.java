package io.kestrel.node.heal;

import io.kestrel.index.EventIndex;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps an index from being rebuilt without end. A leader whose index had lost a key may have committed that key again. An index
 * holds a key once, so none has the digest of such a log. If one that was made afresh misses the digest by just as much as the
 * one before it did, the fault is the log's, since no two accidents are alike.
 */
final class KnownMismatches {
    private final Map<Long, WeakReference<EventIndex>> firstFoundIn = new HashMap<>();
    private final Incidents incidents;

    KnownMismatches(Incidents incidents) {
        this.incidents = incidents;
    }

    /** @param mismatch the log's digest less the index's */
    @SuppressWarnings("ReferenceEquality")
    synchronized boolean isTheLogs(long mismatch, EventIndex index) {
        EventIndex first = firstFoundIn
                .computeIfAbsent(mismatch, _ -> new WeakReference<>(index))
                .get();
        if (first == index) return false;
        incidents.report(
                "The rebuilt index differs from the log just as the old one did, so it is kept. The log probably holds an idempotency key twice.");
        return true;
    }
}
