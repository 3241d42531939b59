package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rejoin rule 10. A node whose log names it alone needs no vote, and its disk may be from before the cluster grew. Only its
 * command line and the other nodes can tell, so it waits for them before it stands, and goes on listening once it leads.
 */
public final class SoleVoter {
    /** Twice as long as a voter rests between its questions to the others. */
    static final long LISTEN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Environment env;
    private final PeerPoller poller;
    private final RecentCallers callers;
    private final long startedNanos;

    /** The last word of a peer whose log is later, or of another membership that this log has missed. */
    private @Nullable PeerStatus ahead;

    private List<String> awaited = List.of();
    private boolean outgrown;

    SoleVoter(Environment env, PeerPoller poller, RecentCallers callers) {
        this.env = env;
        this.poller = poller;
        this.callers = callers;
        startedNanos = env.now();
    }

    void tick() {
        if (!env.votesAlone()) {
            ahead = null;
            awaited = List.of();
            outgrown = false;
            env.rejoin().allowStandingAlone(false);
            return;
        }
        Map<String, PeerStatus> peers = poller.latest();
        if (ahead != null && !outgrown && !isLater(ahead)) ahead = null;
        peers.values().forEach(this::learnFrom);
        callers.otherThan(peers).forEach(this::learnFrom);
        LogPoint last = env.raft().lastEntry();
        // Raft's threads may have refilled the log since the first look. That end would then pass for a sole voter's.
        if (!env.votesAlone()) return;
        // It may have committed entries of its own by now. The mark outlasts the process, and the others judge its log.
        // A marked one has a seal if its last process died between hearing of its barrier and this step.
        if ((outgrown || env.rejoin().countsDespiteMark()) && env.rejoin().isTrustedAlone(last))
            env.rejoin().forfeit(Standing.LOST_DATA);
        List<String> doubts = doubts(peers);
        env.rejoin().allowStandingAlone(!outgrown && doubts.isEmpty() && env.now() - startedNanos >= LISTEN_NANOS);
        boolean vouchingHelps = env.rejoin().standing() != Standing.LOST_DATA
                && !outgrown
                && !env.rejoin().incarnation().floor().isAfter(last);
        awaited = vouchingHelps && !env.rejoin().mayStandAlone() ? doubts : List.of();
    }

    /** Nothing commits without a sole voter, so its log holds whatever any leader has committed. */
    void onHeartbeat(Heartbeat heartbeat) {
        if (heartbeat.resigning() || outgrown || !env.votesAlone()) return;
        // A stranger's word marks no disk. If it is a voter, its status will name it as one.
        if (heartbeat.leader().equals(env.id()) || !env.node().isInHistory(heartbeat.leader())) return;
        LogPoint last = env.raft().lastEntry();
        // Once more, as in a tick.
        if (!env.votesAlone()) return;
        if (heartbeat.commitIndex() > 0) {
            env.raft().ifLacking(new LogPoint(heartbeat.commitIndex(), heartbeat.term()), () -> outgrown = true);
        } else if (heartbeat.term() > last.term() && env.rejoin().isTrustedAlone(last)) {
            // That proves nothing: this node may have crashed while it gave that one its vote. But it is to follow it.
            env.rejoin().forfeit(Standing.UNCONFIRMED);
        }
    }

    /** Whether it is certain that the cluster has had other voters since this log named one. */
    public boolean isOutgrown() {
        return outgrown;
    }

    /** Who votes by the word of a node that is ahead of this one, or null. */
    public @Nullable Voters laterVoters() {
        return ahead != null && ahead.voters().all().size() > 1 ? ahead.voters() : null;
    }

    /** The nodes that keep it from standing, if an operator's word would end that. */
    public List<String> awaited() {
        return awaited;
    }

    private void learnFrom(PeerStatus peer) {
        if (!Objects.equals(peer.history(), env.node().profile().history())) return;
        // A leader has a newcomer's address on its own disk before anyone hears of that voter.
        boolean namesStranger = !peer.voters().all().stream().allMatch(env.node()::isInHistory);
        outgrown |= namesStranger;
        boolean led =
                outgrown && !peer.leader().isEmpty() && peer.voters().all().size() > 1;
        if (namesStranger || led || (!outgrown && isLater(peer))) ahead = peer;
    }

    /** A node that is being added may hold entries which this one sent, and then lost unsynced. They never committed. */
    private boolean isLater(PeerStatus peer) {
        LogPoint own = env.raft().lastEntry();
        return peer.votesAs().isAfter(own)
                && (peer.votesAs().term() > own.term() || peer.voters().all().size() > 1);
    }

    private List<String> doubts(Map<String, PeerStatus> peers) {
        // A seal misses only a run on another machine, so it need not wait for voters that are known to have left.
        boolean sealed = env.rejoin().standing() == Standing.SEALED;
        Stream<String> silent = Stream.concat(env.node().namedVoters().stream(), callers.recovering())
                .filter(node -> !node.equals(env.id()) && !(sealed && env.node().isInHistory(node)))
                .filter(node -> !hasAnswered(node, peers));
        return Stream.concat(silent, Stream.ofNullable(ahead).map(PeerStatus::id))
                .distinct()
                .sorted()
                .toList();
    }

    private boolean hasAnswered(String node, Map<String, PeerStatus> peers) {
        return !env.node().isNamedElsewhere(node) && peers.get(node) instanceof PeerStatus peer && hasNoLeader(peer);
    }

    /** One that has a history wants no leader until it has read its log. */
    private static boolean hasNoLeader(PeerStatus peer) {
        return peer.wantsLeader() || peer.history() == null;
    }
}
