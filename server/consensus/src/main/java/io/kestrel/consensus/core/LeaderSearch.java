package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.Standing;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a node does without a leader: it polls its peers, and stands when the {@link PreVote} says so. */
final class LeaderSearch {
    private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);

    /** For this long after losing its leader a node polls at every tick. */
    private static final long URGENT_NANOS = 1000 * MILLISECOND;

    private static final long SEARCHING_INTERVAL_NANOS = 50 * MILLISECOND;
    static final long RESTING_INTERVAL_NANOS = 500 * MILLISECOND;

    private final Environment env;
    private final PeerPoller poller;
    private final Supplier<PeerStatus> ownStatus;
    private final PreVote preVote;
    private long restedNanos;
    private long restedRound;
    private String lostLeader = "";
    private boolean standing;
    private boolean removed;

    LeaderSearch(Environment env, PeerPoller poller, Supplier<PeerStatus> ownStatus) {
        this.env = env;
        this.poller = poller;
        this.ownStatus = ownStatus;
        preVote = new PreVote(env.quorum(), env.rejoin(), env.electionTimeoutNanos());
        restedNanos = env.now();
    }

    /** The search has shown that the cluster goes on without this node. Its own log may never say so. */
    boolean isRemoved() {
        return removed;
    }

    void search() {
        poller.pollEvery(env.now() - restedNanos < URGENT_NANOS ? 0 : SEARCHING_INTERVAL_NANOS, this::consider);
        consider();
    }

    /** There is a leader, or an election is under way. Boot ids are still kept fresh, for the next campaign's roster. */
    void rest(@Nullable String leader) {
        poller.pollEvery(RESTING_INTERVAL_NANOS, () -> {});
        restedNanos = env.now();
        restedRound = poller.round();
        if (leader == null) return;
        lostLeader = leader;
        removed = false;
    }

    void onLost(String leader) {
        lostLeader = leader;
    }

    /** Whether this node could form a working cluster without its leader. The leader cannot see that for itself. */
    boolean reachesFitMajorityWithout(@Nullable String leader) {
        long oldestNanos = env.now() - RESTING_INTERVAL_NANOS - env.electionTimeoutNanos() / 2;
        return env.isMajority(
                env.raft().voters(),
                voter -> voter.equals(env.id())
                        || (!voter.equals(leader)
                                && poller.askedSince(voter, oldestNanos) instanceof PeerStatus peer
                                && peer.standing() == Standing.CONFIRMED
                                && peer.health().canLead()));
    }

    private void consider() {
        PeerStatus own = ownStatus.get();
        if (!own.wantsLeader() || standing) return;
        // An older status could speak of a loss of leader that has been mended since.
        Map<String, PeerStatus> peers = poller.askedAfter(restedRound, env.now() - 3 * env.electionTimeoutNanos());
        if (peers.values().stream().anyMatch(peer -> goesOnWithout(peer, own))) removed = true;
        if (env.node().isLogDisputed() || !env.rejoin().candidacy().mayStand(own.standing(), own.voters())) return;
        if (!preVote.shouldStand(own, peers, lostLeader, env.now())) return;

        standing = true;
        long highestTerm = peers.values().stream().mapToLong(PeerStatus::term).reduce(own.term(), Math::max);
        env.raft().stand(highestTerm, () -> standing = false);
    }

    private static boolean goesOnWithout(PeerStatus peer, PeerStatus own) {
        return peer.standing() == Standing.CONFIRMED
                && !peer.leader().isEmpty()
                && peer.lastEntry().compareTo(own.lastEntry()) >= 0
                && !peer.voters().contains(own.id());
    }
}
