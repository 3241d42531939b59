package io.kestrel.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.MemoryStore;
import io.kestrel.gateway.access.AccessControl;
import io.kestrel.gateway.access.AuditLog;
import io.kestrel.gateway.access.PreAuthLimiter;
import io.kestrel.gateway.access.SiteCheck;
import io.kestrel.gateway.access.Tokens;
import io.kestrel.gateway.call.AdmissionControl;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The decoder keeps the whole buffer of a read that ends inside a line. */
class UnfinishedLineTest {
    private static final int CONNECTIONS = 200;
    private static final int READ_BYTES = 256 << 10;
    /** It is turned away for its host, so its body is not kept. */
    private static final String HEAD =
            "POST /v1/read HTTP/1.1\r\nHost: elsewhere\r\nTransfer-Encoding: chunked\r\n\r\n";

    private final MemoryStore store = new MemoryStore();
    private final AdmissionControl admission = new AdmissionControl(store);
    private final AccessControl access = new AccessControl(
            new PreAuthLimiter(100, 0),
            null,
            Tokens.notAskedFor(),
            new SiteCheck(List.of(), Tokens.notAskedFor()),
            new AuditLog());
    private final List<EmbeddedChannel> connections = new ArrayList<>();
    private final List<ByteBuf> reads = new ArrayList<>();

    @AfterEach
    void close() {
        connections.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @Test
    void theBuffersThatAreKeptStayWithinTheAccount() {
        for (int i = 0; i < CONNECTIONS; i++) connectAndSend("1\r\nx\r\n1");

        long keptBytes = reads.stream().filter(read -> read.refCnt() > 0).count() * READ_BYTES;
        assertThat(keptBytes).isPositive().isLessThanOrEqualTo(store.memory().totalBytes() / 2);
    }

    @Test
    void aLineThatIsFinishedCostsNothingMore() {
        for (int i = 0; i < CONNECTIONS; i++) send(connectAndSend("1\r\nx\r\n1"), "\r\nx\r\n");

        assertThat(connections).allMatch(EmbeddedChannel::isOpen);
    }

    private EmbeddedChannel connectAndSend(String body) {
        var connection = new EmbeddedChannel();
        connections.add(connection);
        HttpServer.initChannel(connection, access, admission, new Router(StoreRoutes.all()));
        send(connection, HEAD + body);
        return connection;
    }

    private void send(EmbeddedChannel connection, String text) {
        ByteBuf read = Unpooled.buffer(READ_BYTES).writeBytes(text.getBytes(StandardCharsets.US_ASCII));
        reads.add(read);
        connection.writeInbound(read);
    }
}
