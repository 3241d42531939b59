package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Rejoin;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.function.Predicate;

/** The world, as the parts of the core share it. */
public record Environment(
        String id,
        long electionTimeoutNanos,
        Quorum quorum,
        Rejoin<?> rejoin,
        Replication raft,
        CoreTransport transport,
        CoreHost node) {
    long now() {
        return node.nanos();
    }

    /** A plain majority, for questions of speed. Questions of safety go to {@link Quorum} with each voter's real standing. */
    boolean isMajority(Voters voters, Predicate<String> counts) {
        return quorum.reached(voters, voter -> counts.test(voter) ? Standing.CONFIRMED : null);
    }
}
