package io.kestrel.consensus.rejoin;

/** How far a process's memory of its promises can be trusted. */
public enum Standing {
    /** Its disk is known to be empty or to have lost something. */
    LOST_DATA,
    /** Its disk looks whole, as an old copy would. */
    UNCONFIRMED,
    /** An operator vouched for its disk, or it has been running since before the cluster was founded. */
    VOUCHED,
    /** It holds an entry that was committed after it started, and so everything committed before. */
    CONFIRMED;

    public boolean trusted() {
        return this == VOUCHED || this == CONFIRMED;
    }
}
