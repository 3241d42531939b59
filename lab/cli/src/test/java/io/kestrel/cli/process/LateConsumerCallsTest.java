package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.tools.ClientBuilds;
import io.kestrel.model.Keys;
import io.kestrel.model.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client creates, deletes, replays and discards. Others then go on working, and only then does a copy of each call arrive. */
@SuppressWarnings("NullAway.Init")
class LateConsumerCallsTest extends RealProcessTest {
    private final HttpClient http =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    private CallRecorder network;

    @BeforeEach
    void startANode() throws IOException {
        closedAfterwards(http::shutdownNow);
        network = closedAfterwards(new CallRecorder());
        start(options(1).customise(spec -> spec.plusArguments("--advertise-grpc", network.address())));
        network.forwardTo(NodeSpec.port(cluster.nodes().getFirst().spec().grpc()));
        call("POST", "append", "{\"events\":[{\"type\":\"SeatSold\"}]}");
        for (String name : List.of("replayed", "discarded")) call("PUT", "consumers/" + name, "{\"maxAttempts\":1}");
    }

    @Test
    void ofTheCommandAndTheJavaClient() throws IOException {
        for (String words : List.of("create gone", "delete renewed", "replay replayed"))
            CommandRun.of(("consumer " + words + " --connect " + network.address()).split(" "))
                    .succeeded();
        try (KestrelClient kestrel = KestrelClient.builder(List.of(network.address()))
                .timeout(PATIENCE)
                .build()) {
            assertThat(kestrel.consumers().discard("discarded", Position.of(1))).isFalse();
            assertThat(kestrel.consumers().replay("replayed", Position.of(1))).isFalse();
        }
        requireCopiesToChangeNothing();
    }

    @Test
    void ofPython() throws IOException {
        Toolchain.prepare("python", ClientBuilds::installPython);
        Toolchain.run(ClientBuilds.pythonFolder(), ClientBuilds.python(), "-c", """
                import sys
                from kestrel_client import Client, Query
                with Client(sys.argv[1], timeout=120) as kestrel:
                    kestrel.consumers.put("gone", Query.of("SeatSold"))
                    kestrel.consumers.delete("renewed")
                    kestrel.consumers.replay("replayed")
                    kestrel.consumers.discard("discarded", 1)
                """, network.address());
        requireCopiesToChangeNothing();
    }

    @Test
    void ofTypeScript() throws IOException {
        Toolchain.prepare("typescript", ClientBuilds::installTypeScript);
        ClientBuilds.buildTypeScript();
        Toolchain.run(ClientBuilds.typeScriptFolder(), "node", "--input-type=module", "-e", """
                import { Kestrel } from "@kestrel/client";
                const kestrel = new Kestrel(process.argv[1], { timeout: 120000 });
                await kestrel.consumers.put("gone", { types: ["SeatSold"] });
                await kestrel.consumers.delete("renewed");
                await kestrel.consumers.replay("replayed");
                await kestrel.consumers.discard("discarded", 1);
                kestrel.close();
                """, network.address());
        requireCopiesToChangeNothing();
    }

    @Test
    void overHttpEachCopyGetsTheFirstAnswerEvenAfterARestart() {
        Supplier<List<String>> calls = () -> Stream.of(
                        send("PUT", "consumers/gone", "{}", "one key"),
                        send("PUT", "consumers/gone", "{\"orderBy\":\"fan:\"}", "one key"),
                        send("DELETE", "consumers/renewed", "", "one key"),
                        send("POST", "consumers/replayed/replay", "{}", "one key"),
                        send("POST", "consumers/discarded/discard", "{\"position\":1}", "one key"))
                .map(answer -> answer.statusCode() + answer.body())
                .toList();
        List<String> answers = calls.get();
        assertThat(answers).map(answer -> answer.substring(0, 3)).containsExactly("200", "400", "200", "200", "200");
        goOnWorking();
        cluster.leader().restart();
        cluster.awaitReady();

        assertThat(calls.get()).isEqualTo(answers);
        requireTheLaterWorkToStand();
    }

    private void requireCopiesToChangeNothing() throws IOException {
        goOnWorking();
        assertThat(network.sendAllAgain(PATIENCE)).isGreaterThanOrEqualTo(4);
        requireTheLaterWorkToStand();
    }

    private void goOnWorking() {
        call("DELETE", "consumers/gone", "");
        call("PUT", "consumers/renewed", "{\"maxAttempts\":1}");
        for (String name : List.of("renewed", "replayed", "discarded")) {
            JsonNode receipt = call("POST", "consumers/" + name + "/receive", "{\"waitMillis\":60000}")
                    .at("/messages/0/receipt");
            call("POST", "consumers/" + name + "/nack", "{\"receipts\":[" + receipt + "]}");
        }
    }

    private void requireTheLaterWorkToStand() {
        assertThat(call("GET", "consumers", "").path("consumers"))
                .map(consumer -> consumer.path("name").asText() + " " + consumer.path("parked"))
                .containsExactly("discarded 1", "renewed 1", "replayed 1");
        // A replay of all takes a moment.
        assertThat(call("POST", "consumers/replayed/receive", "{\"waitMillis\":1000}")
                        .path("messages"))
                .isEmpty();
    }

    private JsonNode call(String method, String path, String body) {
        HttpResponse<String> answer = send(method, path, body, Keys.next());
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
        try {
            return new ObjectMapper().readTree(answer.body());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Until it has an answer. */
    private HttpResponse<String> send(String method, String path, String body, String key) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + cluster.nodes().getFirst().spec().http() + "/v1/" + path))
                .header("Idempotency-Key", key)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return Awaitility.await()
                .atMost(PATIENCE)
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .until(
                        () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
                        answer -> answer.statusCode() < 503);
    }
}
