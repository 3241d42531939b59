package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.node.admission.AnswerSize;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.admission.ReasonSize;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A small group that repeats closed keys can have a huge answer. */
class LongAnswersTest extends GatewayTest {
    private static final int MEMBERS = 4000;
    private static final AppendResult CLOSED = new AppendResult.Declined(
            new AppendResult.BrokenLimit(0, "\1".repeat(Limits.NAME_BYTES), 1, 1), Position.of(1), true);

    LongAnswersTest() {
        store.forcedAnswer = CLOSED;
    }

    @Test
    void anUnreadAnswerIsChargedAndEncodedOnlyAsItIsRead() throws IOException {
        String body = JSON.writeValueAsString(Map.of(
                "members", Collections.nCopies(MEMBERS, Map.of("events", List.of(Map.of("type", "A"))))));
        String head =
                "POST /v1/group?timeoutMillis=60000 HTTP/1.1\r\nConnection: close\r\nContent-Length: " + body.length();
        long before = heldOffHeap();
        try (Socket socket = rawHttp(head + "\r\n\r\n" + body)) {
            InputStream in = socket.getInputStream();
            assertThat(new String(in.readNBytes(12), StandardCharsets.US_ASCII)).isEqualTo("HTTP/1.1 412");
            assertThat(gateway.bytesInFlight()).isGreaterThan((long) MEMBERS * Limits.NAME_BYTES);
            // Once every loop has answered, none is still encoding.
            for (int i = 0;
                    i < GatewayOptions.of(ANY_PORT, ANY_PORT).withEventLoops(2).httpLoops();
                    i++) {
                try (Socket probe = rawHttp("GET /healthz HTTP/1.1\r\n\r\n")) {
                    assertThat(probe.getInputStream().read()).isPositive();
                }
            }
            assertThat(heldOffHeap() - before).isLessThan(24 << 20);

            // Each byte of the tag takes six, in the message and again in its own field.
            assertThat(in.transferTo(OutputStream.nullOutputStream())).isGreaterThan(12L * MEMBERS * Limits.NAME_BYTES);
        }
    }

    @Test
    void withNoRoomForItsAnswerAGroupIsUnknownAndNeverRefused() {
        var group = new Group(
                Condition.NONE,
                Stream.generate(() -> Append.of(Event.of("A"))).limit(MEMBERS).toList());
        // Another writer has the overdraft.
        Charge overdraft = store.memory.newGroup(true).newShare().open();
        assertThat(overdraft.tryGrow(BUDGET_BYTES)).isTrue();
        var exchange = new RawExchange(connect());
        Wire.Request request = Wire.Request.newBuilder()
                .setId(1)
                .setTimeoutMillis(60_000)
                .setGroup(ToWire.group(group))
                .build();
        try {
            assertThat(exchange.ask(request).getGroup().getResultsList())
                    .hasSize(MEMBERS)
                    .allMatch(Wire.AppendResult::hasUnknown);
        } finally {
            overdraft.release();
        }
        assertThat(exchange.ask(request).getGroup().getResultsList())
                .hasSize(MEMBERS)
                .allMatch(Wire.AppendResult::hasDeclined);
    }

    @Test
    void anAnswerForWhichTheNodeHasReservedRoomIsNotChargedAgain() {
        List<AppendResult> answers = Collections.nCopies(MEMBERS, CLOSED);
        long bytes = ReasonSize.toCharge(MEMBERS * ReasonSize.of(CLOSED));
        Charge charge =
                new MemoryAccount(bytes, bytes).newGroup(true).newShare().open();
        assertThat(charge.tryReserve(bytes)).isTrue();

        assertThat(AnswerSize.charge(charge, answers)).isEqualTo(answers);
    }

    /** Where the bytes wait that a socket has not taken. */
    private static long heldOffHeap() {
        return ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT)
                .metric()
                .usedDirectMemory();
    }
}
