package io.kestrel.node.commit;

import io.kestrel.consensus.peer.Peers;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.work.Deadlines;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The other nodes' clients, whose requests are charged to this node's account too.
 *
 * <p>Only the node that holds a client's connection sees it close. Without word of that, a costly condition with a distant deadline
 * would keep its thread here for up to an hour.
 */
final class RemoteCallers {
    /** Longer than the clients' default timeouts, so that ordinary appends need no such word. */
    private static final Duration PATIENT = Duration.ofSeconds(10);

    /** Clients that meet in one share an allowance, which is harmless and keeps the table from growing. */
    private static final int SHARES = 256;
    /** A prime, since the low bits of every token are the same. */
    private static final int TOKENS = 251;

    private final MemoryAccount memory;
    /** Each token has a group, as it does for its own connections. Two tokens may meet in one, too. */
    private final Map<Integer, List<MemoryAccount.Share>> sharesByToken = new ConcurrentHashMap<>();

    private final Set<Long> justGone = ConcurrentHashMap.newKeySet();

    RemoteCallers(Peers network, MemoryAccount memory, Deadlines deadlines) {
        this.memory = memory;

        network.serve(PeerServices.CALLER_GONE, request -> {
            long client = ByteBuffer.wrap(request).getLong();
            if (justGone.add(client)) deadlines.after(PATIENT, () -> justGone.remove(client));
            return CompletableFuture.completedFuture(new byte[0]);
        });
    }

    static boolean isPatient(long nanosLeft) {
        return nanosLeft > PATIENT.toNanos();
    }

    /** If the word is lost, the deadline ends the work. */
    static void tellGone(Peers network, String peerAddress, long client) {
        byte[] request = ByteBuffer.allocate(Long.BYTES).putLong(client).array();
        var _ = network.call(peerAddress, PeerServices.CALLER_GONE, request, PATIENT);
    }

    /** Its charge is for nothing yet. */
    Caller open(Caller sender) {
        return sender.holding(sharesOf(sender.token())
                .get(Math.floorMod(sender.client(), SHARES))
                .open());
    }

    /** For all that token's appends in one bundle. A share of their own keeps one full connection from having them refused. */
    Charge openShared(long token) {
        return sharesOf(token).getLast().open();
    }

    boolean haveSomeGone() {
        return !justGone.isEmpty();
    }

    boolean hasGone(Caller caller) {
        return justGone.contains(caller.client());
    }

    private List<MemoryAccount.Share> sharesOf(long token) {
        return sharesByToken.computeIfAbsent(
                Math.floorMod(token, TOKENS),
                _ -> Stream.generate(memory.newGroup(true)::newShare)
                        .limit(SHARES + 1)
                        .toList());
    }
}
