package io.kestrel.consensus.core;

import java.util.List;
import java.util.function.Predicate;

/**
 * Rejoin rule 12 awaits no founder, since a command line that names one again looks like one that was never changed. So
 * disks from while it was away are stopped only by another voter that knows better: their log counts on that one's vote, or
 * they await it. After each change, more such voters must hold a later log than can have old disks.
 *
 * <p>Among three nodes that is always so: a log that lacks one of them needs the vote of each other one, and only one disk
 * may be old. It is also so as the first founder returns, since a majority of the earlier voters stores that change.
 */
record ReturnedFounders(Environment env) {
    /** Whether that node, which is no voter, would be the second. */
    boolean bars(String node, List<String> voters) {
        return isFounderOfLargerCluster(node) && !among(voters).isEmpty();
    }

    /** Whether these voters would be such a founder and one other, whose old disk nobody could then stop. */
    boolean leaveOneOther(List<String> next) {
        return next.size() == 2 && among(next).size() == 1;
    }

    /**
     * Whether the others must show that they hold the log before these become the voters. Several founders have returned
     * only among three nodes or under an earlier release, and the others may be too few for ever.
     */
    boolean needOthersIn(List<String> next) {
        return next.size() > 2 && among(next).size() == 1;
    }

    boolean haveEnoughOthersIn(List<String> next, Predicate<String> holdsLog) {
        if (!needOthersIn(next)) return true;
        List<String> returned = among(next);
        long holders = next.stream()
                .filter(voter -> !returned.contains(voter) && holdsLog.test(voter))
                .count();
        return holders > (next.size() - 1) / 2;
    }

    List<String> among(List<String> voters) {
        return voters.stream()
                .filter(voter -> isFounderOfLargerCluster(voter) && env.node().addedAt(voter) != null)
                .toList();
    }

    private boolean isFounderOfLargerCluster(String node) {
        return env.node().profile().founders().containsKey(node)
                && env.node().nodesInHistory().size() > 3;
    }
}
