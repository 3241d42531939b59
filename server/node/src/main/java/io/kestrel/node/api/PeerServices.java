package io.kestrel.node.api;

import io.kestrel.consensus.peer.PeerNetwork;

/** The numbers of the calls that nodes make to each other. They are part of the peer protocol, so none is ever reused. One that read replicas need belongs in {@code ReplicaCalls} too. */
public final class PeerServices {
    // The first number, and the 33rd after it, are retired.
    public static final int FRESH_HEAD = PeerNetwork.FIRST_NODE_SERVICE + 1;
    public static final int CALLER_GONE = PeerNetwork.FIRST_NODE_SERVICE + 5;

    public static final int CHAIN_REPORT = PeerNetwork.FIRST_NODE_SERVICE + 8;
    public static final int ENTRIES = PeerNetwork.FIRST_NODE_SERVICE + 9;

    public static final int FILE_RANGE = PeerNetwork.FIRST_NODE_SERVICE + 10;
    public static final int INDEX_FILES = PeerNetwork.FIRST_NODE_SERVICE + 11;
    public static final int INDEX_DIGEST = PeerNetwork.FIRST_NODE_SERVICE + 12;
    public static final int SEGMENT_FILES = PeerNetwork.FIRST_NODE_SERVICE + 13;
    public static final int SERVES_WITH_ENTRY = PeerNetwork.FIRST_NODE_SERVICE + 14;
    public static final int VOTERS = PeerNetwork.FIRST_NODE_SERVICE + 15;
    public static final int STATUS = PeerNetwork.FIRST_NODE_SERVICE + 16;
    public static final int TOP = PeerNetwork.FIRST_NODE_SERVICE + 82;
    public static final int INDEX_REJECTED = PeerNetwork.FIRST_NODE_SERVICE + 21;
    public static final int INDEX_DISPUTED = PeerNetwork.FIRST_NODE_SERVICE + 71;
    public static final int IS_INDEX_COLD = PeerNetwork.FIRST_NODE_SERVICE + 90;
    public static final int APPEND_WAITS = PeerNetwork.FIRST_NODE_SERVICE + 91;
    public static final int TAG_DEMAND = PeerNetwork.FIRST_NODE_SERVICE + 92;
    public static final int OUTLINE_DIGEST = PeerNetwork.FIRST_NODE_SERVICE + 24;
    public static final int FEED = PeerNetwork.FIRST_NODE_SERVICE + 32;
    public static final int RELAYED_FRESH_HEAD = PeerNetwork.FIRST_NODE_SERVICE + 34;
    public static final int SUBTREE_SUMMARY = PeerNetwork.FIRST_NODE_SERVICE + 35;
    public static final int IS_BEHIND_ARCHIVE = PeerNetwork.FIRST_NODE_SERVICE + 38;
    public static final int FIRST_BATCH = PeerNetwork.FIRST_NODE_SERVICE + 39;
    public static final int OLD_ENTRIES = PeerNetwork.FIRST_NODE_SERVICE + 41;
    public static final int WAYPOINTS = PeerNetwork.FIRST_NODE_SERVICE + 42;
    public static final int LOG_START = PeerNetwork.FIRST_NODE_SERVICE + 43;
    public static final int CLOCK = PeerNetwork.FIRST_NODE_SERVICE + 48;
    public static final int ARCHIVE_END = PeerNetwork.FIRST_NODE_SERVICE + 56;
    public static final int CHAIN_REPORT_OF_ANY_LOG = PeerNetwork.FIRST_NODE_SERVICE + 57;
    /** A {@code google.protobuf.StringValue}: the history that a restore or a promotion has replaced. Since protocol 6. */
    public static final int REPLACED = PeerNetwork.FIRST_NODE_SERVICE + 58;

    public static final int UNLINKED_OUTLINE = PeerNetwork.FIRST_NODE_SERVICE + 25;

    public static final int BUNDLE = PeerNetwork.FIRST_NODE_SERVICE + 64;
    public static final int RELAYED_BUNDLE = PeerNetwork.FIRST_NODE_SERVICE + 65;
    public static final int MORE_VERDICTS = PeerNetwork.FIRST_NODE_SERVICE + 66;

    public static final int POLL_FINDINGS = PeerNetwork.FIRST_NODE_SERVICE + 67;

    /** These two are in {@code witness.proto}. Since protocol 6. */
    public static final int WITNESS = PeerNetwork.FIRST_NODE_SERVICE + 110;

    public static final int WITNESSED_BUNDLE = PeerNetwork.FIRST_NODE_SERVICE + 111;

    /** In {@code pool.proto}. Since protocol 6. */
    public static final int POOL_SURVEY = PeerNetwork.FIRST_NODE_SERVICE + 103;

    public static final int CONSUMER_CALL = PeerNetwork.FIRST_NODE_SERVICE + 80;
    public static final int RELAYED_CONSUMER_CALL = PeerNetwork.FIRST_NODE_SERVICE + 81;

    private PeerServices() {}
}
