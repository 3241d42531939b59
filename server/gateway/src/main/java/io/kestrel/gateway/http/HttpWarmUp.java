package io.kestrel.gateway.http;

import static io.kestrel.model.Invariants.check;

import io.kestrel.gateway.call.Transport;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Missed;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Loads and warms the way of a request before the port opens. A node that returns under load meets every waiting client
 * at once, and cold code would keep them for seconds, where a closed port sends them elsewhere at once.
 */
final class HttpWarmUp {
    /** A little over what it takes for a method to be compiled. */
    private static final int REQUESTS = 300;

    /** It is read to its end and then found invalid, since no event may have an empty type. So no store sees it. */
    private static final String BODY = """
            {"key":"warm-up","wantsMissed":false,
             "condition":[{"query":{"items":[{"types":["A"],"tags":["a"]}]},"after":0,"tolerate":0}],
             "events":[{"type":"A","tags":["a","b"],"data":"c","metadata":{"d":"e"}},{"type":""}]}""";

    private static final byte[] REQUEST = ("POST /v1/append?timeoutMillis=1000 HTTP/1.1\r\nContent-Length: "
                    + BODY.length() + "\r\n\r\n" + BODY)
            .getBytes(StandardCharsets.US_ASCII);

    private static final List<AppendResult> ANSWERS = List.of(
            new Committed(Position.of(1), Position.of(1), false),
            new AppendResult.Declined(new AppendResult.BrokenRule("a", "a", 1, 1), Position.of(1), false),
            new Refused("no", Duration.ZERO),
            new Unknown("perhaps"),
            new Conflict(
                    new BrokenClause(0, Position.of(1)),
                    new Missed(
                            List.of(new StoredEvent(Position.of(1), 0, Event.of("A", "a"))), Position.of(1), false)));

    private static final AtomicBoolean BEGUN = new AtomicBoolean();

    private HttpWarmUp() {}

    /** Once in a process. Each loop takes a share, which also starts its thread and fills its own caches. */
    static void run(Transport transport, Consumer<Channel> initializer) {
        if (BEGUN.getAndSet(true)) return;
        List<EventExecutor> loops = new ArrayList<>();
        transport.loops().forEach(loops::add);
        List<Future<?>> shares = new ArrayList<>();
        for (EventExecutor loop : loops) {
            shares.add(loop.submit(() -> {
                for (int i = 0; i < REQUESTS / loops.size(); i++) {
                    transport.warmUpSocket((EventLoop) loop);
                    ask(initializer);
                    answer(ANSWERS.get(i % ANSWERS.size()));
                }
            }));
        }
        shares.forEach(Future::syncUninterruptibly);
    }

    /** On a node that is paused or starved it may be refused like any request, or not be served yet, which does no harm. */
    static void ask(Consumer<Channel> initializer) {
        var channel = new EmbeddedChannel();
        initializer.accept(channel);
        channel.writeInbound(channel.alloc().directBuffer().writeBytes(REQUEST));
        ByteBuf answer = channel.readOutbound();
        channel.finishAndReleaseAll();
        if (answer == null) return;
        String status = answer.toString(StandardCharsets.US_ASCII);
        answer.release();
        check(
                status.startsWith("HTTP/1.1 400") || status.startsWith("HTTP/1.1 503"),
                "the warm-up request was neither found invalid nor refused");
    }

    private static void answer(AppendResult answer) {
        var channel = new EmbeddedChannel();
        var response = new Response(channel, true, (_, _) -> {});
        response.header("Kestrel-History", new UUID(0, 0));
        response.when(CompletableFuture.completedFuture(answer), known -> HttpAnswers.send(response, known, "key"));
        channel.finishAndReleaseAll();
    }
}
