package io.kestrel.consensus.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Eventually;
import io.kestrel.consensus.Ports;
import io.kestrel.model.Member;
import java.io.IOException;
import java.net.SocketException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class StrangerFloodTest {
    private static final int FLOOD = 600;

    private final CompletableFuture<Void> threadsWake = new CompletableFuture<>();
    private final AtomicInteger accepted = new AtomicInteger();
    private final CompletableFuture<Thread> acceptor = new CompletableFuture<>();

    @Test
    void noMoreAreAcceptedWhileStarvedThreadsHoldTheExcess() throws IOException {
        String address = Ports.freeAddress();
        var options = PeerOptions.of("test", new Member("n1", address, "grpc", "http", true), address);
        try (var _ = PeerNetwork.open(options.withSockets(new Flooded()))) {
            Eventually.until(
                    "the acceptor to rest",
                    () -> accepted.get() == FLOOD || acceptor.join().getState() == Thread.State.TIMED_WAITING);
            assertThat(accepted.get()).isLessThan(FLOOD / 2);

            threadsWake.complete(null);
            Eventually.until("the rest to be accepted", () -> accepted.get() == FLOOD);
        } finally {
            threadsWake.complete(null);
        }
    }

    /** Its listener always has another stranger, whose thread then gets no turn. */
    private final class Flooded implements Sockets {
        @Override
        public SocketChannel accept(ServerSocketChannel listener) throws IOException {
            acceptor.complete(Thread.currentThread());
            if (accepted.get() == FLOOD) return listener.accept();
            accepted.incrementAndGet();
            return SocketChannel.open();
        }

        @Override
        public PeerSocket over(PeerSocket connected, boolean outgoing) throws SocketException {
            threadsWake.join();
            throw new SocketException("the stranger has gone");
        }
    }
}
