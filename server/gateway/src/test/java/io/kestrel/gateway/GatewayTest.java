package io.kestrel.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** A gateway on real sockets in front of a {@link MemoryStore}. Every test must give back all the memory it was charged. */
@Timeout(120)
abstract class GatewayTest {
    static final long BUDGET_BYTES = 32 << 20;
    static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    static final ObjectMapper JSON = new ObjectMapper();
    static final Event MEGABYTE = Event.of("Big").withData("x".repeat(Limits.DATA_BYTES));

    final MemoryStore store = new MemoryStore();
    final Gateway gateway =
            Gateway.start(store, store, GatewayOptions.of(ANY_PORT, ANY_PORT).withEventLoops(2));
    final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<ManagedChannel> channels = new ArrayList<>();

    record Answer(int status, JsonNode json, HttpResponse<String> response) {}

    @AfterEach
    void nothingIsLeftBehind() {
        channels.forEach(ManagedChannel::shutdownNow);
        http.shutdownNow();
        store.release.complete(null);
        try {
            await("all memory to be given back", () -> gateway.bytesInFlight() == 0);
            await("all subscriptions to close", () -> store.openSubscriptions.get() == 0);
        } finally {
            gateway.close();
        }
    }

    /** Each call makes a new connection. */
    ManagedChannel connect() {
        ManagedChannel channel = NettyChannelBuilder.forAddress(gateway.grpcAddress())
                .usePlaintext()
                .flowControlWindow(64 << 10)
                .build();
        channels.add(channel);
        return channel;
    }

    HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + gateway.httpAddress().getPort() + path));
    }

    Answer get(String path) {
        return send(request(path));
    }

    /** Single quotes in {@code body} stand for double ones. */
    Answer post(String path, String body) {
        return post(path, body.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    Answer post(String path, byte[] body) {
        return send(request(path)
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofByteArray(body)));
    }

    Answer send(HttpRequest.Builder request) {
        HttpResponse<String> response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        return new Answer(response.statusCode(), parse(response.body()), response);
    }

    Socket rawHttp(String text) throws IOException {
        var socket = new Socket();
        socket.setReceiveBufferSize(64 << 10);
        socket.setSoTimeout(60_000);
        socket.connect(gateway.httpAddress());
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    static JsonNode json(String singleQuoted) {
        return parse(singleQuoted.replace('\'', '"'));
    }

    static JsonNode parse(String text) {
        try {
            return JSON.readTree(text);
        } catch (IOException e) {
            throw new AssertionError("not JSON: " + text, e);
        }
    }

    static void await(String what, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) throw new AssertionError("gave up waiting for " + what);
            LockSupport.parkNanos(2_000_000);
        }
    }

    /** The value at which a counter comes to rest. On a slow machine it may be too low, never too high. */
    static int restingValue(AtomicInteger counter) {
        await("work to begin", () -> counter.get() > 0);
        int before;
        do {
            before = counter.get();
            LockSupport.parkNanos(300_000_000);
        } while (counter.get() != before);
        return before;
    }
}
