package io.kestrel.node;

import io.kestrel.consensus.history.Descent;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.node.api.PeerServices;

/**
 * The peer services in which read replicas have a part: they read the log, and pass on their clients' calls. All others decide what
 * commits or who votes, and take a voter's certificate.
 */
public final class ReplicaCalls {
    private ReplicaCalls() {}

    public static boolean include(int service, byte[] request) {
        return switch (service) {
            case ConsensusServices.HISTORY -> Descent.onlyAsks(request);
            case ConsensusServices.KEPT_BATCHES,
                    PeerServices.FEED,
                    PeerServices.FIRST_BATCH,
                    PeerServices.IS_BEHIND_ARCHIVE,
                    PeerServices.OLD_ENTRIES,
                    PeerServices.WAYPOINTS,
                    PeerServices.LOG_START,
                    PeerServices.CHAIN_REPORT,
                    PeerServices.CHAIN_REPORT_OF_ANY_LOG,
                    PeerServices.ENTRIES,
                    PeerServices.UNLINKED_OUTLINE,
                    PeerServices.OUTLINE_DIGEST,
                    PeerServices.FILE_RANGE,
                    PeerServices.SEGMENT_FILES,
                    PeerServices.INDEX_FILES,
                    PeerServices.INDEX_DIGEST,
                    PeerServices.INDEX_REJECTED,
                    PeerServices.SERVES_WITH_ENTRY,
                    PeerServices.VOTERS,
                    PeerServices.APPEND_WAITS,
                    PeerServices.RELAYED_FRESH_HEAD,
                    PeerServices.RELAYED_BUNDLE,
                    PeerServices.MORE_VERDICTS,
                    PeerServices.RELAYED_CONSUMER_CALL,
                    PeerServices.CALLER_GONE,
                    PeerServices.CLOCK,
                    PeerServices.STATUS,
                    PeerServices.TOP -> true;
            default -> false;
        };
    }
}
