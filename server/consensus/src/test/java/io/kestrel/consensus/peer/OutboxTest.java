package io.kestrel.consensus.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Eventually;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class OutboxTest {
    private final Outbox outbox = new Outbox(1 << 30);
    private final Set<Thread> writers = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> failed = new CompletableFuture<>();
    private TcpSocket near;
    private TcpSocket far;

    @BeforeEach
    void connect() throws IOException {
        try (var listener =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            near = new TcpSocket(SocketChannel.open(listener.getLocalAddress())
                    .setOption(StandardSocketOptions.SO_SNDBUF, 128 << 10));
            far = new TcpSocket(listener.accept());
        }
        near.stopBlocking();
        far.stopBlocking();
        var watched = new PeerSocket.Layer(near) {
            @Override
            public boolean write(ByteBuffer bytes) throws IOException {
                if (bytes.hasRemaining()) writers.add(Thread.currentThread());
                return below.write(bytes);
            }
        };
        outbox.open(watched, true, () -> failed.complete(true));
    }

    @AfterEach
    void close() {
        near.close();
        far.close();
    }

    @Test
    void theUsualFrameIsWrittenByItsSender() throws IOException {
        outbox.offer(frame(0, 1, 20_000));

        assertThat(receive().call()).isEqualTo(1);
        assertThat(writers).containsExactly(Thread.currentThread());
    }

    @Test
    void aPeerThatReadsNothingHoldsUpNoSenderAndLaterGetsAllButWhatWasWithdrawn() throws IOException {
        for (int call = 1; call <= 2_000; call++)
            assertThat(outbox.offer(frame(0, call, 10_000))).isTrue();

        assertThat(outbox.withdraw(1)).isFalse();
        assertThat(outbox.withdraw(1_999)).isTrue();

        for (int call = 1; call <= 2_000; call++) {
            if (call != 1_999) assertThat(receive().call()).isEqualTo(call);
        }
    }

    @Test
    void framesOfAllSizesFromManyThreadsArriveWholeAndInEachThreadsOrder() throws IOException {
        int senders = 4;
        int each = 2_000;
        for (int i = 0; i < senders; i++) {
            int sender = i;
            Thread.ofPlatform().start(() -> {
                var random = new SplittableRandom(sender);
                for (int call = 1; call <= each; call++)
                    outbox.offer(frame(sender, call, random.nextInt(call % 100 == 0 ? 400_000 : 2_000)));
            });
        }

        long[] last = new long[senders];
        for (int i = 0; i < senders * each; i++) {
            Frame frame = receive();
            assertThat(frame.call()).isEqualTo(++last[frame.service()]);
        }
    }

    @Test
    void closingTheSocketEndsAWriterThatWaits() {
        outbox.offer(frame(0, 1, 32 << 20));
        Eventually.until("a writer", () -> !writers.isEmpty());

        near.close();

        assertThat(Eventually.result(failed)).isTrue();
    }

    @Test
    void anInterruptedSenderLeavesTheConnectionOpen() throws IOException {
        Thread.currentThread().interrupt();
        outbox.offer(frame(0, 1, 10));
        assertThat(Thread.interrupted()).isTrue();
        outbox.offer(frame(0, 2, 10));

        assertThat(receive().call()).isEqualTo(1);
        assertThat(receive().call()).isEqualTo(2);
    }

    private static Frame frame(int service, long call, int bytes) {
        byte[] payload = new byte[bytes];
        if (bytes % 2 == 0) new SplittableRandom(call).nextBytes(payload);
        return new Frame(Frame.Type.REQUEST, service, call, payload);
    }

    private Frame receive() throws IOException {
        return FrameCompression.unpack(Frame.readFrom(far.input(), 1 << 20, () -> {}));
    }
}
