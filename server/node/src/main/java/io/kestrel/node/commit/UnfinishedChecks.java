package io.kestrel.node.commit;

import io.kestrel.sequencer.CheckProgress;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How far the appends that ran out of time had come, by their keys, so that a resend goes on from there.
 *
 * <p>When it is full, newcomers are left out. Making room for them would let a crowd push each other out for ever, whereas
 * those that are in only get further, settle and leave. The eldest always has room, so no request is too large to settle.
 *
 * <p>One token cannot keep the others out, though. The token that holds the most makes room for one that would still hold less.
 */
final class UnfinishedChecks {
    /** An append that has not been resent for this long gives up its room, if another needs it. */
    static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A quicker count is not worth keeping for a resend. */
    static final long LEAST_KEPT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long SWEEP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int ENTRY_BYTES = 256;

    private record Entry(long token, CheckProgress progress, int indexGeneration, long bytes, long savedNanos) {}

    private final long roomBytes;
    private final LongSupplier clock;
    /** The eldest first. */
    private final LinkedHashMap<String, Entry> entries = new LinkedHashMap<>();

    private volatile long heldBytes;
    private long sweptNanos;

    UnfinishedChecks(long roomBytes, LongSupplier clock) {
        this.roomBytes = roomBytes;
        this.clock = clock;
        this.sweptNanos = clock.getAsLong();
    }

    /** Null unless it was counted in this generation of the index. */
    @Nullable
    CheckProgress get(String key, int indexGeneration) {
        if (heldBytes == 0) return null;
        synchronized (this) {
            return entries.get(key) instanceof Entry entry && entry.indexGeneration == indexGeneration
                    ? entry.progress
                    : null;
        }
    }

    synchronized void save(String key, long token, int indexGeneration, CheckProgress progress) {
        long nowNanos = clock.getAsLong();
        long bytes = ENTRY_BYTES + 2L * key.length() + progress.bytes();
        if (!hasRoom(key, bytes)) sweep(nowNanos);
        if (!hasRoom(key, bytes)) evictFor(key, token, bytes);
        if (!hasRoom(key, bytes)) return;
        heldBytes += bytes - bytesOf(key);
        CheckProgress furthest =
                get(key, indexGeneration) instanceof CheckProgress other ? progress.orFurther(other) : progress;
        entries.put(key, new Entry(token, furthest, indexGeneration, bytes, nowNanos));
    }

    synchronized void forget(String key) {
        heldBytes -= bytesOf(key);
        entries.remove(key);
    }

    private boolean hasRoom(String key, long bytes) {
        if (entries.isEmpty() || entries.firstEntry().getKey().equals(key)) return true;
        // However large the eldest is, it leaves half of the room to the others.
        long beyondBytes = Math.max(0, entries.firstEntry().getValue().bytes - roomBytes / 2);
        return bytes <= Math.max(bytesOf(key), roomBytes + beyondBytes - heldBytes + bytesOf(key));
    }

    /** The newest go first, and never the eldest. */
    private void evictFor(String key, long token, long bytes) {
        Map<Long, Long> held = new HashMap<>();
        for (Entry entry : entries.values()) held.merge(entry.token, entry.bytes, Long::sum);
        long greediest =
                Collections.max(held.entrySet(), Map.Entry.comparingByValue()).getKey();
        long leadBytes = held.getOrDefault(greediest, 0L) - held.getOrDefault(token, 0L) - bytes;
        if (leadBytes <= 0) return;
        for (String other : entries.keySet().stream().skip(1).toList().reversed()) {
            if (leadBytes <= 0 || hasRoom(key, bytes)) return;
            if (entries.get(other) instanceof Entry entry && entry.token == greediest) {
                leadBytes -= entry.bytes;
                forget(other);
            }
        }
    }

    private long bytesOf(String key) {
        return entries.get(key) instanceof Entry entry ? entry.bytes : 0;
    }

    private void sweep(long nowNanos) {
        if (nowNanos - sweptNanos < SWEEP_NANOS) return;
        sweptNanos = nowNanos;
        entries.values().removeIf(entry -> nowNanos - entry.savedNanos > PATIENCE_NANOS);
        heldBytes = entries.values().stream().mapToLong(Entry::bytes).sum();
    }
}
