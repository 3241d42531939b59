package io.kestrel.gateway.http;

import static io.kestrel.model.Invariants.check;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Loads and warms the way of a request before the port opens. A node that returns under load meets every waiting client
 * at once, and cold code would keep them for seconds, where a closed port sends them elsewhere at once.
 */
final class Rehearsal {
    /** A little over what it takes for a method to be compiled. */
    private static final int REQUESTS = 300;

    /** It is read to its end and then found invalid, since no event may have an empty type. So no store sees it. */
    private static final String BODY = """
            {"key":"rehearsal","wantsMissed":false,
             "condition":[{"query":{"items":[{"types":["A"],"tags":["a"]}]},"after":0,"tolerate":0}],
             "events":[{"type":"A","tags":["a","b"],"data":"c","metadata":{"d":"e"}},{"type":""}]}""";

    private static final byte[] REQUEST = ("POST /v1/append?timeoutMillis=1000 HTTP/1.1\r\nContent-Length: "
                    + BODY.length() + "\r\n\r\n" + BODY)
            .getBytes(StandardCharsets.US_ASCII);

    private static final AtomicBoolean BEGUN = new AtomicBoolean();

    private Rehearsal() {}

    /** Once in a process. */
    static void run(Consumer<Channel> equip) {
        if (BEGUN.getAndSet(true)) return;
        for (int i = 0; i < REQUESTS; i++) {
            var channel = new EmbeddedChannel();
            equip.accept(channel);
            channel.writeInbound(Unpooled.wrappedBuffer(REQUEST));
            ByteBuf answer = channel.readOutbound();
            String status = answer.toString(StandardCharsets.US_ASCII);
            answer.release();
            channel.finishAndReleaseAll();
            check(status.startsWith("HTTP/1.1 400"), "the rehearsal was not found invalid");
        }
    }
}
