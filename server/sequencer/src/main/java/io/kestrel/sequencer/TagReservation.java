package io.kestrel.sequencer;

import io.kestrel.sequencer.flat.FlatGroup;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An append with more balances than the serial step can judge again is sent back whenever rivals have changed them, which may be for
 * ever. So one such append at a time may reserve its ruled tags, and their other writers are refused until it has been judged. It is
 * thread-safe.
 */
public final class TagReservation {
    static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int ROUNDS_BEFORE_RESERVING = 3;

    /** One for the rivals that are under way, one to be judged, and one to spare. */
    private static final int ROUNDS_RESERVED = 3;

    /** So rivals have three quarters of the time, whatever is sent. */
    private static final int REST_FACTOR = 3;

    private static final int MOST_REMEMBERED = 256;

    private record Rounds(int count, long lastNanos) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Held(String key, int[] tagHashes, long sinceNanos, long untilNanos) {
        Held until(long nanos) {
            return new Held(key, tagHashes, sinceNanos, sinceNanos + Math.min(nanos - sinceNanos, LONGEST_NANOS));
        }
    }

    private final LongSupplier clock;

    /** By key, since a resend and a follow-up's next turn have other findings. */
    private final LinkedHashMap<String, Rounds> sentBack = new LinkedHashMap<>();

    private volatile @Nullable Held held;
    private long freeUntilNanos;

    TagReservation(LongSupplier clock) {
        this.clock = clock;
        this.freeUntilNanos = clock.getAsLong();
    }

    /** They could not be judged, and must be advanced. */
    public void onSentBack(Findings findings) {
        if (findings.hashesOfRuledTags().findAny().isPresent()) countRound(findings);
    }

    private synchronized void countRound(Findings findings) {
        long nowNanos = clock.getAsLong();
        String key = keyOf(findings.group());
        Rounds before = sentBack.getOrDefault(key, new Rounds(0, nowNanos));
        sentBack.putLast(key, new Rounds(before.count + 1, nowNanos));
        if (sentBack.size() > MOST_REMEMBERED) sentBack.pollFirstEntry();

        long untilNanos = nowNanos + Math.max(SHORTEST_NANOS, ROUNDS_RESERVED * (nowNanos - before.lastNanos));
        if (current() instanceof Held other) {
            if (other.key.equals(key) && untilNanos - other.untilNanos > 0) held = other.until(untilNanos);
        } else if (before.count + 1 >= ROUNDS_BEFORE_RESERVING && nowNanos - freeUntilNanos >= 0) {
            held = new Held(key, findings.hashesOfRuledTags().sorted().toArray(), nowNanos, nowNanos).until(untilNanos);
        }
    }

    /** Whether it is a rival, which would write to a reserved tag. */
    public boolean keepsOut(FlatGroup group) {
        return held != null
                && current() instanceof Held other
                && tagHashesOf(group).anyMatch(hash -> Arrays.binarySearch(other.tagHashes, hash) >= 0)
                && !other.key.equals(keyOf(group));
    }

    public boolean isHeld() {
        return held != null;
    }

    public void onJudged(FlatGroup group) {
        if (held == null) return;
        synchronized (this) {
            if (current() instanceof Held its && its.key.equals(keyOf(group))) held = its.until(clock.getAsLong());
        }
    }

    private synchronized @Nullable Held current() {
        if (held instanceof Held over && clock.getAsLong() - over.untilNanos >= 0) {
            freeUntilNanos = over.untilNanos + REST_FACTOR * (over.untilNanos - over.sinceNanos);
            held = null;
        }
        return held;
    }

    private static String keyOf(FlatGroup group) {
        return group.text(group.key(0));
    }

    private static IntStream tagHashesOf(FlatGroup group) {
        IntStream.Builder hashes = IntStream.builder();
        for (int member = 0; member < group.members(); member++) {
            for (int event = group.firstEvent(member); event < group.endOfEvents(member); event = group.next(event)) {
                for (int number = 0; number < group.tags(event); number++)
                    hashes.add(group.hash(group.tag(event, number)));
            }
        }
        return hashes.build();
    }
}
