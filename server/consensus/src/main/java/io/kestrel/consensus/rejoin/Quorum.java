package io.kestrel.consensus.rejoin;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rule 3: a set of replies is enough if it holds a majority even after every one that could be wrong is taken out.
 *
 * @param rollbackTolerance how many disks may be rolled back at once. More than a minority means the largest minority.
 */
public record Quorum(int rollbackTolerance) {
    public static final Quorum LARGEST_MINORITY = new Quorum(Integer.MAX_VALUE);

    public Quorum {
        if (rollbackTolerance < 0)
            throw new IllegalArgumentException("negative rollback tolerance: " + rollbackTolerance);
    }

    /** @param replies gives each voter's standing, or null if it has not replied or does not count */
    public boolean reached(Voters voters, Function<String, @Nullable Standing> replies) {
        return reachedIn(voters.current(), replies) && (!voters.isChanging() || reachedIn(voters.outgoing(), replies));
    }

    /** The same for votes, with rule 11. */
    public boolean elects(String candidate, Voters voters, Function<String, @Nullable Standing> votes) {
        String sole = mustBeTrustedFor(candidate, voters);
        return reached(voters, votes) && (sole == null || (votes.apply(sole) instanceof Standing its && its.trusted()));
    }

    /**
     * The node that may have gone on alone since this candidate's log ended, or null. Whoever it left behind remembers that
     * change of voters for ever, and cannot tell how much an old disk of that node lacks. No third vote is there to refuse them.
     */
    public @Nullable String mustBeTrustedFor(String candidate, Voters voters) {
        if (rollbackTolerance == 0 || voters.all().equals(List.of(candidate))) return null;
        if (voters.current().size() == 1) return voters.current().getFirst();
        // An addition that only the newcomer has stored can have been given up.
        boolean joins = voters.outgoing().size() == 1 && !voters.outgoing().contains(candidate);
        return joins ? voters.outgoing().getFirst() : null;
    }

    public int toleranceAmong(int voters) {
        return Math.min(rollbackTolerance, minorityOf(voters));
    }

    public boolean toleratesARollbackAmong(Voters voters) {
        return toleranceAmong(voters.current().size()) > 0
                && (!voters.isChanging() || toleranceAmong(voters.outgoing().size()) > 0);
    }

    private boolean reachedIn(List<String> group, Function<String, @Nullable Standing> replies) {
        int trusted = 0;
        int doubtful = 0;
        int lost = 0;
        for (String voter : group) {
            Standing standing = replies.apply(voter);
            if (standing == null) continue;
            if (standing.trusted()) trusted++;
            else doubtful++;
            if (standing == Standing.LOST_DATA) lost++;
        }
        // Old disks come on top of those that are known to be bad, until the two together are a minority.
        int couldBeBad = Math.min(lost + toleranceAmong(group.size()), minorityOf(group.size()));
        // Without the second term, two wiped nodes of three would elect a stale third.
        int discount = Math.max(couldBeBad, lost);
        return trusted + Math.max(0, doubtful - discount) > group.size() / 2;
    }

    private static int minorityOf(int voters) {
        return Math.max(0, voters - 1) / 2;
    }
}
