package io.kestrel.consensus.raft;

/** The peer services of consensus. */
public final class ConsensusServices {
    /** Never served. Calling it makes a connection, and so an exchange of introductions. */
    public static final int NOTHING = 0;

    public static final int BOOTSTRAP = 1;
    public static final int PEER_STATUS = 2;
    public static final int MEMBERSHIP = 3;
    public static final int HEARTBEAT = 4;
    public static final int HISTORY = 5;
    public static final int RESTORE_IDS = 6;
    public static final int VOUCH = 7;
    public static final int ENTRIES = 8;
    public static final int RAFT_HEARTBEAT = 9;
    public static final int VOTE = 10;
    public static final int TIMEOUT_NOW = 11;

    public static final int FLOOR = 12;
    public static final int COMMITTED_BARRIER = 13;

    /** Answers with the request. */
    public static final int ECHO = 14;

    public static final int KEPT_BATCHES = 15;

    /** See {@code spare.proto}. The low numbers are used up, so further ones count down from the highest. */
    public static final int SPARE_OFFER = 255;

    /** See {@code vitals.proto}. */
    public static final int VITALS = 254;

    private ConsensusServices() {}
}
