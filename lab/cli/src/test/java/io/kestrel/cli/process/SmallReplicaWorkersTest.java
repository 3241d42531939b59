package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelClient;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.model.Nack;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Workers on a node that has little more heap than the largest message takes. */
@SuppressWarnings("NullAway.Init")
class SmallReplicaWorkersTest extends SecureProcessTest {
    private static final Pattern RECEIPT = Pattern.compile("\"receipt\": ?\"[^\"]+\"");

    private final Set<String> delivered = ConcurrentHashMap.newKeySet();
    private KestrelClient kestrel;
    private HttpClient http;

    @BeforeEach
    void startWithTheLongestWriter() {
        start(options(1).replicas(1).secure(true));
        String token = addToken("w".repeat(63), "admin");
        kestrel = clientWith(() -> token);
        http = HttpClient.newBuilder()
                .sslContext(secrets().trust())
                .proxy(HttpClient.Builder.NO_PROXY)
                .build();
        closedAfterwards(http::shutdownNow);
    }

    @Test
    void aBacklogOfTinyEventsIsDelivered() {
        create("mail");
        for (int i = 0; i < 12; i++)
            committed(kestrel.append(Append.of(Collections.nCopies(Limits.EVENTS_PER_APPEND, Event.of("t")))));
        // So that the leader has found them all.
        List<Receipt> receipts = new ArrayList<>();
        while (receipts.size() < 12) {
            for (ConsumerMessage message : kestrel.consumers().receive("mail", 12, Duration.ofSeconds(1)))
                receipts.add(message.receipt());
        }
        kestrel.consumers().nack("mail", receipts, Nack.UNHANDLED);

        receiveOnTheReplica(List.of("mail"), 12);
    }

    @Test
    void manyConsumersGetTheLargestAppend() {
        Event part = Event.of("t").withData("x".repeat(Limits.APPEND_BYTES / Limits.EVENTS_PER_APPEND - 1));
        committed(kestrel.append(Append.of(Stream.generate(() -> part.withId(UUID.randomUUID()))
                .limit(Limits.EVENTS_PER_APPEND)
                .toList())));
        List<String> services =
                IntStream.range(0, 10).mapToObj(number -> "service-" + number).toList();
        services.forEach(this::create);

        receiveOnTheReplica(services, services.size());
    }

    private void create(String name) {
        kestrel.consumers().put(ConsumerDefinition.of(name, Query.ALL).ackWithin(Duration.ofHours(1)));
    }

    /** All ask at once, again and again. */
    private void receiveOnTheReplica(List<String> consumers, int messages) {
        await(messages + " messages", () -> {
            consumers.stream().map(this::receive).toList().forEach(answer -> {
                HttpResponse<String> response = answer.join();
                assertThat(response.statusCode()).isIn(200, 503);
                RECEIPT.matcher(response.body()).results().forEach(found -> delivered.add(found.group()));
            });
            return delivered.size() == messages;
        });
    }

    private CompletableFuture<HttpResponse<String>> receive(String consumer) {
        String replica = cluster.replicas().getFirst().spec().http();
        var request = HttpRequest.newBuilder(
                        URI.create("https://" + replica + "/v1/consumers/" + consumer + "/receive"))
                .header("Authorization", "Bearer " + secrets().secret(Grant.APPEND))
                .POST(HttpRequest.BodyPublishers.ofString("{\"max\":16,\"waitMillis\":1000}"));
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
