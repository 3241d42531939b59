package io.kestrel.consensus.rejoin;

import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rule 11: which votes may elect this node's log. {@link ClusterSize} protects only the logs of a cluster that has kept to it. An
 * earlier release did not, so any number of disks may be old among the voters that its logs name.
 *
 * @param commandLine the ids in this node's {@code --voters}
 */
public record Candidacy(Log log, Set<String> commandLine) {
    public static final Candidacy ORDINARY = new Candidacy(Log.ADOPTED, Set.of());

    public enum Log {
        /** Nothing says whose it is, and no seal can. It is never elected. */
        OWNERLESS,
        /** It is elected only by trusted votes. */
        OF_AN_EARLIER_RELEASE,
        /** This release has founded it, a leader has confirmed its node, or an operator has adopted it. */
        ADOPTED
    }

    public Candidacy adopted() {
        return new Candidacy(Log.ADOPTED, commandLine);
    }

    /** @param voters by this node's log */
    public boolean mayStand(Voters voters) {
        return log != Log.OWNERLESS && !isOutgrown(voters);
    }

    /** Whether the command line is that of a larger cluster, into which this log's has been restored. */
    public boolean isOutgrown(Voters voters) {
        int size = voters.all().size();
        return size > 0 && ClusterSize.isFixed(size) && !voters.all().containsAll(commandLine);
    }

    /** The same votes, without those that do not count for this log. */
    public Function<String, @Nullable Standing> counting(Function<String, @Nullable Standing> votes) {
        if (log == Log.ADOPTED) return votes;
        return voter -> votes.apply(voter) instanceof Standing standing && standing.trusted() ? standing : null;
    }
}
