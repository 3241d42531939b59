package io.kestrel.consensus.rejoin;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rule 3: a set of replies is enough if it holds a majority even after every one that could be wrong is taken out.
 * Those are all that have lost data, and as many unconfirmed ones as disks may be old.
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

    public int toleranceAmong(int voters) {
        return Math.min(rollbackTolerance, minorityOf(voters));
    }

    private boolean reachedIn(List<String> group, Function<String, @Nullable Standing> replies) {
        int trusted = 0;
        int unconfirmed = 0;
        for (String voter : group) {
            Standing standing = replies.apply(voter);
            if (standing == null) continue;
            if (standing.trusted()) trusted++;
            // Any number of disks may have been emptied since these were the voters, as retired machines are.
            else if (standing != Standing.LOST_DATA) unconfirmed++;
        }
        return trusted + Math.max(0, unconfirmed - toleranceAmong(group.size())) > group.size() / 2;
    }

    static int minorityOf(int voters) {
        return Math.max(0, voters - 1) / 2;
    }
}
