package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.ClusterSize;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader asks of a swap that no operator has asked for, as it begins and again just before the voters change. */
record SwapLimits(Environment env) {
    /** Null if there is none. */
    @Nullable
    String objection(Followers followers) {
        if (objectionByDisks() instanceof String disks) return disks;
        boolean isHealthy = env.isMajority(
                env.raft().voters(), voter -> voter.equals(env.id()) || followers.isFit(voter, _ -> true));
        return isHealthy ? null : "no majority of the voters is healthy";
    }

    @Nullable
    String objectionByDisks() {
        List<String> disks = undeclaredDisks();
        if (disks.isEmpty()) return null;
        return ("among five voters, the disk of a former voter counts as an old one. Empty or destroy that of %s, and then run "
                        + "`kestrel member declare-emptied %s`")
                .formatted(String.join(", ", disks), disks.getFirst());
    }

    /** The former voters whose disks count as old. */
    List<String> undeclaredDisks() {
        Voters voters = env.raft().voters();
        if (!ClusterSize.countsFormerDisksAsOld(voters.current().size())) return List.of();
        return env.transport().peers().stream()
                .filter(node -> !voters.contains(node) && env.node().hasVoted(node))
                .filter(node -> !env.node().membershipNotes().isDeclaredEmptied(node))
                .sorted()
                .toList();
    }
}
