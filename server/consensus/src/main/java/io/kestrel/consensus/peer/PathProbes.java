package io.kestrel.consensus.peer;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A firewall that forgets its connections tells nobody, and the silence limit is longer than commits may pause. So when a connection
 * misses a ping, a second one is made. If the peer answers there and the first stays silent, the first is dead, and the peer is not
 * just slow or paused. Only the network's timer uses this.
 */
final class PathProbes {
    private static final class Probe {
        final OutboundConnection connection;
        long ticksSinceAnswer;

        Probe(OutboundConnection connection) {
            this.connection = connection;
        }
    }

    private final Map<OutboundConnection, Probe> bySuspect = new HashMap<>();
    private final Function<String, @Nullable OutboundConnection> dial;

    /** @param dial gives null if it cannot open a socket */
    PathProbes(Function<String, @Nullable OutboundConnection> dial) {
        this.dial = dial;
    }

    void watch(String address, OutboundConnection connection) {
        if (!connection.link.hasMissedAPing()
                || connection.peer() == null
                || connection.ended.isDone()
                || bySuspect.containsKey(connection)) return;
        if (dial.apply(address) instanceof OutboundConnection second) bySuspect.put(connection, new Probe(second));
    }

    void tick() {
        bySuspect.entrySet().removeIf(entry -> {
            boolean isOver = isOver(entry.getKey(), entry.getValue());
            if (isOver) entry.getValue().connection.close("no longer needed");
            return isOver;
        });
    }

    private static boolean isOver(OutboundConnection suspect, Probe probe) {
        if (suspect.ended.isDone() || !suspect.link.hasMissedAPing()) return true;
        // A peer that has just woken answers both, in either order.
        if (probe.connection.peer() == null || ++probe.ticksSinceAnswer < suspect.link.pingTicks() / 2) return false;
        suspect.close("it has gone silent, while a new connection is answered");
        return true;
    }

    void close() {
        bySuspect.values().forEach(probe -> probe.connection.close("this node is stopping"));
    }
}
