package io.kestrel.consensus.peer;

import io.kestrel.model.Member;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's third port, and its calls to those of others. */
@SuppressWarnings("DoNotCallSuggester")
public final class PeerNetwork implements AutoCloseable {
    /** Services below this number belong to consensus. The highest is 255. */
    public static final int FIRST_NODE_SERVICE = 16;

    /** Each lane to a peer is a connection of its own, so that no lane queues behind another. */
    public enum Lane {
        /** Consensus only: heartbeats and votes. */
        CONTROL,
        /** Consensus only: log entries. */
        ENTRIES,
        /** Small calls that someone waits for. */
        CALLS,
        /** Repair, feeding replicas and anything else that is large. */
        BULK
    }

    /** Runs on the connection's own thread, in the order the requests were sent, and must not block. */
    public interface Handler {
        CompletableFuture<byte[]> handle(byte[] request);
    }

    /** @throws StartupException if the port is taken */
    @SuppressWarnings("DoNotCallSuggester")
    public static PeerNetwork open(PeerOptions options) {
        throw new UnsupportedOperationException("not built yet");
    }

    public void serve(int service, Handler handler) {}

    /** Never blocks. Fails only with {@link PeerCallException}. The request must not be changed afterwards. */
    public CompletableFuture<byte[]> call(String peerAddress, int service, byte[] request, Duration timeout) {
        return call(peerAddress, Lane.CALLS, service, request, timeout);
    }

    public CompletableFuture<byte[]> call(
            String peerAddress, Lane lane, int service, byte[] request, Duration timeout) {
        throw new UnsupportedOperationException("not built yet");
    }

    /** From now on, talks only to nodes of this history and to those that have none yet. Consensus calls it on voters. */
    public void setHistory(UUID history) {}

    /** What the node at this address said of itself when last connected. */
    public @Nullable Member memberAt(String peerAddress) {
        return null;
    }

    @Override
    public void close() {}
}
