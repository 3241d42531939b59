package io.kestrel.node.previous;

import io.kestrel.consensus.peer.Peers;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.model.Member;

/** A node of the previous release is no witness, takes no notes of one, and does not say when a bundle has left its queue. */
public final class PreviousPeers {
    private PreviousPeers() {}

    /** False of a node that this one has never called. */
    public static boolean isOne(Peers peers, Member peer) {
        return peers.versionsAt(peer.peerAddress()) instanceof Versions theirs
                && theirs.newestProtocol() <= Versions.PREVIOUS_PROTOCOL;
    }

    public static boolean mayBeOne(Peers peers, Member peer) {
        return peers.versionsAt(peer.peerAddress()) == null || isOne(peers, peer);
    }
}
