package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.kestrel.client.KestrelClient;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What legal requests with a read token can do to a node. Each attack asks it to hold several times its heap. */
class HostileReaderTest extends SecureProcessTest {
    private static final int TIMES = 200;
    private static final List<String> WIDE =
            IntStream.range(0, 4000).mapToObj(i -> i + "x".repeat(1000)).toList();

    @BeforeEach
    void startANode() {
        start(options(1).secure(true).customise(spec -> spec.plusJvmFlags("-Xmx256m", "-XX:+ExitOnOutOfMemoryError")));
    }

    @Test
    void repliesThatAreNeverReadCannotFillIt() {
        committed(client().append(Append.of(Event.of("Poster").withData("x".repeat(1 << 20)))));
        Wire.Request poster = Wire.Request.newBuilder()
                .setRead(ToWire.read(Read.of(Selection.events(Query.ALL))))
                .build();
        var padding = Wire.Request.newBuilder()
                .setLookUp(Wire.LookUp.newBuilder().setKeyBytes(ByteString.copyFromUtf8("x".repeat(4 << 20))));

        sendCompressed(
                StoreGrpc.getExchangeMethod(),
                Wire.Requests.newBuilder()
                        .addAllRequests(Collections.nCopies(40_000, Wire.Request.getDefaultInstance()))
                        .addAllRequests(Collections.nCopies(100, poster))
                        .addRequests(padding)
                        .build());
    }

    @Test
    void wideSubscriptionsCannotFillIt() {
        sendCompressed(
                StoreGrpc.getSubscribeMethod(),
                ToWire.subscribe(Query.of(new Query.Item(List.of(), WIDE)), Position.START, null));
    }

    @Test
    void readsThatWaitForEverEndWithTheirConnections() throws IOException {
        String body = WIDE.stream()
                .collect(Collectors.joining(
                        "\",\"", "{\"atLeast\":1000000,\"query\":{\"items\":[{\"tags\":[\"", "\"]}]}}"));
        postAndLeave("/v1/read", body);
    }

    @Test
    void explanationsOfHugeAppendsCannotFillIt() throws IOException {
        client().admin().setRule(Rule.onTag("once", "0", 1, "A"));
        String events = IntStream.range(0, 1000)
                .mapToObj(event -> IntStream.range(64 * event, 64 * event + 64)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining("\",\"", "{\"type\":\"A\",\"tags\":[\"", "\"]}")))
                .collect(Collectors.joining(","));
        String clauses =
                String.join(",", Collections.nCopies(1000, "{\"query\":{\"items\":[{\"tags\":[\"a\",\"b\"]}]}}"));
        String body = "{\"events\":[%s],\"condition\":[%s]}".formatted(events, clauses);
        committed(client().append(sale("A0", "bo")));
        assertThat(https(
                                "POST /v1/explain?timeoutMillis=60000",
                                secrets().secret(Grant.READ),
                                body,
                                HttpResponse.BodyHandlers.ofString())
                        .body())
                .contains("\"wouldBe\":\"committed\"");

        postAndLeave("/v1/explain", body);
    }

    private void postAndLeave(String path, String body) throws IOException {
        byte[] request =
                "POST %s?timeoutMillis=3600000 HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(path, secrets().secret(Grant.READ), body.length(), body)
                        .getBytes(StandardCharsets.US_ASCII);
        String[] address = first().spec().http().split(":", 2);

        for (int i = 0; i < TIMES; i++) {
            try (Socket socket =
                    secrets().trust().getSocketFactory().createSocket(address[0], Integer.parseInt(address[1]))) {
                socket.getOutputStream().write(request);
            }
        }

        committed(client().append(sale("A1", "ada")));
        await("the memory to be given back", () -> heldBytes() < 1 << 20);
    }

    /** On many streams of a few connections, while a writer goes on. */
    private <Q> void sendCompressed(MethodDescriptor<Q, ?> method, Q message) {
        KestrelClient writer = client();
        List<Channel> connections = IntStream.range(0, 4)
                .<Channel>mapToObj(_ -> channel(secrets().secret(Grant.READ)))
                .toList();
        for (int i = 0; i < TIMES; i++) {
            send(
                    connections
                            .get(i % connections.size())
                            .newCall(method, CallOptions.DEFAULT.withCompression("gzip")),
                    message);
            if (i % 4 == 0) committed(writer.append(sale("A" + i, "fan" + i)));
        }
        committed(client().append(sale("B1", "ada")));
    }

    private static <Q, A> void send(ClientCall<Q, A> call, Q message) {
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        call.sendMessage(message);
        call.halfClose();
    }

    private double heldBytes() {
        return https("GET /metrics", secrets().secret(Grant.ADMIN), "", HttpResponse.BodyHandlers.ofLines())
                .body()
                .filter(line -> line.startsWith("kestrel_in_flight_bytes"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .max()
                .orElseThrow();
    }
}
