package io.kestrel.consensus.rejoin;

import org.jspecify.annotations.Nullable;

/**
 * Rule 10: which changes of voters a leader may make. An old disk names the voters of its own day, and {@link Quorum} discounts
 * only as many votes as those could tolerate. Nothing on that disk can tell of later voters, so the leader must never let the
 * cluster outgrow what its old disks allow for.
 *
 * <ul>
 *   <li>One or two voters tolerate no old disk, so a cluster never grows from them, nor shrinks to them.
 *   <li>Three or four tolerate one, and five tolerate two. Two old disks elect a log of three or four voters only with the vote of
 *       every other voter that it names. So before a fifth is added, all four hold a log that refuses the earlier ones.
 *   <li>Seven would tolerate three, which are all the voters of some earlier log. Six tolerate no more than five.
 * </ul>
 */
public final class ClusterSize {
    public static final int LEAST = 3;
    public static final int MOST = 5;

    private ClusterSize() {}

    /** Whether a cluster of this size keeps its voters for good. */
    public static boolean isFixed(int voters) {
        return voters < LEAST;
    }

    /** Why {@code now} voters may not become {@code next}, or null. An earlier release may have left more than five. */
    public static @Nullable String objectionToChange(int now, int next) {
        if (isFixed(now))
            return ("a cluster of %s keeps its voters, since an old copy of its disks could elect a leader beside any later ones. "
                            + "To grow, back it up and restore that into a new cluster of three to five voters. See docs/membership.md.")
                    .formatted(now == 1 ? "one" : "two");
        if (next < LEAST)
            return "a replicated cluster has at least three voters. Swap one for another with `kestrel member replace`.";
        if (next > MOST && next > now)
            return "a cluster has at most five voters. Swap one for another with `kestrel member replace`, or add a read replica.";
        return null;
    }

    /** Why this many voters may not found a cluster, or null. */
    public static @Nullable String objectionToFounding(int voters) {
        return voters > MOST
                ? "a cluster has at most five voters, not %d. Run the other nodes as read replicas.".formatted(voters)
                : null;
    }

    /** Whether the disk of a former voter counts as an old one, for as long as it has not been emptied. */
    public static boolean countsFormerDisksAsOld(int voters) {
        return Quorum.minorityOf(voters) > 1;
    }

    /** Whether every present voter must store the change first, because more disks may be old afterwards. */
    public static boolean needsEveryVoter(int now, int next) {
        return Quorum.minorityOf(next) > Quorum.minorityOf(now);
    }
}
