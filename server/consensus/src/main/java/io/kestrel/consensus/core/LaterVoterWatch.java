package io.kestrel.consensus.core;

import io.kestrel.consensus.core.Misgivings.LaterLog;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Rejoin rule 12. The discount of rule 3 goes by the voters in the candidate's log. If voters have been added or replaced
 * since, more of those may have forgotten than it allows for: a larger cluster tolerates more old disks, and a retired node
 * is emptied. As for a {@link SoleVoter}, only the command line and the later voters can tell.
 */
final class LaterVoterWatch {
    private final Environment env;
    private final PeerPoller poller;
    private final long startedNanos;

    /** Each peer's last word. A node that is not trusted keeps it when that peer falls silent. */
    private final Map<String, LaterLog> logs = new TreeMap<>();

    LaterVoterWatch(Environment env, PeerPoller poller) {
        this.env = env;
        this.poller = poller;
        startedNanos = env.now();
    }

    Misgivings review(PeerStatus own) {
        if (env.quorum().rollbackTolerance() == 0) return Misgivings.NONE;
        boolean trusted = own.standing().trusted();
        Map<String, PeerStatus> peers = poller.latest();
        if (trusted) logs.clear();
        for (PeerStatus peer : peers.values()) {
            if (hasReadLogOf(own, peer)) logs.put(peer.id(), LaterLog.of(peer));
        }
        LaterLog later = logs.values().stream()
                .filter(log -> log.hasGoneOnFrom(own))
                .max(Comparator.comparing(LaterLog::end))
                .orElse(LaterLog.NONE);
        if (trusted) return new Misgivings(false, List.of(), later);
        List<String> unheard = env.node().namedVoters().stream()
                .filter(node -> !node.equals(own.id()) && !own.founders().containsKey(node))
                .filter(node ->
                        !logs.containsKey(node) && !(peers.get(node) instanceof PeerStatus peer && isEmpty(peer)))
                .toList();
        return new Misgivings(env.now() - startedNanos < SoleVoter.LISTEN_NANOS, unheard, later);
    }

    private static boolean hasReadLogOf(PeerStatus own, PeerStatus peer) {
        return Objects.equals(peer.history(), own.history())
                && (peer.lastEntry().index() > 0 || peer.wantsLeader());
    }

    private static boolean isEmpty(PeerStatus peer) {
        return peer.history() == null;
    }
}
