package io.kestrel.consensus.peer;

import static io.kestrel.consensus.Eventually.result;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Eventually;
import io.kestrel.consensus.Ports;
import io.kestrel.model.Member;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StalledEntriesTest {
    private static final int ECHO = 20;

    private final UUID history = UUID.randomUUID();
    private final AtomicInteger failingAttempts = new AtomicInteger();

    /** Like TCP behind a full queue, whose own timer has backed off: it tries to send only when it is written to. */
    private final class BehindAFullQueue extends PeerSocket.Layer {
        private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();

        BehindAFullQueue(PeerSocket connected) {
            super(connected);
        }

        @Override
        public boolean write(ByteBuffer bytes) throws IOException {
            while (bytes.hasRemaining()) unsent.write(bytes.get());
            if (failingAttempts.getAndDecrement() > 0) return true;
            below.writeFully(ByteBuffer.wrap(unsent.toByteArray()));
            unsent.reset();
            return true;
        }
    }

    @Test
    void entriesThatAFullLinkDroppedAreTriedAgainWithoutWaitingForMore() {
        try (PeerNetwork leader = open("n1", (connected, _) -> new BehindAFullQueue(connected));
                PeerNetwork follower = open("n2", Sockets.PLAIN)) {
            follower.serve(ECHO, CompletableFuture::completedFuture);
            assertThat(sendEntry(leader, follower)).containsExactly(7);

            failingAttempts.set(5);

            assertThat(sendEntry(leader, follower)).containsExactly(7);
        }
    }

    private static byte[] sendEntry(PeerNetwork from, PeerNetwork to) {
        return result(
                from.call(to.self().peerAddress(), PeerNetwork.Lane.ENTRIES, ECHO, new byte[] {7}, Eventually.LIMIT));
    }

    private PeerNetwork open(String id, Sockets sockets) {
        String address = Ports.freeAddress();
        PeerNetwork network =
                PeerNetwork.open(PeerOptions.of("test", new Member(id, address, "grpc", "http", true), address)
                        .withSockets(sockets)
                        .withSilenceLimit(Duration.ofHours(1)));
        network.setHistory(history);
        return network;
    }
}
