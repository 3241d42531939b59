package io.kestrel.node.previous;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from serving while its cluster writes a format below {@link EntryFormat#LEAST_SERVED}, so that no other code has
 * to ask. Only a leader of the previous release does that: one of this release raises the format with its first barrier.
 */
public record FormatGate(Consensus consensus, PeerNetwork network) {

    /** A read replica whose log begins after the last barrier may not know the format. Its parent does, and gets its appends. */
    private boolean isBehindAnotherGate() {
        return consensus.role() == NodeStatus.Role.REPLICA
                && consensus.upstream() instanceof Member parent
                && network.versionsAt(parent.peerAddress()) instanceof Versions theirs
                && theirs.newestProtocol() > Versions.PREVIOUS_PROTOCOL;
    }

    public @Nullable String waitingFor() {
        if (consensus.writableFormat() >= EntryFormat.LEAST_SERVED || isBehindAnotherGate()) return null;
        return ("its cluster writes entry format %d, and a rolling upgrade needs format %d. Upgrade or replace each voter that "
                        + "holds the format back: details.voterVersions in the leader's status shows what they read.")
                .formatted(consensus.writableFormat(), EntryFormat.LEAST_SERVED);
    }
}
