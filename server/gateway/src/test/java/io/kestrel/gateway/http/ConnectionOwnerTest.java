package io.kestrel.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.MemoryStore;
import io.kestrel.gateway.access.AccessControl;
import io.kestrel.gateway.access.AuditLog;
import io.kestrel.gateway.access.PreAuthLimiter;
import io.kestrel.gateway.access.SiteCheck;
import io.kestrel.gateway.access.TestTokens;
import io.kestrel.gateway.access.Tokens;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A connection either counts towards a token that is in force, or is soon closed. Time moves only when a test moves it. */
class ConnectionOwnerTest {
    private static final String PROBE = "GET /healthz HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n";

    private final Tokens tokens = TestTokens.none();
    private final PreAuthLimiter limiter = new PreAuthLimiter(100, 0);
    private final AccessControl access =
            new AccessControl(limiter, null, tokens, new SiteCheck(List.of(), tokens), new AuditLog());
    private final MemoryStore store = new MemoryStore();
    private final AdmissionControl admission = new AdmissionControl(store);
    private final CompletableFuture<Void> work = new CompletableFuture<>();
    private final Route slow = Route.get(
                    "/slow", (_, _, response) -> response.when(work, _ -> response.empty(HttpResponseStatus.OK)))
            .nonBlocking();
    private final Route far = Route.get(
                    "/far",
                    (_, call, response) -> response.when(
                            call.permit().stillHoldsFor(Consistency.atLeast(Position.END), work),
                            _ -> {},
                            failure -> HttpAnswers.sendFailure(response, failure)))
            .nonBlocking();
    private final Router router =
            new Router(Stream.concat(ProbeRoutes.all(store, tokens).stream(), Stream.of(slow, far))
                    .toList());

    ConnectionOwnerTest() {
        TestTokens.accept(tokens, "old", "new");
    }

    @Test
    void oneThatItsTokenHasNoRoomForIsClosedThoughItNeverReadsItsRefusal() {
        store.memory().newGroup(false).newShare().open().resize(store.memory().totalBytes());
        EmbeddedChannel deaf = connect();
        deaf.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise neverDone) {
                ReferenceCountUtil.release(message);
            }
        });
        send(deaf, PROBE.formatted("old"));
        assertThat(isOpenAMinuteLater(deaf)).isFalse();
    }

    @Test
    void aRevokedTokenLosesItsConnections() {
        EmbeddedChannel idle = connect();
        send(idle, PROBE.formatted("old"));
        assertThat(isOpenAMinuteLater(idle)).isTrue();

        TestTokens.accept(tokens, "new");
        assertThat(isOpenAMinuteLater(idle)).isFalse();
        assertThat(admission.bytesInFlight()).isZero();
    }

    @Test
    void oneThatHasShownTheSuccessorStays() {
        EmbeddedChannel early = connect();
        EmbeddedChannel late = connect();
        send(early, PROBE.formatted("old") + PROBE.formatted("new"));
        send(late, PROBE.formatted("old"));
        TestTokens.accept(tokens, "new");
        send(late, PROBE.formatted("new"));
        assertThat(List.of(early, late)).allMatch(ConnectionOwnerTest::isOpenAMinuteLater);

        TestTokens.accept(tokens);
        assertThat(List.of(early, late)).noneMatch(ConnectionOwnerTest::isOpenAMinuteLater);
    }

    @Test
    void aRequestThatWasAcceptedIsAnsweredFirst() {
        EmbeddedChannel waiting = connect();
        send(waiting, "GET /slow?timeoutMillis=600000 HTTP/1.1\r\nAuthorization: Bearer old\r\n\r\n");
        TestTokens.accept(tokens, "new");
        assertThat(isOpenAfter(AdmissionControl.DEFAULT_TIMEOUT.toSeconds(), waiting))
                .isTrue();

        work.complete(null);
        assertThat(isOpenAMinuteLater(waiting)).isFalse();
        assertThat(waiting.<ByteBuf>readOutbound().toString(StandardCharsets.US_ASCII))
                .startsWith("HTTP/1.1 200");
    }

    @Test
    void butItKeepsTheConnectionForSecondsOnly() {
        EmbeddedChannel waiting = connect();
        send(waiting, "GET /slow?timeoutMillis=600000 HTTP/1.1\r\nAuthorization: Bearer old\r\n\r\n");
        TestTokens.accept(tokens, "new");

        assertThat(isOpenAfter(10, waiting)).isFalse();
    }

    @Test
    void aWaitForAPositionEndsWithItsTokenAlsoOnAnothersConnection() {
        EmbeddedChannel waiting = connect();
        send(waiting, PROBE.formatted("new") + "GET /far HTTP/1.1\r\nAuthorization: Bearer old\r\n\r\n");
        TestTokens.accept(tokens, "new");
        waiting.runPendingTasks();

        assertThat(waiting.outboundMessages())
                .anyMatch(sent ->
                        ((ByteBuf) sent).toString(StandardCharsets.US_ASCII).startsWith("HTTP/1.1 503"));
    }

    private EmbeddedChannel connect() {
        var channel = new EmbeddedChannel() {
            @Override
            public SocketAddress remoteAddress() {
                return new InetSocketAddress("192.0.2.1", 1);
            }
        };
        channel.freezeTime();
        new EmbeddedChannel(limiter).writeInbound(channel);
        HttpServer.initChannel(channel, access, admission, router);
        return channel;
    }

    private static void send(EmbeddedChannel channel, String requests) {
        channel.writeInbound(Unpooled.copiedBuffer(requests, StandardCharsets.US_ASCII));
        // The scheduler's shifts follow the real clock, and one may end before it has done anything.
        for (int shift = 0; shift < 100; shift++) channel.runPendingTasks();
    }

    private static boolean isOpenAMinuteLater(EmbeddedChannel channel) {
        return isOpenAfter(60, channel);
    }

    private static boolean isOpenAfter(long seconds, EmbeddedChannel channel) {
        for (long second = 0; second < seconds; second++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runPendingTasks();
        }
        return channel.isOpen();
    }
}
