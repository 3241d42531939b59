package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.Voters;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * For how long each other voter has been silent. Followers keep count too, so that a change of leader does not start it again.
 * Only time with a leader counts: without one, it may be this node that is cut off.
 */
final class SilentVoters {
    private final Environment env;
    private final PeerPoller poller;
    private final Map<String, Long> silentNanos = new TreeMap<>();
    private long lookedNanos;

    SilentVoters(Environment env, PeerPoller poller) {
        this.env = env;
        this.poller = poller;
        lookedNanos = env.now();
    }

    /** @param office null unless this node leads */
    void look(boolean hasLeader, @Nullable Leader office) {
        long passedNanos = hasLeader ? env.now() - lookedNanos : 0;
        lookedNanos = env.now();
        Voters voters = env.raft().voters();
        silentNanos.keySet().retainAll(voters.all());
        for (String voter : voters.all()) {
            if (isHeard(voter, office)) silentNanos.remove(voter);
            else silentNanos.merge(voter, passedNanos, Long::sum);
        }
    }

    private boolean isHeard(String voter, @Nullable Leader office) {
        long oldestNanos = env.now() - LeaderSearch.RESTING_INTERVAL_NANOS - 2 * env.electionTimeoutNanos();
        return voter.equals(env.id())
                || poller.askedSince(voter, oldestNanos) != null
                || (office != null && office.followers.recent(voter) != null)
                // Its disk has gone back to when it was a spare, and it is on its way.
                || env.node().spares().stream().anyMatch(spare -> spare.id().equals(voter));
    }

    /** Without the voters that answer. */
    Map<String, Long> silentNanos() {
        return new TreeMap<>(silentNanos);
    }
}
