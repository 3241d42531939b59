package io.kestrel.consensus.rejoin;

/**
 * Rule 4. Plain Raft repeats a vote to the same candidate. A candidate that was rolled back could then win one term twice,
 * and write two different entries with the same index and term.
 */
public final class VoteGrants {
    private long lastGrantedTerm;

    public VoteGrants(long storedTerm) {
        lastGrantedTerm = storedTerm;
    }

    /** Whether a vote that Raft has granted in this term may leave the node. */
    public synchronized boolean release(long term) {
        if (term <= lastGrantedTerm) return false;
        lastGrantedTerm = term;
        return true;
    }
}
