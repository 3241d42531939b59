package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.Campaign;
import io.kestrel.consensus.rejoin.Standing;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Notices when only a term's roster keeps its next entry from committing. A process that began during the term counts for
 * nothing until its barrier commits, which takes the other voters. If those still answer heartbeats but store nothing, the
 * leader stays in touch and commits no more. An election freezes a new roster, and so mends that.
 *
 * <p>It goes by who has stored the entry, not by what ails the rest. So it covers every cause, and asks for no election that
 * would end in the same wait.
 */
final class StaleRosterDetector {
    private final Environment env;
    private final Campaign<?> campaign;
    private final Followers followers;
    private final StallTimer heldUp = new StallTimer();

    StaleRosterDetector(Environment env, Campaign<?> campaign, Followers followers) {
        this.env = env;
        this.campaign = campaign;
        this.followers = followers;
    }

    /** Ask at every tick. The others get one timeout, since they may only be slow. */
    boolean isStale() {
        long committed = env.raft().commitIndex();
        boolean toBlame = env.raft().lastIndex() > committed && holdsUp(committed + 1);
        return heldUp.stalledNanos(toBlame, committed, env.now()) > env.electionTimeoutNanos();
    }

    private boolean holdsUp(long index) {
        // A laggard that is not on the roster may have promised a floor, which this term has not recorded.
        Predicate<String> helps = voter -> campaign.hasPromised(voter, index) || isOffTheRoster(voter);
        return !isQuorum(helps, followers::worth)
                && isQuorum(helps, (voter, response) -> env.rejoin().judge(voter, response.incarnation()))
                && env.isMajority(env.raft().voters(), voter -> campaign.hasPromised(voter, index));
    }

    private boolean isOffTheRoster(String voter) {
        return followers.recent(voter) instanceof HeartbeatResponse response
                && followers.worth(voter, response) == null;
    }

    private boolean isQuorum(Predicate<String> helps, BiFunction<String, HeartbeatResponse, @Nullable Standing> worth) {
        return env.quorum().reached(env.raft().voters(), voter -> {
            if (!helps.test(voter)) return null;
            if (voter.equals(env.id())) return env.rejoin().standing();
            return followers.recent(voter) instanceof HeartbeatResponse response && response.health() != Health.STALLED
                    ? worth.apply(voter, response)
                    : null;
        });
    }
}
