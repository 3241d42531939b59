package io.kestrel.consensus.peer;

import io.kestrel.consensus.peer.PeerNetwork.Handler;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.model.Member;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Calls to and from the other nodes, without the sockets. A node has a {@link PeerNetwork}, and a simulation has its own. */
public interface Peers {
    Member self();

    /** Replaces any earlier handler of this service. */
    void serve(int service, Handler handler);

    /** Never blocks, though a small request is written to the socket on this thread. Fails only with {@link PeerCallException}. The request must not be changed afterwards. */
    default CompletableFuture<byte[]> call(String peerAddress, int service, byte[] request, Duration timeout) {
        return call(peerAddress, Lane.CALLS, service, request, timeout);
    }

    default CompletableFuture<byte[]> call(
            String peerAddress, Lane lane, int service, byte[] request, Duration timeout) {
        return call(peerAddress, lane, service, request, List.of(), timeout);
    }

    /** The peer gets {@code request} and then {@code tail} as one request. The tail is never copied whole, and must not change. */
    CompletableFuture<byte[]> call(
            String peerAddress, Lane lane, int service, byte[] request, List<ByteBuffer> tail, Duration timeout);

    /** A small call whose answer is not sent. Nobody learns whether it arrived. */
    void tell(String peerAddress, Lane lane, int service, byte[] request);

    /** What the node at this address could speak and read when this one last connected to it. */
    @Nullable
    Versions versionsAt(String peerAddress);
}
