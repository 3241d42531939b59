package io.kestrel.consensus;

import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.model.Member;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds what keeps a voter from serving. {@link Diagnosis} has the words for each case. */
record Hindrance(Voter voter, Context context, Supervisor supervisor) {
    private static final Logger LOG = LoggerFactory.getLogger(Hindrance.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);

    /** Null if nothing does. */
    @Nullable
    String describe() {
        Voters voters = voter.voters();
        if (voter.leader() == null && context.network().whyTooOld() instanceof String tooOld)
            return "a newer release. " + tooOld;
        if (voter.history() == null) {
            return supervisor.founding().isRestored()
                    ? Diagnosis.restored(voters.all(), context.id(), supervisor.peers())
                    : Diagnosis.unfounded(voters.all(), context.id(), supervisor.peers());
        }
        if (supervisor.raft() == null)
            return Objects.requireNonNullElse(supervisor.trouble(), "the end of the log to be read.");
        String diskTrouble = context.self().diskTrouble();
        if (diskTrouble != null) return diskTrouble;
        boolean caughtUp = context.self().standing() == Standing.CONFIRMED;
        if (supervisor.isRemoved() || (caughtUp && !voter.isVoter()))
            return Diagnosis.notAVoter(context.network().self());
        Member leader = voter.leader();
        if (leader == null)
            return Diagnosis.leaderless(supervisor.report(), supervisor.peers(), voters, context.quorum());
        if (caughtUp) return null;
        if (leader.id().equals(context.id())) return "this node to apply its own log. It does so by itself.";
        return "this node to catch up with " + leader.id() + ". It does so by itself.";
    }

    /** Blocks until the node stops, and logs each hindrance that is there at two looks in a row. */
    void logThoseThatLast() {
        String before = null;
        String logged = null;
        while (!context.self().isStopped()) {
            String now = describe();
            if (now != null && now.equals(before) && !now.equals(logged)) {
                LOG.warn("{} is waiting: {}", context.id(), now);
                logged = now;
            }
            if (now == null) logged = null;
            before = now;
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
        }
    }
}
