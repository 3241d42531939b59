package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The gRPC server, spoken to frame by frame, as no library would. */
class Http2Test extends GatewayTest {
    private static final Append SALE = Append.of(Event.of("SeatSold", "seat:A1"));

    private record Frame(int type, int flags, byte[] payload) {}

    @Test
    void aRequestMayArriveAndItsAnswerLeaveAByteAtATime() throws Exception {
        try (Socket socket = open()) {
            var out = new Frames()
                    .setting(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE, 1)
                    .call(1, "Append");
            for (byte next : prefixed(ToWire.append(SALE).toByteArray())) out.add(Http2FrameTypes.DATA, 0, 1, next);
            out.add(Http2FrameTypes.DATA, Http2Flags.END_STREAM, 1).sendTo(socket);

            var answer = new ByteArrayOutputStream();
            for (Frame frame = next(socket); !isTrailers(frame); frame = next(socket)) {
                if (frame.type() != Http2FrameTypes.DATA) continue;
                assertThat(frame.payload()).hasSize(1);
                answer.write(frame.payload());
                new Frames()
                        .add(Http2FrameTypes.WINDOW_UPDATE, 0, 1, new byte[] {0, 0, 0, 1})
                        .sendTo(socket);
            }

            byte[] message = Arrays.copyOfRange(answer.toByteArray(), 5, answer.size());
            assertThat(answer.toByteArray()).isEqualTo(prefixed(message));
            assertThat(Wire.AppendResult.parseFrom(message).getCommitted().getFirst())
                    .isEqualTo(1);
        }
    }

    @Test
    void aCallWithLongOrMalformedHeadersFailsAlone() throws Exception {
        try (Socket socket = open()) {
            // One table of headers spans all the calls, so the last can be read only if the refused ones were.
            var out =
                    new Frames().setting(Http2CodecUtil.SETTINGS_ENABLE_PUSH, 0).call(1, "Append");
            out.call(3, "Read", "cookie", "a".repeat(17_000), "x-note", "first");
            out.call(5, "Read", "cookie", "~".repeat(200_000), "x-note", "second");
            out.call(7, "Read", "connection", "keep-alive");
            out.call(9, "Read", "Capital", "letter");
            out.call(11, "Append", "x-note", "second");
            for (int stream : new int[] {1, 11})
                out.add(
                        Http2FrameTypes.DATA,
                        Http2Flags.END_STREAM,
                        stream,
                        prefixed(ToWire.append(SALE).toByteArray()));
            out.sendTo(socket);

            var hpack = new DefaultHttp2HeadersDecoder();
            List<String> statuses = new ArrayList<>();
            while (statuses.size() < 6) {
                Frame frame = next(socket);
                if (frame.type() != Http2FrameTypes.HEADERS) continue;
                var headers = hpack.decodeHeaders(1, Unpooled.wrappedBuffer(frame.payload()));
                if (isTrailers(frame)) statuses.add(String.valueOf(headers.get("grpc-status")));
            }
            assertThat(statuses).containsExactly("3", "3", "3", "3", "0", "0");
        }
    }

    @Test
    void aClientThatPingsAndNeverReadsIsNoLongerRead() throws Exception {
        var sentMegabytes = new AtomicInteger();
        try (Socket socket = open()) {
            new Frames()
                    .setting(Http2CodecUtil.SETTINGS_ENABLE_PUSH, 0)
                    .call(1, "Exchange")
                    .sendTo(socket);
            var pings = new Frames();
            for (int i = 0; i < (1 << 20) / 17; i++) pings.add(Http2FrameTypes.PING, 0, 0, new byte[8]);
            CompletableFuture.runAsync(
                    () -> {
                        try {
                            for (; sentMegabytes.incrementAndGet() < 200; ) pings.sendTo(socket);
                        } catch (IOException _) {
                            // The test is over.
                        }
                    },
                    Thread.ofPlatform()::start);

            assertThat(restingValue(sentMegabytes))
                    .as("no more than the kernel holds")
                    .isLessThan(100);
            assertServes();
        }
    }

    /** A loop's connections share their buffers, and write past Netty's queue while that is empty. */
    @Test
    void framesKeepTheirOrderAndTheirConnectionWhileSocketsFillAndDrain() throws Exception {
        try (var threads =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
            List<Future<?>> readers = new ArrayList<>();
            for (long connection = 1; connection <= 3; connection++) {
                long first = connection << 32;
                readers.add(threads.submit(() -> {
                    pingAndReadLate(first, threads);
                    return null;
                }));
            }
            for (Future<?> reader : readers) reader.get();
        }
    }

    /** Sends more numbered pings than the kernel holds answers to, in pieces that cut through frames. */
    private void pingAndReadLate(long first, ExecutorService threads) throws Exception {
        int pings = 400_000;
        var out = new Frames().setting(Http2CodecUtil.SETTINGS_ENABLE_PUSH, 0).call(1, "Exchange");
        for (int i = 0; i < pings; i++)
            out.add(
                    Http2FrameTypes.PING,
                    0,
                    0,
                    ByteBuffer.allocate(Long.BYTES).putLong(first + i).array());
        byte[] bytes = out.bytes();

        try (Socket socket = open()) {
            var sentBytes = new AtomicInteger();
            threads.submit(() -> {
                var random = new SplittableRandom(first);
                for (int at = 0; at < bytes.length; at = sentBytes.get()) {
                    int length = Math.min(bytes.length - at, random.nextInt(1, 12_000));
                    socket.getOutputStream().write(bytes, at, length);
                    sentBytes.addAndGet(length);
                }
                return null;
            });
            restingValue(sentBytes);

            var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            for (long expected = first; expected < first + pings; ) {
                Frame frame = next(in);
                if (frame.type() == Http2FrameTypes.PING && frame.flags() == Http2Flags.ACK)
                    assertThat(ByteBuffer.wrap(frame.payload()).getLong()).isEqualTo(expected++);
            }
        }
    }

    @Test
    void aMessageThatIsOnlyAnnouncedAllocatesLittle() throws Exception {
        int calls = 1000;
        int announcedBytes = 4 << 20;
        byte[] prefix =
                ByteBuffer.allocate(5).put((byte) 0).putInt(announcedBytes).array();
        var out = new Frames().setting(Http2CodecUtil.SETTINGS_ENABLE_PUSH, 0);
        for (int stream = 1; stream < 2 * calls; stream += 2) {
            out.call(stream, "Read")
                    .add(Http2FrameTypes.DATA, 0, stream, prefix)
                    .add(Http2FrameTypes.RST_STREAM, 0, stream, new byte[] {0, 0, 0, 8});
        }
        out.add(Http2FrameTypes.PING, 0, 0, new byte[8]);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

        long before = threads.getTotalThreadAllocatedBytes();
        try (Socket socket = open()) {
            out.sendTo(socket);
            for (Frame frame = next(socket); frame.type() != Http2FrameTypes.PING; ) frame = next(socket);
        }

        assertThat(threads.getTotalThreadAllocatedBytes() - before).isLessThan((long) calls * announcedBytes / 10);
    }

    @Test
    void listsOfRulesThatAreNeverReadStayWithinTheAccount() throws Exception {
        int calls = 500;
        store.rules = Collections.nCopies(250, Rule.onTag("long", "x".repeat(1000), 1, "SeatSold"));
        var out = new Frames().setting(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE, 0);
        for (int stream = 1; stream < 2 * calls; stream += 2)
            out.call(stream, "ListRules")
                    .add(Http2FrameTypes.DATA, Http2Flags.END_STREAM, stream, prefixed(new byte[0]));

        try (Socket socket = open()) {
            out.sendTo(socket);
            for (int answered = 0; answered < calls; ) {
                if (next(socket).type() == Http2FrameTypes.HEADERS) answered++;
            }

            assertThat(gateway.bytesInFlight()).isLessThan(BUDGET_BYTES / 2);
            assertServes();
        }
    }

    @Test
    void connectionsThatNeverFinishAFrameOrABlockOfHeadersAreClosedOnceTheyHoldTooMuch() throws Exception {
        int connections = (int) (BUDGET_BYTES / (48 << 10));
        byte[] frames = new Frames()
                .setting(Http2CodecUtil.SETTINGS_ENABLE_PUSH, 0)
                .call(1, "Exchange")
                .add(Http2FrameTypes.HEADERS, 0, 3, new byte[16_000])
                .add(Http2FrameTypes.CONTINUATION, 0, 3, new byte[16_000])
                .bytes();
        List<Socket> sockets = new ArrayList<>();
        var closed = new AtomicInteger();
        try {
            for (int i = 0; i < connections && closed.get() == 0; i++) {
                Socket socket = open();
                sockets.add(socket);
                socket.getOutputStream().write(frames, 0, frames.length - 1);
                for (Frame frame = next(socket); frame.type() != Http2FrameTypes.HEADERS; ) frame = next(socket);
                Thread.startVirtualThread(() -> countClose(socket, closed));
            }
            await("one to be closed", () -> closed.get() > 0);
        } catch (EOFException | SocketException _) {
            // It was closed before its call had been answered.
            assertThat(sockets).hasSizeGreaterThan(100);
        } finally {
            for (Socket socket : sockets) socket.close();
        }
        assertServes();
    }

    private static void countClose(Socket socket, AtomicInteger closed) {
        try {
            socket.getInputStream().readAllBytes();
        } catch (IOException _) {
            // A reset is a close too.
        }
        closed.incrementAndGet();
    }

    @Test
    void damagedConversationsLeaveNothingBehind() throws Exception {
        store.add(3, MEGABYTE);
        byte[] requests = Wire.Requests.newBuilder()
                .addRequests(RawExchange.append(1, SALE))
                .build()
                .toByteArray();
        byte[] conversation = new Frames()
                .setting(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE, 1000)
                .call(1, "Exchange")
                .add(Http2FrameTypes.DATA, 0, 1, prefixed(requests))
                .call(3, "Subscribe")
                .add(
                        Http2FrameTypes.DATA,
                        Http2Flags.END_STREAM,
                        3,
                        prefixed(ToWire.subscribe(Query.ALL, Position.START, null)
                                .toByteArray()))
                .call(5, "Append")
                .add(
                        Http2FrameTypes.DATA,
                        Http2Flags.END_STREAM,
                        5,
                        prefixed(ToWire.append(SALE).toByteArray()))
                .add(Http2FrameTypes.WINDOW_UPDATE, 0, 3, new byte[] {0, 1, 0, 0})
                .add(Http2FrameTypes.RST_STREAM, 0, 3, new byte[] {0, 0, 0, 8})
                .add(Http2FrameTypes.DATA, Http2Flags.END_STREAM, 1, prefixed(new byte[0]))
                .bytes();
        var random = new SplittableRandom(1);

        for (int round = 0; round < 2000; round++) {
            byte[] damaged = conversation.clone();
            for (int i = random.nextInt(3); i > 0; i--)
                damaged[random.nextInt(damaged.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt(10) : random.nextInt());
            try (Socket socket = open()) {
                socket.getOutputStream().write(damaged);
                socket.shutdownOutput();
                socket.getInputStream().readAllBytes();
            } catch (SocketException _) {
                // It was cut off while it was still sending.
            }
        }

        assertServes();
    }

    /** UmaDB's clients take an empty message for the end, and a proxy takes silence for it. */
    @Test
    void quietCallsGetHeadersAndPingsButNoEmptyMessage() throws Exception {
        store.findsNothingYet = true;
        try (Socket socket = open()) {
            new Frames()
                    .add(Http2FrameTypes.SETTINGS, 0, 0)
                    .call(1, "/umadb.v1.DCB/Subscribe")
                    .add(Http2FrameTypes.DATA, Http2Flags.END_STREAM, 1, prefixed(new byte[0]))
                    .call(3, "/umadb.v1.DCB/Read")
                    .add(Http2FrameTypes.DATA, Http2Flags.END_STREAM, 3, prefixed(new byte[0]))
                    .sendTo(socket);

            // Before the node would ping to find out whether the client lives.
            socket.setSoTimeout(25_000);
            int headers = 0;
            for (int pings = 0; pings < 2 || headers < 2; ) {
                Frame frame = next(socket);
                assertThat(frame.type() == Http2FrameTypes.DATA || isTrailers(frame))
                        .isFalse();
                if (frame.type() == Http2FrameTypes.HEADERS) headers++;
                if (frame.type() == Http2FrameTypes.PING) pings++;
            }
        }
    }

    private void assertServes() {
        assertThat(StoreGrpc.newBlockingStub(connect())
                        .append(ToWire.append(Append.of(Event.of("After"))))
                        .hasCommitted())
                .isTrue();
    }

    private Socket open() throws IOException {
        var socket = new Socket(
                gateway.grpcAddress().getAddress(), gateway.grpcAddress().getPort());
        socket.setSoTimeout(60_000);
        socket.setTcpNoDelay(true);
        socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
        return socket;
    }

    private static Frame next(Socket socket) throws IOException {
        return next(new DataInputStream(socket.getInputStream()));
    }

    private static Frame next(DataInputStream in) throws IOException {
        int lengthAndType = in.readInt();
        int flags = in.readUnsignedByte();
        in.skipNBytes(Integer.BYTES);
        return new Frame(lengthAndType & 0xFF, flags, in.readNBytes(lengthAndType >>> 8));
    }

    private static boolean isTrailers(Frame frame) {
        return frame.type() == Http2FrameTypes.HEADERS && (frame.flags() & Http2Flags.END_STREAM) != 0;
    }

    private static byte[] prefixed(byte[] message) {
        return ByteBuffer.allocate(5 + message.length)
                .put((byte) 0)
                .putInt(message.length)
                .put(message)
                .array();
    }

    private static final class Frames {
        private final ByteBuf out = Unpooled.buffer();
        private final Http2HeadersEncoder hpack = new DefaultHttp2HeadersEncoder();

        Frames add(byte type, int flags, int stream, byte... payload) {
            out.writeMedium(payload.length)
                    .writeByte(type)
                    .writeByte(flags)
                    .writeInt(stream)
                    .writeBytes(payload);
            return this;
        }

        Frames setting(char key, int value) {
            return add(
                    Http2FrameTypes.SETTINGS,
                    0,
                    0,
                    ByteBuffer.allocate(6).putChar(key).putInt(value).array());
        }

        Frames call(int stream, String method, String... namesAndValues) throws Http2Exception {
            ByteBuf block = Unpooled.buffer();
            var headers = new DefaultHttp2Headers(false)
                    .method("POST")
                    .scheme("http")
                    .path(method.startsWith("/") ? method : "/kestrel.v1.Store/" + method);
            for (int i = 0; i < namesAndValues.length; i += 2) headers.add(namesAndValues[i], namesAndValues[i + 1]);
            hpack.encodeHeaders(
                    stream, headers.set("content-type", "application/grpc").set("grpc-timeout", "9S"), block);
            for (byte type = Http2FrameTypes.HEADERS; block.isReadable(); type = Http2FrameTypes.CONTINUATION) {
                ByteBuf part = block.readSlice(Math.min(block.readableBytes(), Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE));
                add(type, block.isReadable() ? 0 : Http2Flags.END_HEADERS, stream, ByteBufUtil.getBytes(part));
            }
            return this;
        }

        byte[] bytes() {
            return ByteBufUtil.getBytes(out);
        }

        void sendTo(Socket socket) throws IOException {
            socket.getOutputStream().write(bytes());
        }
    }
}
