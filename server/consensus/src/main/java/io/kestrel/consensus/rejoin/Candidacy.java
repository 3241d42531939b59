package io.kestrel.consensus.rejoin;

import java.util.Set;

/**
 * Rule 11: whether this node may vote and stand. {@link ClusterSize} protects only the logs of a cluster that has kept to it. An
 * earlier release did not, so any number of disks may be old among the voters that its logs name.
 *
 * @param commandLine the ids in this node's {@code --voters}
 */
public record Candidacy(Log log, Set<String> commandLine) {
    public static final Candidacy ORDINARY = new Candidacy(Log.ADOPTED, Set.of());

    public enum Log {
        /** Nothing says whose it is, and no seal can. It never stands, and votes only if it is trusted. */
        OWNERLESS,
        /**
         * It stands and votes only if it is trusted by more than a seal. That expires only by another voter's log, and none of
         * the voters that such a log names need have heard that the node moved to another machine.
         */
        OF_AN_EARLIER_RELEASE,
        /** Not adopted either, but it has its floor from a leader or a vouch, and nothing since. So a seal will do. */
        UNDER_A_FLOOR,
        /** This release has founded it, a leader has confirmed its node, or an operator has adopted it. */
        ADOPTED
    }

    public boolean mayVote(Standing standing) {
        return switch (log) {
            case OWNERLESS, UNDER_A_FLOOR -> standing.trusted();
            case OF_AN_EARLIER_RELEASE -> standing.isAtLeast(Standing.VOUCHED);
            case ADOPTED -> true;
        };
    }

    /** @param voters by this node's log */
    public boolean mayStand(Standing standing, Voters voters) {
        return mayVote(standing) && log != Log.OWNERLESS && !isOutgrown(voters);
    }

    /** Whether the command line is that of a larger cluster, into which this log's has been restored. */
    public boolean isOutgrown(Voters voters) {
        int size = voters.all().size();
        return size > 0 && ClusterSize.isFixed(size) && !voters.all().containsAll(commandLine);
    }
}
