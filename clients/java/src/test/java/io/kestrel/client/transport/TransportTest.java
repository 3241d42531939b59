package io.kestrel.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.direct.Encoded;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Against grpc-java's server, which is the authority on the protocol. */
@Timeout(120)
class TransportTest {
    private static final String METHOD = "test.Test/Call";
    private static final String ECHO = "test.Test/Echo";

    private record Request(byte[] message, ServerCallStreamObserver<Encoded> answer) {
        void send(byte[] reply) {
            answer.onNext(new Encoded(reply, reply.length));
        }

        void finishWith(byte[] reply) {
            send(reply);
            answer.onCompleted();
        }
    }

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> cancelled = new CompletableFuture<>();
    private final Random random = new Random(1);
    private Server server;
    private Connection connection;

    @BeforeEach
    void connect() throws IOException {
        var method = MethodDescriptor.newBuilder(Encoded.MARSHALLER, Encoded.MARSHALLER)
                .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
                .setFullMethodName(METHOD)
                .build();
        ServerCalls.ServerStreamingMethod<Encoded, Encoded> handler = (request, observer) -> {
            var answer = (ServerCallStreamObserver<Encoded>) observer;
            answer.setOnCancelHandler(() -> cancelled.complete(null));
            requests.add(new Request(request.bytes(), answer));
        };
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(ServerServiceDefinition.builder("test.Test")
                        .addMethod(method, ServerCalls.asyncServerStreamingCall(handler))
                        .addMethod(
                                method.toBuilder()
                                        .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                                        .setFullMethodName(ECHO)
                                        .build(),
                                ServerCalls.asyncBidiStreamingCall(answers -> answers))
                        .build())
                .flowControlWindow(20_000)
                .maxConcurrentCallsPerConnection(2)
                .maxInboundMessageSize(CallErrors.MAX_MESSAGE_BYTES)
                .build()
                .start();
        connection = dial("localhost:" + server.getPort());
    }

    @AfterEach
    void stop() {
        server.shutdownNow();
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void messagesOfAnySizeArriveWholeThroughNarrowWindows() throws InterruptedException {
        for (int size : List.of(0, 1, 16_379, 16_380, 19_995, 70_000, 3 * Stream.WINDOW_BYTES)) {
            byte[] message = bytes(size);
            Caller caller = new Caller(message);
            Request request = requests.take();
            request.finishWith(request.message);

            assertThat(Arrays.equals(caller.messages.take(), message)).isTrue();
            assertThat(caller.status.join().isOk()).isTrue();
        }
    }

    @Test
    void aSenderMayReuseItsArrayWhileTheMessageWaitsForAWindow() throws InterruptedException {
        byte[] message = bytes(1 << 20);
        byte[] scratch = message.clone();
        Caller echo = new Caller(ECHO);
        echo.ready.join();
        echo.with(stream -> {
            stream.send(scratch, scratch.length);
            Arrays.fill(scratch, (byte) 0);
        });

        assertThat(Arrays.equals(echo.messages.take(), message)).isTrue();
    }

    @Test
    void aMessageMayBeCutAtAnyByte() throws Exception {
        for (int piece = 1; piece < 12; piece++) {
            List<byte[]> sent = List.of(bytes(300), bytes(0), bytes(0), bytes(3));
            ByteBuf wire = Unpooled.buffer();
            for (byte[] message : sent) {
                Outgoing outgoing = new Outgoing(message, message.length, false);
                while (outgoing.remaining() > 0) outgoing.moveTo(wire, Math.min(piece, outgoing.remaining()));
            }
            Incoming incoming = new Incoming();
            List<byte[]> received = new ArrayList<>();
            while (wire.isReadable()) {
                ByteBuf frame = wire.readSlice(Math.min(piece, wire.readableBytes()));
                while (incoming.take(frame)) received.add(Arrays.copyOf(incoming.bytes(), incoming.length()));
            }
            assertThat(received).containsExactlyElementsOf(sent);
        }
    }

    @Test
    void aPausedStreamHoldsUpItsSenderAndNoOtherStream() throws InterruptedException {
        Caller slow = new Caller(bytes(1));
        slow.with(Stream::pause);
        Request flood = requests.take();
        List<byte[]> sent = new ArrayList<>();
        for (int i = 0; i < 12; i++) sent.add(bytes(Stream.WINDOW_BYTES / 4));
        sent.forEach(flood::send);

        Caller other = new Caller(bytes(1));
        requests.take().finishWith(bytes(5 * Stream.WINDOW_BYTES));
        assertThat(other.status.join().isOk()).isTrue();
        assertThat(slow.messages).isEmpty();
        assertThat(flood.answer.isReady()).isFalse();

        flood.answer.onCompleted();
        slow.with(Stream::resume);
        assertThat(slow.status.join().isOk()).isTrue();
        assertThat(Arrays.deepEquals(slow.messages.toArray(), sent.toArray())).isTrue();
    }

    @Test
    void aStatusArrivesWithItsTextAndDetails() throws InterruptedException {
        var key = Metadata.Key.of("why-bin", Metadata.BINARY_BYTE_MARSHALLER);
        Metadata details = new Metadata();
        details.put(key, new byte[] {-1, 0, 7, -5});
        Caller caller = new Caller(bytes(1));
        StreamObserver<Encoded> answer = requests.take().answer;
        answer.onError(Status.ABORTED.withDescription("1 + 1 € is 100%").asException(details));

        assertThat(caller.status.join().getCode()).isEqualTo(Status.Code.ABORTED);
        assertThat(caller.status.join().getDescription()).isEqualTo("1 + 1 € is 100%");
        assertThat(caller.details.get(key)).isEqualTo(details.get(key));
    }

    @Test
    void callsBeyondTheNodesLimitWaitUntilOneIsCancelled() throws InterruptedException {
        Caller first = new Caller(bytes(1));
        new Caller(bytes(1));
        Caller third = new Caller(bytes(3));
        requests.take();
        requests.take();

        first.with(Stream::cancel);
        cancelled.join();
        requests.take().finishWith(bytes(1));
        assertThat(third.status.join().isOk()).isTrue();
        assertThat(first.status).isNotDone();
    }

    @Test
    void aNodeThatStopsPolitelyFinishesItsCallsAndGetsNoMore() throws InterruptedException {
        Caller first = new Caller(bytes(1));
        Request early = requests.take();
        Caller second = new Caller(bytes(1));
        Request late = requests.take();
        Caller waiting = new Caller(bytes(1));

        server.shutdown();
        assertThat(waiting.status.join().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(onLoop(connection::takesCalls)).isFalse();
        early.finishWith(bytes(1));
        late.finishWith(bytes(1));
        assertThat(first.status.join().isOk() && second.status.join().isOk()).isTrue();
        assertThat(onLoop(connection::isClosed)).isTrue();
    }

    @Test
    void aMessageThatCannotBeReadEndsTheCallBeforeTheNext() throws InterruptedException {
        Caller caller = new Caller(bytes(1));
        caller.with(Stream::pause);
        Request request = requests.take();
        request.send(bytes(Caller.UNREADABLE_SIZE));
        request.finishWith(bytes(1));
        Caller later = new Caller(bytes(1));
        requests.take().finishWith(bytes(1));
        later.status.join();

        caller.with(Stream::resume);
        assertThat(caller.status.join().getCode()).isEqualTo(Status.Code.INTERNAL);
        assertThat(caller.messages).isEmpty();
    }

    @Test
    void aCallFailsWithItsConnection() throws InterruptedException {
        String address = "localhost:" + server.getPort();
        Caller caller = new Caller(bytes(1));
        requests.take();
        server.shutdownNow().awaitTermination();
        assertThat(caller.status.join().isOk()).isFalse();

        for (String nowhere : List.of(address, "127.0.0.1:99999")) {
            Caller unheard = onLoop(() -> {
                connection = dial(nowhere);
                return new Caller(bytes(1));
            });
            assertThat(unheard.status.join().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
        }
    }

    private Connection dial(String address) {
        return onLoop(new Dialer(loop.next(), NioSocketChannel.class, null, address)::dial);
    }

    private <T> T onLoop(Supplier<T> work) {
        return loop.next().inEventLoop()
                ? work.get()
                : CompletableFuture.supplyAsync(work, loop).join();
    }

    private byte[] bytes(int size) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        return bytes;
    }

    private final class Caller implements Stream.Listener {
        static final int UNREADABLE_SIZE = 13;

        final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
        final CompletableFuture<Status> status = new CompletableFuture<>();
        final CompletableFuture<Void> ready = new CompletableFuture<>();
        volatile Metadata details = new Metadata();
        private final Stream stream;

        Caller(String method) {
            stream = onLoop(() -> connection.call(method, null, null, this));
        }

        Caller(byte[] request) {
            this(METHOD);
            with(own -> own.sendOnly(request));
        }

        @Override
        public void onReady() {
            ready.complete(null);
        }

        void with(Consumer<Stream> action) {
            onLoop(() -> {
                action.accept(stream);
                return stream;
            });
        }

        @Override
        public void onMessage(byte[] bytes, int length) throws IOException {
            byte[] message = Arrays.copyOf(bytes, length);
            if (message.length == UNREADABLE_SIZE) throw new IOException("unreadable");
            messages.add(message);
        }

        @Override
        public void onClose(Status how, Metadata trailers) {
            details = trailers;
            status.complete(how);
        }
    }
}
