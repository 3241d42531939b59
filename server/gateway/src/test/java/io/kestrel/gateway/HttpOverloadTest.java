package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** The HTTP server keeps its deadlines, and stays fair, while its threads are busy. */
class HttpOverloadTest extends HttpAppendFixture {
    @Test
    void appendsAndStatusAreAnsweredWhileLongReadsHoldEveryCarrierThread() {
        int carriers = Runtime.getRuntime().availableProcessors();
        var busy = new AtomicInteger();
        var done = new AtomicBoolean();
        try {
            for (int i = 0; i < carriers; i++) {
                Thread.startVirtualThread(() -> {
                    busy.incrementAndGet();
                    while (!done.get()) Thread.onSpinWait();
                });
            }
            await("every carrier to be taken", () -> busy.get() == carriers);
            Duration patience = Duration.ofSeconds(30);
            var sale = HttpRequest.BodyPublishers.ofString(SALE.replace('\'', '"'));
            assertThat(send(request("/v1/append").timeout(patience).POST(sale)).status())
                    .isEqualTo(200);
            assertThat(send(request("/v1/status").timeout(patience)).status()).isEqualTo(200);
        } finally {
            done.set(true);
        }
    }

    @Test
    void appendsAreAnsweredWhileGrpcStreamsKeepEveryLoopOfTheirsBusy() {
        var streams = List.of(new RawExchange(connect()), new RawExchange(connect()));
        for (RawExchange stream : streams) stream.ask(RawExchange.append(1, Append.of(Event.of("Quick"))));
        for (RawExchange stream : streams) stream.send(RawExchange.append(2, Append.of(Event.of("Stall"))));
        await("both loops to be busy", () -> store.stalledThreads.get() == 2);

        var sale = HttpRequest.BodyPublishers.ofString(SALE.replace('\'', '"'));
        Answer answer =
                send(request("/v1/append").timeout(Duration.ofSeconds(30)).POST(sale));

        assertThat(answer.status()).isEqualTo(200);
    }

    @Test
    void anAppendWhoseDeadlinePassedWhileItLayUnreadIsRefused() throws IOException {
        assumeTrue(Epoll.isAvailable(), "only Linux tells when bytes arrived");
        String post = "POST /v1/append%s HTTP/1.1\r\nContent-Length: 29\r\n%s\r\n{\"events\":[{\"type\":\"%s\"}]}";
        try (Socket socket = rawHttp(post.formatted("", "", "Stall"))) {
            await("its loop to be busy", () -> store.stalledThreads.get() == 1);
            String overdue = post.formatted("?timeoutMillis=50", "Connection: close\r\n", "Tardy");
            socket.getOutputStream().write(overdue.getBytes(StandardCharsets.UTF_8));

            CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS).execute(() -> store.release.complete(null));

            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .containsSubsequence("\"first\":1", "HTTP/1.1 503", "the deadline passed");
        }
    }

    @Test
    void aQueueThatStandsInTheSocketsIsShedAndWhatIsShedIsNotApplied() throws IOException {
        assumeTrue(Epoll.isAvailable(), "only Linux tells when bytes arrived");
        String post = "POST /v1/append?timeoutMillis=600000 HTTP/1.1\r\nConnection: close\r\n"
                + "Content-Length: 29\r\n\r\n{\"events\":[{\"type\":\"%s\"}]}";
        List<Socket> sockets = new ArrayList<>();
        int loops = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);
        for (int i = 0; i < loops; i++) sockets.add(rawHttp(""));
        // Connections are accepted in order, so by this answer each loop has one of those.
        get("/v1/status");
        for (Socket socket : sockets)
            socket.getOutputStream().write(post.formatted("Stall").getBytes(StandardCharsets.UTF_8));
        await("every loop to be busy", () -> store.stalledThreads.get() == loops);

        for (int i = 0; i < 50 * loops; i++) sockets.add(rawHttp(post.formatted("Tardy")));
        CompletableFuture.delayedExecutor(1_500, TimeUnit.MILLISECONDS).execute(() -> store.release.complete(null));

        List<String> answers = new ArrayList<>();
        for (Socket socket : sockets) {
            try (socket) {
                answers.add(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
            }
        }
        answers.removeIf(answer -> answer.startsWith("HTTP/1.1 200"));
        assertThat(answers)
                .isNotEmpty()
                .allSatisfy(
                        answer -> assertThat(answer).startsWith("HTTP/1.1 503").contains("overloaded"));
        assertThat(append(SALE).json().get("first").asInt()).isEqualTo(sockets.size() - answers.size() + 1);
    }

    @Test
    void connectionsAreAcceptedWhileAllLoopsButOneAreBusy() throws IOException {
        String post = "POST /v1/append HTTP/1.1\r\nContent-Length: 29\r\n\r\n{\"events\":[{\"type\":\"%s\"}]}";
        int loops = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);
        List<Socket> sockets = new ArrayList<>();
        try {
            // Loops get connections in turn. A listener among them would have had the turn before the first.
            for (int i = 0; i < loops; i++) sockets.add(rawHttp(""));
            get("/v1/status");
            for (Socket socket : sockets.subList(1, loops))
                socket.getOutputStream().write(post.formatted("Stall").getBytes(StandardCharsets.UTF_8));
            await("the other loops to be busy", () -> store.stalledThreads.get() == loops - 1);

            for (int i = 0; i < loops; i++)
                sockets.add(rawHttp("POST /v1/count HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}"));

            await("the free loop to serve a newcomer", () -> store.reads.get() > 0);
        } finally {
            for (Socket socket : sockets) socket.close();
        }
    }

    @Test
    void pipelinedRequestsForTheStatusTakeTurnsWithOtherConnections() throws IOException {
        int requests = 50; // So few that they arrive in one read.
        String body = "{\"events\":[{\"type\":\"A\"}]}";
        String append = "POST /v1/append HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        int loops = GatewayOptions.of(ANY_PORT, ANY_PORT).withEventLoops(2).httpLoops();
        List<Long> heads = new CopyOnWriteArrayList<>();
        List<Socket> onEveryLoop = new ArrayList<>();
        try {
            for (int i = 0; i < loops; i++) onEveryLoop.add(rawHttp(""));
            store.onStatus = () -> {
                if (heads.isEmpty()) onEveryLoop.forEach(socket -> write(socket, append));
                // The other loops may be late. This one serves nothing while it waits for them.
                if (heads.size() == requests - 1)
                    awaitQuietly(() -> store.head().value() == loops);
                heads.add(store.head().value());
                LockSupport.parkNanos(10_000_000);
            };
            try (Socket _ = rawHttp("GET /v1/status HTTP/1.1\r\n\r\n".repeat(requests))) {
                await("every status", () -> heads.size() == requests);
            }
        } finally {
            for (Socket socket : onEveryLoop) socket.close();
        }

        assertThat(heads.getLast()).as("appends that were served in between").isEqualTo(loops);
    }

    /** It gives up before the test does, which then says what is missing. */
    private static void awaitQuietly(BooleanSupplier condition) {
        long untilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        while (!condition.getAsBoolean() && System.nanoTime() - untilNanos < 0) LockSupport.parkNanos(2_000_000);
    }

    private static void write(Socket socket, String text) {
        try {
            socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
