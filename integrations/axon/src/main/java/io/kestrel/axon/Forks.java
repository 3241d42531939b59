package io.kestrel.axon;

import io.kestrel.model.Ancestor;
import io.kestrel.model.Cursors;
import io.kestrel.model.HistoryIds;
import io.kestrel.model.Position;
import java.util.Comparator;
import java.util.Map;
import java.util.UUID;

/** Converts between a token's cursor and its position, from the fork points that the token keeps. */
final class Forks {
    private static final int VERSION_WITH_A_BASE = 7;

    private static final Comparator<Map.Entry<UUID, Long>> EARLIEST_FIRST =
            Map.Entry.<UUID, Long>comparingByValue().thenComparingLong(fork -> rankOf(fork.getKey()));

    private Forks() {}

    /** @param number a position, as in a token of an earlier release, or a cursor already */
    static long cursorOf(UUID history, Map<UUID, Long> forks, long number) {
        if (number <= 0 || Cursors.isBeyondPositions(number)) return number;
        return cursors(history, forks).cursorOf(Position.of(number));
    }

    /** @param number likewise. A cursor that the forks do not explain stays as it is, for the client to judge. */
    static long positionOf(UUID history, Map<UUID, Long> forks, long number) {
        if (!Cursors.isBeyondPositions(number)) return number;
        return cursors(history, forks).find(number).map(Position::value).orElse(number);
    }

    /** Only the ids and the shared positions bear on those two conversions. */
    private static Cursors cursors(UUID history, Map<UUID, Long> forks) {
        return Cursors.of(
                history,
                forks.entrySet().stream()
                        .sorted(EARLIEST_FIRST.reversed())
                        .map(fork -> ancestor(fork.getKey(), Position.of(fork.getValue())))
                        .toList());
    }

    private static Ancestor ancestor(UUID history, Position shared) {
        var fork = new Ancestor.ForkPoint(0, shared, "");
        return new Ancestor(history, Ancestor.Cause.VOUCH, fork, shared, Ancestor.Followers.EVERYONE, true);
    }

    /** Among ancestors that share equally much: a first history, then those of earlier releases, and then by their bases. */
    private static long rankOf(UUID history) {
        if (HistoryIds.hasParent(history)) return history.getMostSignificantBits();
        return history.version() == VERSION_WITH_A_BASE ? 0 : 1;
    }
}
