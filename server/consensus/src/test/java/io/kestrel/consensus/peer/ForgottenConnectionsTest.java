package io.kestrel.consensus.peer;

import static io.kestrel.consensus.Eventually.result;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Eventually;
import io.kestrel.consensus.Ports;
import io.kestrel.model.Member;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ForgottenConnectionsTest {
    private static final int ECHO = 20;

    private final UUID history = UUID.randomUUID();
    private final AtomicInteger failovers = new AtomicInteger();

    /** After it has failed over, the connections from before carry nothing, and not even their end. */
    private final class Firewall implements Sockets {
        final CompletableFuture<PeerSocket> givenUp = new CompletableFuture<>();

        @Override
        public PeerSocket over(PeerSocket connected, boolean outgoing) {
            int born = failovers.get();
            return new PeerSocket.Layer(connected) {
                @Override
                public boolean write(ByteBuffer bytes) throws IOException {
                    if (born == failovers.get()) return below.write(bytes);
                    bytes.position(bytes.limit());
                    return true;
                }

                @Override
                public void close() {
                    if (born == failovers.get() || !outgoing) below.close();
                    if (born != failovers.get()) givenUp.complete(below);
                }
            };
        }
    }

    @Test
    void aSilentConnectionIsReplacedOnceANewOneWorksAndItsEndIsNoSignOfADeath() {
        var ofTheLeader = new Firewall();
        try (PeerNetwork leader = open("n1", ofTheLeader);
                PeerNetwork follower = open("n2", new Firewall())) {
            var deaths = new AtomicInteger();
            var firstReader = new CompletableFuture<Thread>();
            follower.onControlLaneClosed(_ -> deaths.incrementAndGet());
            follower.serve(ECHO, request -> {
                firstReader.complete(Thread.currentThread());
                return CompletableFuture.completedFuture(request);
            });
            assertThat(failureOfACall(leader, follower)).isEmpty();

            failovers.incrementAndGet();

            assertThat(failureOfACall(leader, follower)).contains("a new connection is answered");
            Eventually.until("an answer", () -> failureOfACall(leader, follower).isEmpty());
            Eventually.until(
                    "the follower to give it up too", () -> !result(firstReader).isAlive());
            assertThat(deaths).hasValue(0);
            result(ofTheLeader.givenUp).close();
        }
    }

    private static String failureOfACall(PeerNetwork from, PeerNetwork to) {
        return result(from.call(to.self().peerAddress(), PeerNetwork.Lane.CONTROL, ECHO, new byte[1], Eventually.LIMIT)
                .handle((_, failure) -> failure == null ? "" : failure.toString()));
    }

    private PeerNetwork open(String id, Sockets sockets) {
        String address = Ports.freeAddress();
        PeerNetwork network =
                PeerNetwork.open(PeerOptions.of("test", new Member(id, address, "grpc", "http", true), address)
                        .withSockets(sockets)
                        .withSilenceLimit(Duration.ofSeconds(12)));
        network.setHistory(history);
        return network;
    }
}
