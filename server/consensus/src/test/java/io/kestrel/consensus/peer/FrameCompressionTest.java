package io.kestrel.consensus.peer;

import static io.kestrel.consensus.Eventually.result;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Eventually;
import io.kestrel.consensus.Ports;
import io.kestrel.disks.Mutations;
import io.kestrel.model.Member;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCompressionTest {
    private static final int ECHO = 20;
    private static final byte[] TEXT = IntStream.range(0, 10_000)
            .mapToObj(seat -> "SeatHeld show:7 seat:" + seat)
            .collect(Collectors.joining())
            .getBytes(StandardCharsets.UTF_8);

    private final AtomicLong sentByCaller = new AtomicLong();

    @ParameterizedTest
    @ValueSource(ints = {10_000, 200_000})
    void aLargeCallCrossesTheNetworkInFewerBytesAndArrivesWhole(int bytes) {
        byte[] text = Arrays.copyOf(TEXT, bytes);
        try (PeerNetwork a = open("a");
                PeerNetwork b = open("b")) {
            b.serve(ECHO, CompletableFuture::completedFuture);

            assertThat(result(a.call(b.self().peerAddress(), ECHO, text, Eventually.LIMIT)))
                    .isEqualTo(text);
            assertThat(sentByCaller.get()).isBetween(1000L, bytes / 2L);
        }
    }

    @Test
    void largeAndSmallFramesLeaveInTheirOrder() throws IOException {
        var random = new SplittableRandom(1);
        Queue<Frame> waiting = new ArrayDeque<>();
        for (int call = 0; call < 100; call++)
            waiting.add(new Frame(Frame.Type.REQUEST, ECHO, call, random.nextBoolean() ? TEXT : new byte[1]));
        var wire = new ByteArrayOutputStream();

        FrameCompression.writeAll(waiting.remove(), waiting::poll, wire);

        var in = new ByteArrayInputStream(wire.toByteArray());
        for (int call = 0; call < 100; call++)
            assertThat(Frame.readFrom(in, TEXT.length, () -> {}).call()).isEqualTo(call);
    }

    @Test
    void smallFramesAndNoiseAreLeftAlone() {
        byte[] noise = new byte[FrameCompression.LEAST_BYTES];
        new SplittableRandom(1).nextBytes(noise);

        for (byte[] payload : new byte[][] {noise, new byte[FrameCompression.LEAST_REQUEST_BYTES - 1]}) {
            var frame = new Frame(Frame.Type.REQUEST, ECHO, 1, payload);
            assertThat(FrameCompression.pack(frame)).isSameAs(frame);
        }
        var reply = new Frame(Frame.Type.REPLY, ECHO, 1, new byte[FrameCompression.LEAST_BYTES - 1]);
        assertThat(FrameCompression.pack(reply)).isSameAs(reply);
        var entries = new Frame(Frame.Type.REQUEST, ECHO, 1, new byte[0], List.of(ByteBuffer.wrap(reply.payload())));
        assertThat(FrameCompression.pack(entries)).isSameAs(entries);
    }

    @Test
    void aMangledPackedFrameIsRefusedOrGivesTheSamePayload() {
        byte[] packed =
                FrameCompression.pack(new Frame(Frame.Type.REPLY, 0, 1, TEXT)).payload();
        int refused = 0;
        for (long seed = 0; seed < 5_000; seed++) {
            try {
                Frame frame = FrameCompression.unpack(new Frame(Frame.Type.PACKED, 0, 1, Mutations.of(packed, seed)));
                assertThat(frame.payload()).isEqualTo(TEXT);
            } catch (ProtocolException e) {
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(4_000);
    }

    private PeerNetwork open(String id) {
        String address = Ports.freeAddress();
        var self = new Member(id, address, "grpc", "http", true);
        return PeerNetwork.open(PeerOptions.of("test", self, address).withSockets(new Distant()));
    }

    private final class Distant implements Sockets {
        @Override
        public PeerSocket over(PeerSocket connected, boolean outgoing) {
            return new PeerSocket.Layer(connected) {
                @Override
                public boolean write(ByteBuffer bytes) throws IOException {
                    if (outgoing) sentByCaller.addAndGet(bytes.remaining());
                    boolean sent = below.write(bytes);
                    if (outgoing) sentByCaller.addAndGet(-bytes.remaining());
                    return sent;
                }
            };
        }

        @Override
        public boolean crossesNetwork(PeerSocket connected) {
            return true;
        }
    }
}
