package io.kestrel.consensus.core;

import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls to other nodes. Each callback comes once, as a step of its own, with null if there was no answer in time. */
public interface CoreTransport {
    /** Every other node whose address is known, whether or not it votes. */
    Collection<String> peers();

    void send(Heartbeat heartbeat, Consumer<@Nullable HeartbeatResponse> onResponse);

    void askStatus(String peer, Consumer<@Nullable PeerStatus> onStatus);

    /** A call that takes several full packets, as an append may, and that waits behind nothing which a client has sent. */
    void probe(String leader, Consumer<Boolean> onAnswered);

    /** The same, with an answer that is as large. */
    void echo(String peer, Consumer<Boolean> onAnswered);

    /** Sends a heartbeat whose response nobody needs. */
    default void announce(Heartbeat heartbeat) {
        send(heartbeat, _ -> {});
    }
}
