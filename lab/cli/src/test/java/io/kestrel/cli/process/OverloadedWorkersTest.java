package io.kestrel.cli.process;

import static io.kestrel.cli.process.ScriptedWorker.CONSUMER;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.KestrelClient;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Busy workers on a read replica that has no room for their calls, while another worker asks the leader for the next message. */
@SuppressWarnings("NullAway.Init")
class OverloadedWorkersTest extends RealProcessTest {
    private static final Duration LONGER_THAN_A_SILENCE = Duration.ofSeconds(18);
    private static final ConsumerDefinition BY_FAN =
            ConsumerDefinition.of(CONSUMER, Query.ofTypes("Hung", "Refunded")).orderBy("fan:");
    private static final String MAIL = "/v1/consumers/" + CONSUMER;
    private static final String WAITING_RECEIVE =
            "POST /v1/consumers/idle/receive?timeoutMillis=70000 HTTP/1.1\r\nContent-Length: 20\r\n\r\n{\"waitMillis\":60000}";
    private static final String UNFINISHED_APPEND = "POST /v1/append HTTP/1.1\r\nContent-Length: 20\r\n\r\n";

    private final ClientProxy link = closedAfterwards(new ClientProxy());
    private KestrelClient kestrel;
    private LocalNode leader;
    private LocalNode replica;

    @BeforeEach
    void startASmallReplica() {
        start(options(1)
                .replicas(1)
                .customise(spec -> link.before(spec.isReplica() ? spec.plusJvmFlags("-Xmx60m") : spec)));
        leader = cluster.leader();
        replica = cluster.replicas().getFirst();
        kestrel = client();
    }

    @Test
    void aCrowdOfWaitingCallsCostsNoClientsWorkerItsKey() throws IOException {
        kestrel.consumers().put(BY_FAN.maxAttempts(1).ackWithin(Duration.ofSeconds(1)));
        kestrel.consumers().put(ConsumerDefinition.of("idle", Query.ofTypes("Never")));

        for (ScriptedWorker worker : ScriptedWorker.values()) {
            appendTwoMessagesOf("fan:" + worker);
            Process started = worker.start(link.addressOf(replica.id()), dir, 1);
            this.<AutoCloseable>closedAfterwards(() -> started.destroyForcibly().waitFor());
        }
        await(
                "three handlers that hang",
                () -> kestrel.consumers().list().getLast().parked() == 3);

        link.reachOnly(replica.id());
        try (Selector crowd = Selector.open()) {
            int refused = 0;
            while (refused == 0) refused = addACaller(crowd, WAITING_RECEIVE);
            // These take what little is left, in which a confirmation would fit.
            for (int i = 0; i < 100; i++) addACaller(crowd, UNFINISHED_APPEND);
            CompletableFuture<JsonNode> next =
                    CompletableFuture.supplyAsync(() -> receive("w2", LONGER_THAN_A_SILENCE));
            while (!next.isDone()) addACaller(crowd, WAITING_RECEIVE);
            for (SelectionKey caller : crowd.keys()) caller.channel().close();

            assertThat(next.join()).isEmpty();
        }
        link.reachAll();
        Files.createFile(dir.resolve("go"));
        await("the refunds", () -> kestrel.consumers().list().getLast().lagEvents() == 0);
    }

    @Test
    void aWorkerWhoseConfirmationsAreRefusedEvenSoKeepsItsKey() throws IOException {
        kestrel.consumers().put(BY_FAN);
        appendTwoMessagesOf("fan:ada");
        replica.await(
                "the newest format",
                status -> status.details().get("entryFormat") instanceof Number format
                        && format.intValue() >= EntryFormat.ELAPSED_TIME);
        String receipt =
                receive("w1", PATIENCE.dividedBy(4)).get(0).path("receipt").asText();
        String confirmation = "{\"worker\":\"w1\",\"receipts\":[\"" + receipt + "\"]}";
        assertThat(leader.http().post(MAIL + "/confirm", confirmation).code()).isEqualTo(200);
        committed(kestrel.append(Append.of(Event.of("Mailed")).acknowledging(new Receipt(CONSUMER, receipt))));

        String tooLargeForTheReplica = confirmation + " ".repeat(2 << 20);
        long untilNanos = System.nanoTime() + LONGER_THAN_A_SILENCE.toNanos();
        while (System.nanoTime() - untilNanos < 0) {
            assertThat(replica.http()
                            .post(MAIL + "/confirm", tooLargeForTheReplica)
                            .code())
                    .isEqualTo(503);
            assertThat(receive("w2", Duration.ofSeconds(1))).isEmpty();
        }

        kestrel.consumers().ack(CONSUMER, List.of(new Receipt(CONSUMER, receipt)));
        await("the refund", () -> !receive("w2", Duration.ofSeconds(1)).isEmpty());
    }

    private void appendTwoMessagesOf(String fan) {
        for (String type : List.of("Hung", "Refunded")) committed(kestrel.append(Append.of(Event.of(type, fan))));
    }

    /** One that is refused makes way for another. Returns how many were. */
    private int addACaller(Selector crowd, String request) throws IOException {
        var address = new InetSocketAddress(
                InetAddress.getLoopbackAddress(), NodeSpec.port(replica.spec().http()));
        SocketChannel caller = SocketChannel.open(address);
        caller.write(ByteBuffer.wrap(request.getBytes(StandardCharsets.UTF_8)));
        caller.configureBlocking(false).register(crowd, SelectionKey.OP_READ);
        int refused = crowd.select(2);
        for (SelectionKey answered : crowd.selectedKeys()) answered.channel().close();
        crowd.selectedKeys().clear();
        return refused;
    }

    private JsonNode receive(String worker, Duration wait) {
        long untilNanos = System.nanoTime() + wait.toNanos();
        try {
            JsonNode messages;
            do {
                var answer =
                        leader.http().post(MAIL + "/receive", "{\"worker\":\"" + worker + "\",\"waitMillis\":1000}");
                assertThat(answer.code()).as(answer.body()).isEqualTo(200);
                messages = answer.json().path("messages");
            } while (messages.isEmpty() && System.nanoTime() - untilNanos < 0);
            return messages;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
