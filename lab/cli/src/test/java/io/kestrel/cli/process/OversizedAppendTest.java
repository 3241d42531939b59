package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.kestrel.cli.common.Address;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.disks.Noise;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that is too small to hold an append must still tell a bad one from a good one, and spare its other clients. */
class OversizedAppendTest extends RealProcessTest {
    private static final String SMALL = "{\"events\":[{\"type\":\"SeatSold\"}]}";

    private LocalNode replica;

    @BeforeEach
    void startASmallReplica() {
        start(options(1).replicas(1).customise(spec -> spec.withJvmFlags(JvmFlags.small())));
        replica = cluster.replicas().getFirst();
        committed(at(replica).settle(sale("A1", "ada")));
    }

    @Test
    void overHttp() throws IOException {
        byte[] body = json(9).getBytes(StandardCharsets.UTF_8);
        try (var greedy = new Socket()) {
            greedy.connect(Address.parse(replica.spec().http()).resolve());
            String head =
                    "POST /v1/append HTTP/1.1\r\nConnection: close\r\nContent-Length: " + body.length + "\r\n\r\n";
            greedy.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
            int piece = 512 << 10;
            for (int sent = 0; sent < body.length; sent += piece) {
                NodeHttp.Answer bystander = replica.http().post("/v1/append", SMALL);
                assertThat(bystander.code()).as(bystander.body()).isEqualTo(200);
                greedy.getOutputStream().write(body, sent, Math.min(piece, body.length - sent));
            }
            assertThat(new String(greedy.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 413");
        }

        assertThat(replica.http().post("/v1/append", json(31)).code()).isEqualTo(413);
        assertThat(replica.http().post("/v1/append", json(7)).body()).contains("refused", "-Xmx");
        assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
    }

    @Test
    void overGrpc() throws StatusException, InterruptedException {
        ManagedChannel channel = Grpc.newChannelBuilder(replica.spec().grpc(), InsecureChannelCredentials.create())
                .build();
        try {
            var store = StoreGrpc.newBlockingV2Stub(channel);
            assertThatThrownBy(() -> store.append(wire(31))).hasMessageContaining("RESOURCE_EXHAUSTED");
            assertThat(store.append(wire(9)).getAnswerCase()).isEqualTo(Wire.AppendResult.AnswerCase.INVALID);
            assertThat(store.append(wire(7)).getRefused().getReason()).contains("-Xmx");

            BlockingClientCall<Wire.Requests, Wire.Replies> exchange = store.exchange();
            exchange.write(Wire.Requests.newBuilder()
                    .addRequests(Wire.Request.newBuilder().setId(1).setAppend(wire(9)))
                    .build());
            assertThat(exchange.read().getReplies(0).getInvalid().getField()).isEqualTo("events");
        } finally {
            channel.shutdownNow();
        }
        assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
    }

    @Test
    void aShortAppendWithMoreTagsThanItsLeaderCanIndexIsRefused() {
        assertThat(at(cluster.leader()).tryOnce(withTags(2000)))
                .isInstanceOfSatisfying(
                        AppendResult.Refused.class,
                        refused -> assertThat(refused.reason()).contains("tags", "-Xmx"));
        committed(at(cluster.leader()).settle(withTags(400)));
        assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
    }

    private static Append withTags(int events) {
        return Append.of(IntStream.range(0, events)
                .mapToObj(event -> Event.of(
                        "Tagged",
                        IntStream.range(0, Limits.TAGS_PER_EVENT)
                                .mapToObj(tag -> Integer.toString(event * Limits.TAGS_PER_EVENT + tag, 36))
                                .toArray(String[]::new)))
                .toList());
    }

    private static String json(int mebibytes) {
        String event = "{\"type\":\"Poster\",\"data\":\"" + "x".repeat(Limits.DATA_BYTES) + "\"}";
        return "{\"events\":[" + String.join(",", Collections.nCopies(mebibytes, event)) + "]}";
    }

    private static Wire.Append wire(int mebibytes) {
        Event event = Event.of("Poster").withData(Data.wrap(Noise.bytes(0, Limits.DATA_BYTES)));
        return ToWire.append(Append.of(Collections.nCopies(mebibytes, event)));
    }
}
