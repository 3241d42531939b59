package io.kestrel.sequencer.turns;

import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Remembers recently answered losers, so that one who loses again is recognised and keeps its place. */
final class Tickets {
    private static final long VALID_NANOS = TimeUnit.SECONDS.toNanos(3);

    record Ticket(Place place, long lostTo, long releasedNanos) {}

    private final LinkedHashMap<Long, Ticket> byLoser = new LinkedHashMap<>();
    private final int most;

    Tickets(int most) {
        this.most = most;
    }

    void keep(long loser, Ticket ticket) {
        byLoser.putLast(loser, ticket);
        if (byLoser.size() > most) byLoser.pollFirstEntry();
    }

    @Nullable
    Ticket take(long loser, long nowNanos) {
        while (!byLoser.isEmpty() && nowNanos - byLoser.firstEntry().getValue().releasedNanos() > VALID_NANOS)
            byLoser.pollFirstEntry();
        return byLoser.remove(loser);
    }
}
