package io.kestrel.consensus.core;

import io.kestrel.consensus.core.Misgivings.LaterLog;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Rejoin rule 12. The discount of rule 3 goes by the voters in the candidate's log. If voters have been added or replaced
 * since, more of those may have forgotten than it allows for: a larger cluster tolerates more old disks, and a retired node
 * is emptied. As for a {@link SoleVoter}, only the command line and the later voters can tell.
 */
final class LaterVoterWatch {
    private static final Comparator<LaterLog> BY_END = Comparator.comparing(LaterLog::end);

    private final Environment env;
    private final PeerPoller poller;
    private final RecentCallers callers;
    private final long startedNanos;

    /** Each peer's last word. A node that is not trusted keeps it when that peer falls silent. */
    private final Map<String, LaterLog> logs = new TreeMap<>();

    /** The word of callers to whose ids other processes answered. Those answers do not take it back. */
    private final Map<String, LaterLog> contradicted = new TreeMap<>();

    /** Those whose word came in answer to a question, and so is no older than this process. */
    private final Set<String> answered = new HashSet<>();

    LaterVoterWatch(Environment env, PeerPoller poller, RecentCallers callers) {
        this.env = env;
        this.poller = poller;
        this.callers = callers;
        startedNanos = env.now();
    }

    Misgivings review(PeerStatus own) {
        if (env.quorum().rollbackTolerance() == 0) return Misgivings.NONE;
        boolean trusted = own.standing().trusted();
        Map<String, PeerStatus> peers = poller.latest();
        if (trusted) {
            logs.clear();
            contradicted.clear();
            answered.clear();
        }
        for (PeerStatus peer : peers.values()) {
            if (!hasReadLogOf(own, peer)) continue;
            logs.put(peer.id(), LaterLog.of(peer));
            answered.add(peer.id());
        }
        for (PeerStatus caller : callers.otherThan(peers)) {
            LaterLog log = LaterLog.of(caller);
            Map<String, LaterLog> kept = peers.containsKey(caller.id()) ? contradicted : logs;
            if (log.hasGoneOnFrom(own)) kept.merge(caller.id(), log, BinaryOperator.maxBy(BY_END));
        }
        LaterLog later = Stream.concat(logs.values().stream(), contradicted.values().stream())
                .filter(log -> log.hasGoneOnFrom(own))
                .max(BY_END)
                .orElse(LaterLog.NONE);
        if (trusted) return new Misgivings(false, List.of(), later);
        Stream<String> named = env.node().namedVoters().stream()
                .filter(node -> !node.equals(own.id()) && !own.founders().containsKey(node));
        List<String> unheard = Stream.concat(named, callers.recovering())
                .distinct()
                .filter(node -> !hasAnswered(node, peers))
                .toList();
        return new Misgivings(env.now() - startedNanos < SoleVoter.LISTEN_NANOS, unheard, later);
    }

    private boolean hasAnswered(String node, Map<String, PeerStatus> peers) {
        // The log's address may be of an addition that never committed. What answers there is not the node meant.
        if (env.node().isNamedElsewhere(node)) return false;
        return answered.contains(node) || (peers.get(node) instanceof PeerStatus peer && isEmpty(peer));
    }

    private static boolean hasReadLogOf(PeerStatus own, PeerStatus peer) {
        return Objects.equals(peer.history(), own.history())
                && (peer.lastEntry().index() > 0 || peer.wantsLeader());
    }

    private static boolean isEmpty(PeerStatus peer) {
        return peer.history() == null;
    }
}
