package io.kestrel.sequencer.turns;

import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Remembers the losers who were answered lately, so that a retry is recognised. */
final class RecentLosers {
    private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(3);

    static final class Entry {
        final Loss loss;
        final Place place;
        final long round;
        final long releasedNanos;

        /** How long it took to come back, or 0 until it has. */
        long awayNanos;

        /** Both its client and its subject have matched a retry. A match of only one may have been somebody else. */
        private boolean retried;

        Entry(Loss loss, Place place, long round, long releasedNanos) {
            this.loss = loss;
            this.place = place;
            this.round = round;
            this.releasedNanos = releasedNanos;
        }

        boolean hadATurn() {
            return round != 0;
        }
    }

    /** Each entry is here twice: under its client, and under its subject. */
    private final LinkedHashMap<Long, Entry> entries = new LinkedHashMap<>();

    private final int most;

    RecentLosers(int most) {
        this.most = most;
    }

    void add(Entry entry) {
        put(clientKey(entry.loss.contest(), entry.loss.sender()), entry);
        put(subjectKey(entry.loss.contest(), entry.loss.sender()), entry);
    }

    /** The loser whose retry this is, if any. Each is found once, so one that has won since starts again from the back. */
    @Nullable
    Entry take(Contest contest, Sender sender, long nowNanos) {
        while (!entries.isEmpty() && nowNanos - entries.firstEntry().getValue().releasedNanos > KEPT_NANOS)
            entries.pollFirstEntry();
        Entry bySubject = entries.get(subjectKey(contest, sender));
        Entry byClient = entries.get(clientKey(contest, sender));
        boolean certain = bySubject != null
                && !bySubject.retried
                && bySubject.loss.sender().equals(sender);
        Entry found = certain || byClient == null ? bySubject : byClient;
        if (found == null || !found.loss.contest().equals(contest)) return null;
        // Rivals may all append the same tags, so only a client that is new may be taken for another.
        if (byClient == null) put(clientKey(contest, sender), found);
        if (!certain && found.awayNanos > 0) return null;
        found.retried |= certain;
        found.awayNanos = Math.max(1, nowNanos - found.releasedNanos);
        return found;
    }

    /** How long the loser's client took to come back the last time, if that was in a turn, or 0. */
    long awayNanosOf(Loss loss) {
        return entries.get(clientKey(loss.contest(), loss.sender())) instanceof Entry last && last.hadATurn()
                ? last.awayNanos
                : 0;
    }

    private static long clientKey(Contest contest, Sender sender) {
        return 2 * (contest.id() + sender.client());
    }

    private static long subjectKey(Contest contest, Sender sender) {
        return 2 * (contest.id() + sender.subject()) + 1;
    }

    private void put(long key, Entry entry) {
        entries.putLast(key, entry);
        if (entries.size() > 2L * most) entries.pollFirstEntry();
    }
}
