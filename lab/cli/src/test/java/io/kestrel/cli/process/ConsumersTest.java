package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.ConsumerClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Outcome;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Nack;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Receipt;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Consumers on real processes, through the Java client, HTTP and the command line. */
@SuppressWarnings("NullAway.Init")
class ConsumersTest extends RealProcessTest {
    private static final String MAIL = "mail";
    private static final ConsumerDefinition BY_FAN = ConsumerDefinition.of(MAIL, Query.ofTypes("SeatSold"))
            .orderBy("fan:")
            .ackWithin(Duration.ofHours(1));

    private KestrelClient kestrel;
    private ConsumerClient consumers;

    private void startWith(ClusterOptions options, ConsumerDefinition consumer) {
        start(options);
        kestrel = client();
        consumers = kestrel.consumers();
        consumers.put(consumer);
    }

    @Test
    void aMessageIsOneAppendsMatchesAndWaitsForItsFans() {
        startWith(options(1), BY_FAN);
        committed(kestrel.append(
                Append.of(sold("fan:ada"), Event.of("Viewed", List.of("fan:cy"), Data.of("")), sold("fan:bo"))));
        long behindBo = sell("fan:bo");
        long ofCy = sell("fan:cy");

        List<ConsumerMessage> first = receive(2);
        assertThat(first.getFirst().events())
                .map(stored -> stored.position().value() + " " + stored.lastOfAppend())
                .containsExactly("1 false", "3 true");
        assertThat(positions(first)).containsExactly(1L, ofCy);
        assertNothingComes();
        assertThat(status().lagEvents()).isEqualTo(4);

        assertThat(consumers.ack(MAIL, receipts(first))).isEmpty();
        assertThat(consumers.ack(MAIL, receipts(first))).isEqualTo(receipts(first));
        assertThat(positions(receive(1))).containsExactly(behindBo);
        assertThat(status().position().value()).isEqualTo(behindBo - 1);
        assertThat(kestrel.read(Read.of()).head().value())
                .as("acknowledgements take no positions")
                .isEqualTo(ofCy);
    }

    @Test
    void anAppendAndItsReceiptCommitTogetherOrNotAtAll() {
        startWith(options(3), BY_FAN);
        sell("fan:ada");
        Receipt stale = receive(1).getFirst().receipt();
        consumers.nack(MAIL, List.of(stale), Nack.failed("busy", Duration.ZERO));
        ConsumerMessage again = receive(1).getFirst();
        assertThat(again.attempt()).isEqualTo(2);

        assertIsStale(kestrel.append(mailed().acknowledging(stale)));
        assertIsStale(kestrel.append(mailed().acknowledging(new Receipt(MAIL, "made up"))));
        Clause broken = Clause.noneAfter(Query.ALL, Position.START);
        assertIsStale(kestrel.append(mailed().onlyIf(broken).acknowledging(stale)));
        assertThat(kestrel.append(mailed().onlyIf(broken).acknowledging(again.receipt())))
                .isInstanceOf(AppendResult.Conflict.class);
        assertThat(status().lagEvents()).isEqualTo(1);

        Append once = mailed().acknowledging(again.receipt());
        List<AppendResult> answers =
                kestrel.append(new Group(Condition.NONE, List.of(once, mailed().acknowledging(again.receipt()))));
        assertThat(committed(answers.get(0)).duplicate()).isFalse();
        assertIsStale(answers.get(1));
        assertThat(committed(kestrel.append(once)).duplicate()).isTrue();
        assertThat(kestrel.count(Query.ofTypes("MailSent"))).isEqualTo(1);
        assertThat(status().lagEvents()).isZero();
    }

    @Test
    void aDecisionCarriesAReceiptToo() {
        startWith(options(1), BY_FAN);
        sell("fan:ada");
        Decision<String> mail = Decision.<String>toAppend(mailed().events())
                .acknowledging(receive(1).getFirst().receipt());

        assertThat(kestrel.decide(mail)).isInstanceOf(Outcome.Accepted.class);
        assertThat(kestrel.decide(mail).toString()).contains("StaleReceipt");
        assertThat(status().lagEvents()).isZero();
    }

    @Test
    void itsStateOutlivesItsLeaderAndEveryIndex() throws IOException {
        startWith(options(3), BY_FAN.maxAttempts(2));
        long poison = sell("fan:ada");
        long open = sell("fan:bo");
        sell("fan:cy");
        List<ConsumerMessage> all = receive(3);
        consumers.ack(MAIL, receipts(all.subList(2, 3)));
        consumers.nack(MAIL, receipts(all.subList(0, 2)), Nack.failed("no such address", Duration.ZERO));
        List<ConsumerMessage> second = receive(2);
        consumers.nack(MAIL, receipts(second.subList(0, 1)), Nack.failed("still none", Duration.ZERO));

        cluster.leader().kill();
        assertThat(receive(1))
                .singleElement()
                .matches(message -> message.position().value() == open && message.attempt() == 2);
        assertIsStale(kestrel.append(mailed().acknowledging(second.get(1).receipt())));

        cluster.stopAll();
        for (LocalNode node : cluster.nodes()) Folders.delete(node.dataDir().resolve("index"));
        cluster.startAll();
        cluster.awaitReady();

        assertThat(consumers.parked(MAIL, Position.START))
                .containsExactly(new ParkedMessage(Position.of(poison), Position.of(poison), 2, "still none"));
        assertThat(positions(receive(1))).containsExactly(open);
        assertNothingComes();
        assertThat(consumers.replay(MAIL, Position.of(poison))).isTrue();
        assertThat(consumers.replay(MAIL, Position.of(poison))).isFalse();
        assertThat(receive(1))
                .singleElement()
                .matches(message -> message.position().value() == poison && message.attempt() == 1);
    }

    @Test
    void aStrictConsumerHoldsUpOnlyThePoisonedFanHoweverManyFollow() {
        startWith(options(1), BY_FAN.maxAttempts(1).strict(true));
        long poison = sell("fan:ada");
        sellMany(1200, number -> number % 2 == 0 ? "fan:ada" : "fan:" + number);
        Map<String, List<Long>> handled = new ConcurrentHashMap<>();

        closedAfterwards(consumers.work(MAIL, message -> {
            if (message.position().value() == poison) throw new IOException("no such address");
            handled.computeIfAbsent(message.events().getFirst().tagValue("fan:"), _ -> new CopyOnWriteArrayList<>())
                    .add(message.position().value());
        }));
        await("the other fans", () -> status().lagEvents() == 601 && status().parked() == 1);
        assertThat(handled).hasSize(600).doesNotContainKey("ada");
        assertThat(kestrel("consumer", "show", MAIL).succeeded().out()).contains("no such address");

        cluster.nodes().getFirst().restart();
        cluster.awaitReady();
        kestrel("consumer", "discard", MAIL, String.valueOf(poison)).succeeded();
        await("the fan's other messages", () -> status().lagEvents() == 0);
        assertThat(handled.get("ada")).hasSize(600).isSorted();
    }

    @Test
    void manyParkedMessagesAreListedReplayedAndForgottenWithTheirConsumer() {
        startWith(options(1), BY_FAN.maxAttempts(1));
        sellMany(2500, number -> "fan:" + number);
        for (int round = 0; round < 2; round++) {
            Set<Long> seen = new HashSet<>();
            while (seen.size() < 2500) {
                List<ConsumerMessage> some = receive(250);
                positions(some)
                        .forEach(position -> assertThat(seen.add(position)).isTrue());
                assertThat(consumers.nack(MAIL, receipts(some), Nack.failed("", Duration.ZERO)))
                        .isEmpty();
            }
            assertNothingComes();
            assertThat(consumers.parked(MAIL, Position.START)).hasSize(1000);
            assertThat(consumers.parked(MAIL, Position.of(2000))).hasSize(500);
            if (round == 0)
                assertThat(kestrel("consumer", "replay", MAIL).succeeded().out())
                        .contains("2,500");
        }

        kestrel("consumer", "delete", MAIL).succeeded();
        assertThatThrownBy(() -> consumers.work(MAIL, _ -> {}))
                .isInstanceOf(InvalidRequestException.class)
                .hasMessageContaining("none named mail");
        kestrel("consumer", "create", MAIL, "--type", "SeatSold", "--after", "2499")
                .succeeded();
        assertThat(status().parked()).isZero();
        assertThat(positions(receive(1))).containsExactly(2500L);
        assertThat(kestrel("consumer", "list").succeeded().out()).contains(MAIL, "2499");
    }

    @Test
    void aMessageThatIsNotAcknowledgedInTimeGoesToAnotherWorkerAndIsParkedInTheEnd() {
        startWith(options(1), BY_FAN.maxAttempts(2).ackWithin(Duration.ofMillis(50)));
        sell("fan:ada");

        assertThat(receive(2)).map(ConsumerMessage::attempt).containsExactly(1, 2);

        await("the parking", () -> status().parked() == 1);
        assertThat(consumers.parked(MAIL, Position.START).getFirst().error()).contains("in time");
    }

    @Test
    void aRestoredClusterGoesOnWhereItsBackupEnds() {
        startWith(options(1), BY_FAN.maxAttempts(1));
        sellMany(3, number -> "fan:" + number);
        List<ConsumerMessage> all = receive(3);
        consumers.nack(MAIL, receipts(all.subList(0, 1)), Nack.failed("no", Duration.ZERO));
        consumers.ack(MAIL, receipts(all.subList(2, 3)));
        String backup = dir.resolve("backup").toString();
        kestrel("backup", backup).succeeded();
        cluster.killAllAndLoseSeals();

        Path again = dir.resolve("restored");
        CommandRun.of("restore", backup, "--dir", again.toString(), "--base-port", "0")
                .succeeded();
        start(ClusterOptions.in(again).light());
        consumers = client().consumers();

        assertThat(positions(receive(1))).containsExactly(2L);
        assertNothingComes();
        assertThat(status().parked()).isEqualTo(1);
    }

    @Test
    void aWorkerOnAReadReplicaUsesHttp() throws Exception {
        startWith(options(1).replicas(1), BY_FAN);
        sell("fan:ada");
        String put = """
                {"query":{"items":[{"types":["SeatSold"]}]},"after":0,"orderBy":"fan:","maxAttempts":5,"ackWithinMillis":3000000}""";
        assertThat(http("PUT", "/v1/consumers/mail", put, 200).get("changed").asBoolean())
                .isTrue();
        assertThat(http("PUT", "/v1/consumers/mail", put.replace("fan:", "seat:"), 400)
                        .get("field")
                        .asText())
                .isEqualTo("orderBy");
        assertThat(http("PUT", "/v1/consumers/late", "{\"after\":99}", 422)
                        .get("field")
                        .asText())
                .isEqualTo("after");
        assertThat(http("PUT", "/v1/consumers/never", "{\"maxAttempts\":0}", 400)
                        .get("field")
                        .asText())
                .isEqualTo("maxAttempts");
        assertThat(http("POST", "/v1/consumers/mial/receive", "{}", 400)
                        .get("field")
                        .asText())
                .isEqualTo("consumer");
        http("GET", "/v1/consumers/mial", "", 404);

        String receive = "{\"max\":100,\"waitMillis\":60000}";
        String first = http("POST", "/v1/consumers/mail/receive", receive, 200)
                .at("/messages/0/receipt")
                .asText();
        assertThat(http("POST", "/v1/consumers/mail/nack", "{\"receipts\":[\"" + first + "\"]}", 200)
                        .get("stale"))
                .isEmpty();
        JsonNode second =
                http("POST", "/v1/consumers/mail/receive", receive, 200).at("/messages/0");
        assertThat(second.get("attempt").asInt()).isEqualTo(2);
        assertThat(second.at("/events/0/type").asText()).isEqualTo("SeatSold");
        assertThat(http("POST", "/v1/consumers/mail/ack", "{\"receipts\":[\"" + first + "\"]}", 200)
                        .get("stale"))
                .hasSize(1);
        await(
                "the status",
                () -> http("GET", "/v1/status", "", 200)
                                .findPath("consumers")
                                .at("/0/lagEvents")
                                .asInt()
                        == 1);

        String append = "{\"events\":[{\"type\":\"MailSent\"}],\"ack\":{\"consumer\":\"mail\",\"receipt\":\"%s\"}}";
        assertThat(http("POST", "/v1/append", append.formatted(first), 412)
                        .get("staleReceipt")
                        .asBoolean())
                .isTrue();
        http("POST", "/v1/append", append.formatted(second.get("receipt").asText()), 200);
        assertThat(http("GET", "/v1/consumers/mail", "", 200).get("position").asLong())
                .isEqualTo(2);
    }

    private JsonNode http(String method, String path, String body, int status) {
        var request = HttpRequest.newBuilder(URI.create(
                        "http://" + cluster.replicas().getFirst().spec().http() + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        try (var client = HttpClient.newHttpClient()) {
            HttpResponse<String> response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
            return new ObjectMapper().readTree(response.body());
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private List<ConsumerMessage> receive(int count) {
        List<ConsumerMessage> messages = new ArrayList<>();
        await(count + " messages", () -> {
            messages.addAll(consumers.receive(MAIL, count - messages.size(), Duration.ofSeconds(1)));
            return messages.size() == count;
        });
        return messages;
    }

    private void assertNothingComes() {
        assertThat(consumers.receive(MAIL, 10, Duration.ofMillis(300))).isEmpty();
    }

    private ConsumerStatus status() {
        return consumers.list().getFirst();
    }

    private long sell(String fan) {
        return committed(kestrel.append(Append.of(sold(fan)))).first().value();
    }

    private void sellMany(int count, IntFunction<String> fan) {
        List<Append> sales = IntStream.range(0, count)
                .mapToObj(number -> Append.of(sold(fan.apply(number))))
                .toList();
        kestrel.append(new Group(Condition.NONE, sales)).forEach(RealProcessTest::committed);
    }

    private static Event sold(String fan) {
        return Event.of("SeatSold", List.of("show:1", fan), Data.of("{}"));
    }

    private static Append mailed() {
        return Append.of(Event.of("MailSent", List.of(), Data.of("")));
    }

    private static void assertIsStale(AppendResult answer) {
        assertThat(answer)
                .isInstanceOfSatisfying(
                        AppendResult.Declined.class,
                        declined -> assertThat(declined.reason()).isEqualTo(new AppendResult.StaleReceipt(MAIL)));
    }

    private static List<Long> positions(List<ConsumerMessage> messages) {
        return messages.stream().map(message -> message.position().value()).toList();
    }

    private static List<Receipt> receipts(List<ConsumerMessage> messages) {
        return messages.stream().map(ConsumerMessage::receipt).toList();
    }
}
