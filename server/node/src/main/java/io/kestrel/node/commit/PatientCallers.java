package io.kestrel.node.commit;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.PeerServices;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The other nodes' clients whose forwarded appends have a distant deadline. Only the node that holds a client's connection sees it
 * close, and without word of that, a costly condition would keep its thread here for up to an hour.
 */
final class PatientCallers {
    /** Longer than the clients' default timeouts, so that ordinary appends cost nothing here. */
    private static final long PATIENT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final PeerNetwork network;
    private final Map<Long, Set<Charge>> byClient = new HashMap<>();

    PatientCallers(PeerNetwork network) {
        this.network = network;
        network.serve(PeerServices.CALLER_GONE, request -> {
            onGone(ByteBuffer.wrap(request).getLong());
            return CompletableFuture.completedFuture(new byte[0]);
        });
    }

    static boolean isPatient(long nanosLeft) {
        return nanosLeft > PATIENT_NANOS;
    }

    /** If the word is lost, or the peer is too old to know it, the deadline ends the work. */
    void tellGone(String peerAddress, long client) {
        byte[] request = ByteBuffer.allocate(Long.BYTES).putLong(client).array();
        var _ = network.call(peerAddress, PeerServices.CALLER_GONE, request, Duration.ofNanos(PATIENT_NANOS));
    }

    synchronized void add(long client, Charge request) {
        byClient.computeIfAbsent(client, _ -> new HashSet<>()).add(request);
    }

    synchronized void remove(long client, Charge request) {
        byClient.computeIfPresent(
                client, (_, requests) -> requests.remove(request) && requests.isEmpty() ? null : requests);
    }

    private synchronized void onGone(long client) {
        if (byClient.remove(client) instanceof Set<Charge> requests) requests.forEach(Charge::abandon);
    }
}
