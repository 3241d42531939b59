package io.kestrel.consensus.peer;

import io.kestrel.model.Member;
import java.time.Duration;

/**
 * @param self this node as its peers should know it; its peer address is the advertised one
 * @param listenAddress {@code host:port}. Outgoing connections leave from this host too, unless it is a wildcard.
 * @param maxQueuedBytes how much may wait to be sent on one connection; a single larger message is let through alone
 * @param silenceLimit how long a connection may say nothing before it is dropped. The same on every node, since each
 *     sends its pings four times as often.
 * @param leaderZone the zone in which this voter would have the leader; empty for any
 */
public record PeerOptions(
        String cluster,
        Member self,
        String listenAddress,
        int maxQueuedBytes,
        Duration silenceLimit,
        Sockets sockets,
        Versions versions,
        String leaderZone,
        ReplicaRights replicaRights) {

    /** The calls that a peer with a read replica's certificate may make or answer. */
    public interface ReplicaRights {
        ReplicaRights NONE = (_, _) -> false;

        boolean include(int service, byte[] request);
    }

    public static PeerOptions of(String cluster, Member self, String listenAddress) {
        return new PeerOptions(
                cluster,
                self,
                listenAddress,
                128 << 20,
                Duration.ofSeconds(2),
                Sockets.PLAIN,
                Versions.CURRENT,
                "",
                ReplicaRights.NONE);
    }

    public PeerOptions withSelf(Member member) {
        return new PeerOptions(
                cluster,
                member,
                listenAddress,
                maxQueuedBytes,
                silenceLimit,
                sockets,
                versions,
                leaderZone,
                replicaRights);
    }

    public PeerOptions withMaxQueuedBytes(int bytes) {
        return new PeerOptions(
                cluster, self, listenAddress, bytes, silenceLimit, sockets, versions, leaderZone, replicaRights);
    }

    public PeerOptions withSilenceLimit(Duration limit) {
        return new PeerOptions(
                cluster, self, listenAddress, maxQueuedBytes, limit, sockets, versions, leaderZone, replicaRights);
    }

    public PeerOptions withSockets(Sockets source) {
        return new PeerOptions(
                cluster,
                self,
                listenAddress,
                maxQueuedBytes,
                silenceLimit,
                source,
                versions,
                leaderZone,
                replicaRights);
    }

    public PeerOptions withVersions(Versions own) {
        return new PeerOptions(
                cluster, self, listenAddress, maxQueuedBytes, silenceLimit, sockets, own, leaderZone, replicaRights);
    }

    public PeerOptions withReplicaRights(ReplicaRights rights) {
        return new PeerOptions(
                cluster, self, listenAddress, maxQueuedBytes, silenceLimit, sockets, versions, leaderZone, rights);
    }

    public PeerOptions withLeaderZone(String zone) {
        return new PeerOptions(
                cluster, self, listenAddress, maxQueuedBytes, silenceLimit, sockets, versions, zone, replicaRights);
    }
}
