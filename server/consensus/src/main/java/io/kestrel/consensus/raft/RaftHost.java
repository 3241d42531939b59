package io.kestrel.consensus.raft;

import io.kestrel.consensus.seal.Sealer;

/** What Raft needs from the node around it. No method may block. */
public interface RaftHost {
    AgreedFormat format();

    Sealer sealer();

    /** Whether the disk can be expected to take a vote. */
    boolean canVote();

    /** Entries or a heartbeat have come from this leader. */
    void onLeaderSeen(String leader, long term);

    /** This node has been asked for its vote, has cast one or is standing. */
    void onElection();

    /** This node has refused a candidate whose log ends before its own, and has voted for no other in that term. */
    void onCandidateBehind(long term);

    void onApplied(long index);

    void onFatal(Throwable failure);
}
