package io.kestrel.consensus.rejoin;

/** How far a process's memory of its promises can be trusted, from least to most. */
public enum Standing {
    /** Its disk is known to be empty or to have lost something. */
    LOST_DATA,
    /** Its disk looks whole, as an old copy would. */
    UNCONFIRMED,
    /** Its seal shows that its disk holds all that the last process on this machine promised. */
    SEALED,
    /** It is older than its history: it founded the cluster, or agreed to the vouch that began this history. */
    VOUCHED,
    /** An entry that names it has committed. It does not hold that entry yet, but votes as if it did. */
    CATCHING_UP,
    /** It holds an entry that was committed after it started, and so everything committed before. */
    CONFIRMED;

    public boolean trusted() {
        return isAtLeast(SEALED);
    }

    public boolean isAtLeast(Standing other) {
        return compareTo(other) >= 0;
    }
}
