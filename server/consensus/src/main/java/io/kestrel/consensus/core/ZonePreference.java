package io.kestrel.consensus.core;

import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader that is well should hand over to the zone that the operator prefers. Elections ignore zones, since
 * commits wait for them.
 *
 * <p>The lead comes to rest. A successor prefers its own zone, so voters with different settings cannot pass the lead around.
 * It must have been fit for a long time, and that time doubles whenever the lead soon comes back to this node.
 */
final class ZonePreference {
    /** Half a minute, at the default timeout. */
    static final int FIRST_PATIENCE_TIMEOUTS = 50;

    /** To about an hour. */
    private static final int MOST_DOUBLINGS = 7;

    private final Environment env;
    private final StallTimer fit = new StallTimer();
    private @Nullable String candidate;
    private int doublings;
    private long handedOverNanos;

    ZonePreference(Environment env) {
        this.env = env;
    }

    /** Ask at every tick of a leader. Null to go on leading. */
    @Nullable
    String successor(long term, Followers followers) {
        if (env.node().isInLeaderZone(env.id())) return null;
        String watched = candidate;
        boolean suits = watched != null && suits(watched, followers);
        long fitNanos = fit.stalledNanos(suits, term, env.now());
        if (watched == null || !suits) {
            candidate = env.raft().voters().current().stream()
                    .filter(voter -> suits(voter, followers))
                    .findFirst()
                    .orElse(null);
            return null;
        }

        long firstPatienceNanos = FIRST_PATIENCE_TIMEOUTS * env.electionTimeoutNanos();
        if (env.now() - handedOverNanos > 2 * (firstPatienceNanos << MOST_DOUBLINGS)) doublings = 0;
        if (fitNanos < (firstPatienceNanos << doublings) || !canTakeOverAtOnce(watched, followers)) return null;
        doublings = Math.min(doublings + 1, MOST_DOUBLINGS);
        handedOverNanos = env.now();
        candidate = null;
        return watched;
    }

    /** Not a suspect, under which appends have stalled before, and not a slow one. */
    private boolean suits(String voter, Followers followers) {
        return env.node().isInLeaderZone(voter)
                && env.raft().voters().contains(voter)
                && followers.isFit(voter, response -> response.health() == Health.FIT && response.quick());
    }

    private boolean canTakeOverAtOnce(String voter, Followers followers) {
        return !env.raft().voters().isChanging() && followers.isLevel(voter);
    }
}
