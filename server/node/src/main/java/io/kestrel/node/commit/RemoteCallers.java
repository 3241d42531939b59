package io.kestrel.node.commit;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.bundle.Forwarded;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The other nodes' clients, whose requests are charged to this node's account too.
 *
 * <p>Only the node that holds a client's connection sees it close. Without word of that, a costly condition with a distant deadline
 * would keep its thread here for up to an hour.
 */
final class RemoteCallers {
    /** Longer than the clients' default timeouts, so that ordinary appends need no such word. */
    private static final long PATIENT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Clients that meet in one share an allowance, which is harmless and keeps the table from growing. */
    private static final int SHARES = 256;
    /** A prime, since the low bits of every token are the same. */
    private static final int TOKENS = 251;

    private final MemoryAccount memory;
    /** Each token has a group, as it does for its own connections. Two tokens may meet in one, too. */
    private final Map<Integer, List<MemoryAccount.Share>> sharesByToken = new ConcurrentHashMap<>();

    private final Map<Long, Set<Charge>> patient = new ConcurrentHashMap<>();

    RemoteCallers(PeerNetwork network, MemoryAccount memory) {
        this.memory = memory;
        network.serve(PeerServices.CALLER_GONE, request -> {
            if (patient.remove(ByteBuffer.wrap(request).getLong()) instanceof Set<Charge> requests)
                requests.forEach(Charge::abandon);
            return CompletableFuture.completedFuture(new byte[0]);
        });
    }

    static boolean isPatient(long nanosLeft) {
        return nanosLeft > PATIENT_NANOS;
    }

    /** If the word is lost, the deadline ends the work. */
    static void tellGone(PeerNetwork network, String peerAddress, long client) {
        byte[] request = ByteBuffer.allocate(Long.BYTES).putLong(client).array();
        var _ = network.call(peerAddress, PeerServices.CALLER_GONE, request, Duration.ofNanos(PATIENT_NANOS));
    }

    /** Its charge is for nothing yet. */
    Caller open(Forwarded request, long nowNanos) {
        var sender = new Caller(request.client(), nowNanos + request.nanosLeft());
        Charge charge = shareOf(sender).open();
        if (isPatient(request.nanosLeft())) {
            patient.compute(sender.client(), (_, others) -> {
                Set<Charge> requests = others == null ? new HashSet<>() : others;
                requests.add(charge);
                return requests;
            });
        }
        return sender.holding(charge);
    }

    void close(Caller caller) {
        if (!patient.isEmpty()) {
            patient.computeIfPresent(
                    caller.client(),
                    (_, requests) -> requests.remove(caller.charge()) && requests.isEmpty() ? null : requests);
        }
        caller.charge().release();
    }

    private MemoryAccount.Share shareOf(Caller sender) {
        return sharesByToken
                .computeIfAbsent(
                        Math.floorMod(sender.token(), TOKENS),
                        _ -> Stream.generate(memory.newGroup(true)::newShare)
                                .limit(SHARES)
                                .toList())
                .get(Math.floorMod(sender.client(), SHARES));
    }
}
