package io.kestrel.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.grpc.Status;
import io.kestrel.disks.Mutations;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2FrameWriter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Whatever a socket brings, and in whatever pieces, every call hears exactly one last word, nothing escapes from the
 * connection, and no buffer is left behind.
 */
class FramingFuzzTest {
    private static final int SEEDS = 10_000;
    private static final int CALLS = 3;
    private static final String REFUSAL_KEY = CallErrors.toStatus(new UnavailableException("", Duration.ZERO))
            .getTrailers()
            .keys()
            .iterator()
            .next();
    private static final byte[] REFUSAL =
            Wire.Refused.newBuilder().setReason("no").build().toByteArray();

    @Test
    void aSoundConversationArrivesWholeHoweverItIsCut() {
        for (int seed = 0; seed < SEEDS / 10; seed++) {
            Script node = new Script(seed);
            List<List<byte[]>> answers = node.answerEveryCall();

            List<Caller> callers = play(node.bytes(), seed);

            for (int call = 0; call < CALLS; call++) {
                assertThat(callers.get(call).messages).containsExactlyElementsOf(answers.get(call));
                assertThat(callers.get(call).status.isOk()).isTrue();
            }
        }
    }

    @Test
    void aMangledConversationEndsEveryCall() {
        int failed = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Script node = new Script(seed);
            node.answerEveryCall();
            if (!play(Mutations.of(node.bytes(), seed), seed).get(0).status.isOk()) failed++;
        }
        assertThat(failed).isBetween(SEEDS / 10, SEEDS - SEEDS / 10);
    }

    @Test
    void wellFormedFramesInAnyOrderEndEveryCall() {
        int refused = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Script node = new Script(seed);
            node.settings();
            for (int frame = 0; frame < 12; frame++) node.anything();
            if (play(node.bytes(), seed).get(0).explanation != null) refused++;
        }
        assertThat(refused).isPositive();
    }

    /** The client would take it for the answer to every open append, though the lost message may have said Committed. */
    @Test
    void aRefusalThatFollowsHalfAMessageExplainsNothing() {
        for (int bytes : List.of(7, 6, 2)) {
            Script node = new Script(0);
            node.settings();
            node.headers(1, beginning(), false);
            node.data(1, Arrays.copyOf(new byte[] {0, 0, 0, 0, 2, 8, 1}, bytes), false);
            node.headers(1, refusal(REFUSAL), true);

            assertThat(play(node.bytes(), 0).get(0).explanation != null).isEqualTo(bytes == 7);
        }
    }

    private static List<Caller> play(byte[] fromNode, int seed) {
        var random = new SplittableRandom(seed);
        var buffers = new UnpooledByteBufAllocator(false);
        var connection = new Connection("http", "node:1");
        var socket = new EmbeddedChannel();
        socket.config().setAllocator(buffers);
        connection.closesWith(socket::close);
        var alone = new FrameReader.Handshake() {
            @Override
            public boolean succeeded(Channel only) {
                return true;
            }

            @Override
            public void failed(Channel only, Throwable cause) {
                connection.fail(cause);
            }
        };
        socket.pipeline().addLast(new FrameReader(connection, alone)).fireChannelActive();
        List<Caller> callers = new ArrayList<>();
        for (int call = 0; call < CALLS; call++) callers.add(new Caller(connection));

        for (int at = 0, length; at < fromNode.length && socket.isOpen(); at += length) {
            length = Math.min(fromNode.length - at, 1 + random.nextInt(1 << random.nextInt(10)));
            socket.writeInbound(buffers.heapBuffer().writeBytes(fromNode, at, length));
            Stream stream = callers.get(random.nextInt(CALLS)).stream;
            if (random.nextBoolean()) stream.pause();
            else stream.resume();
        }
        socket.finishAndReleaseAll();
        callers.forEach(caller -> caller.stream.resume());

        assertThat(connection.isClosed()).as("seed %d", seed).isTrue();
        assertThat(callers).as("seed %d", seed).allMatch(caller -> caller.lastWords == 1 && !caller.heardLater);
        assertThat(buffers.metric().usedHeapMemory() + buffers.metric().usedDirectMemory())
                .as("seed %d", seed)
                .isZero();
        return callers;
    }

    private static Http2Headers beginning() {
        return new DefaultHttp2Headers().status("200").add("content-type", "application/grpc");
    }

    private static Http2Headers ending(String status) {
        return new DefaultHttp2Headers().add("grpc-status", status);
    }

    private static Http2Headers refusal(byte[] details) {
        return ending("14").add(REFUSAL_KEY, Base64.getEncoder().encodeToString(details));
    }

    private static final class Caller implements Stream.Listener {
        final Stream stream;
        final List<byte[]> messages = new ArrayList<>();
        Status status = Status.UNKNOWN;

        @Nullable
        RuntimeException explanation;

        int lastWords;
        boolean heardLater;

        Caller(Connection connection) {
            stream = connection.call("test.Test/Call", null, null, this);
            stream.sendOnly(new byte[100]);
        }

        @Override
        public void onMessage(byte[] bytes, int length) {
            byte[] message = Arrays.copyOf(bytes, length);
            heardLater |= lastWords > 0;
            messages.add(message);
        }

        @Override
        public void onClose(Status how, Metadata details) {
            status = how;
            explanation = CallErrors.fromTrailers(details);
            lastWords++;
        }
    }

    /** The bytes that a node sends, as Netty's own writer makes them. */
    private static final class Script {
        private final SplittableRandom random;
        private final EmbeddedChannel channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
        private final ChannelHandlerContext out = channel.pipeline().firstContext();
        private final Http2FrameWriter frames = new DefaultHttp2FrameWriter();

        Script(int seed) {
            random = new SplittableRandom(seed);
        }

        List<List<byte[]>> answerEveryCall() {
            settings();
            List<List<byte[]>> answers = new ArrayList<>();
            for (int id = 1; id < 2 * CALLS; id += 2) {
                frames.writeWindowUpdate(out, random.nextBoolean() ? 0 : id, 50, out.newPromise());
                frames.writePing(out, false, id, out.newPromise());
                headers(id, beginning(), false);
                List<byte[]> messages = List.of(noise(40), noise(1), noise(300));
                ByteBuf stream = Unpooled.buffer();
                for (byte[] message : messages)
                    stream.writeByte(0).writeInt(message.length).writeBytes(message);
                while (stream.isReadable())
                    data(id, ByteBufUtil.getBytes(stream.readSlice(1 + random.nextInt(stream.readableBytes()))), false);
                headers(id, ending("0"), true);
                answers.add(messages);
            }
            return answers;
        }

        void anything() {
            int id = 1 + 2 * random.nextInt(CALLS + 1);
            boolean ends = random.nextInt(4) == 0;
            switch (random.nextInt(12)) {
                case 0 -> settings();
                case 1 -> frames.writeRstStream(out, id, random.nextInt(14), out.newPromise());
                case 2 -> frames.writeGoAway(out, id - random.nextInt(2), 0, Unpooled.EMPTY_BUFFER, out.newPromise());
                case 3 -> frames.writeWindowUpdate(out, ends ? 0 : id, Integer.MAX_VALUE, out.newPromise());
                case 4 -> data(id, noise(20), ends);
                case 5, 6 -> data(id, Arrays.copyOf(new byte[] {0, 0, 0, 0, 2, 8, 1}, random.nextInt(9)), ends);
                case 7 ->
                    headers(
                            id,
                            ending(List.of("0", "99", "-1", "x", "").get(random.nextInt(5)))
                                    .add("grpc-message", ends ? "%" : "%zz"),
                            !ends);
                case 8 -> headers(id, refusal(ends ? REFUSAL : Mutations.of(REFUSAL, random.nextLong())), true);
                default -> headers(id, beginning(), ends);
            }
        }

        void settings() {
            var settings = new Http2Settings()
                    .maxConcurrentStreams(1 + random.nextInt(CALLS))
                    .initialWindowSize(random.nextInt(200))
                    .headerTableSize(random.nextInt(5000));
            frames.writeSettings(out, settings, out.newPromise());
        }

        void headers(int id, Http2Headers headers, boolean ends) {
            frames.writeHeaders(out, id, headers, random.nextInt(3), ends, out.newPromise());
        }

        void data(int id, byte[] bytes, boolean ends) {
            frames.writeData(out, id, Unpooled.wrappedBuffer(bytes), random.nextInt(3), ends, out.newPromise());
        }

        private byte[] noise(int belowBytes) {
            byte[] bytes = new byte[random.nextInt(belowBytes)];
            random.nextBytes(bytes);
            return bytes;
        }

        byte[] bytes() {
            channel.flush();
            ByteBuf all = Unpooled.buffer();
            for (ByteBuf frame = channel.readOutbound(); frame != null; frame = channel.readOutbound()) {
                all.writeBytes(frame);
                frame.release();
            }
            return ByteBufUtil.getBytes(all);
        }
    }
}
