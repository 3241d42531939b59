package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.Balances;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TagBalance;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;

/** The balances under a prefix, held against a replay of the log. docs/picks.md shows some of this code. */
class BalancesTest extends RealProcessTest {
    private static final Rule ONE_A_SEAT =
            Rule.onPrefix("one-a-seat", "seat:", 1, "SeatHeld").less("SeatReleased");
    private static final BalanceQuery MAP =
            BalanceQuery.of("one-a-seat", "seat:gig/").withNewestOf("SeatHeld", "SeatPaid");
    private static final List<String> TYPES = List.of("SeatHeld", "SeatHeld", "SeatReleased", "SeatPaid");

    private record Loaded(long head, List<String> lines) {}

    private final long seed = Long.getLong("seed", System.nanoTime());
    private final Random random = new Random(seed);

    @Test
    void everyNodeAndDoorAgreesWithAReplayWhileSeatsAreSoldAndTheLeaderDies() throws IOException {
        start(options(3).replicas(1).customise(spec -> spec.plusArguments("--index-memory-mib", "8")));
        KestrelClient client = client();
        // Before the rule is set, a balance can be anything.
        for (int i = 0; i < 20; i++)
            committed(client.append(
                    Append.of(Stream.generate(this::step).limit(5000).toList())));
        client.admin().setRule(ONE_A_SEAT);
        var enough = new AtomicBoolean();
        var sales = CompletableFuture.runAsync(
                () -> {
                    while (!enough.get()) client.append(Append.of(step()));
                },
                Thread::startVirtualThread);

        List<Loaded> loaded = new ArrayList<>();
        try {
            for (LocalNode node : cluster.nodes()) loaded.add(overHttp(node));
            List<CompletableFuture<Loaded>> crowd = new ArrayList<>();
            for (int i = 0; i < 12; i++) {
                KestrelClient server = client();
                crowd.add(CompletableFuture.supplyAsync(() -> load(server), Thread::startVirtualThread));
                if (i == 6) cluster.leader().kill();
            }
            crowd.forEach(each -> loaded.add(each.join()));
        } finally {
            enough.set(true);
        }
        sales.join();
        Position end = client.lastSeen();
        List<JsonNode> printed = kestrel(
                        "balances", "one-a-seat", "--prefix", "seat:gig/", "--type", "SeatHeld,SeatPaid", "--json")
                .succeeded()
                .jsonLines();
        loaded.add(
                new Loaded(end.value(), printed.stream().map(BalancesTest::line).toList()));

        List<StoredEvent> log =
                client.read(Read.of(Selection.events(Query.ALL))).first().events();
        for (Loaded each : loaded)
            assertThat(each.lines())
                    .as("seed %d, as of %d", seed, each.head())
                    .hasSizeGreaterThan(5000)
                    .isEqualTo(replay(log, each.head()));
    }

    @Test
    void theGuidesMapFollowsTheLog() {
        new Guide("docs/picks.md").requireJavaIsCopiedIn(getClass());
        start(1);
        KestrelClient client = client();
        client.admin().setRule(ONE_A_SEAT);
        Stream.of("A1", "A2")
                .forEach(seat ->
                        committed(client.append(Append.of(Event.of("SeatHeld", "seat:gig/" + seat, "show:gig")))));
        committed(client.append(Append.of(Event.of("SeatPaid", "seat:gig/A1", "show:gig"))));

        Map<String, String> taken = new ConcurrentHashMap<>();
        BalanceQuery seats = BalanceQuery.of("one-a-seat", "seat:gig/").withNewestOf("SeatHeld", "SeatPaid");
        Position head;
        try (Balances balances = client.balances(seats)) {
            for (TagBalance seat : balances) {
                if (seat.newest() != null) taken.put(seat.tag(), seat.newest().type());
            }
            head = balances.head();
        }
        Query steps = Query.of(new Query.Item(List.of("SeatHeld", "SeatPaid", "SeatReleased"), List.of("show:gig")));
        client.subscribe(steps, head).forEach(delivery -> {
            for (StoredEvent step : delivery.events()) {
                String seat = "seat:" + step.tagValue("seat:");
                if (step.event().type().equals("SeatReleased")) taken.remove(seat);
                else taken.put(seat, step.event().type());
            }
        });

        assertThat(taken).isEqualTo(Map.of("seat:gig/A1", "SeatPaid", "seat:gig/A2", "SeatHeld"));
        committed(client.append(Append.of(Event.of("SeatReleased", "seat:gig/A2", "show:gig"))));
        await("the release", () -> taken.equals(Map.of("seat:gig/A1", "SeatPaid")));

        Instant end = Instant.now();
        Selection lastMinutes = Selection.events(Query.tagged("show:gig"))
                .since(end.minusSeconds(300))
                .until(end);
        ReadResult found = client.read(Read.of(lastMinutes));
        assertThat(found.first().events()).hasSize(4);
    }

    /** No summary counts such a type apart, so its events are walked, which is too long for the threads of the streams. */
    @Test
    void aBusyTagIsWalkedIfItsTypeHasNoCode() {
        start(1);
        KestrelClient client = client();
        committed(client.append(Append.of(
                IntStream.range(0, 1100).mapToObj(i -> Event.of("Type" + i)).toList())));
        List<Event> steps = IntStream.range(0, 10_000)
                .mapToObj(i -> Event.of(i % 4 == 0 ? "SeatReleased" : "SeatHeld", "seat:gig/standing"))
                .toList();
        for (int i = 0; i < 20; i++) committed(client.append(Append.of(steps)));
        committed(client.append(Append.of(Event.of("SeatHeld", "seat:gig/z"))));
        client.admin().setRule(ONE_A_SEAT);

        assertThat(load(client).lines())
                .containsExactly("seat:gig/standing 100000 SeatHeld 201100", "seat:gig/z 1 SeatHeld 201101");
    }

    @Test
    void badQuestionsAreRefusedWithTheirField() throws IOException {
        start(1);
        KestrelClient client = client();
        client.admin().setRule(ONE_A_SEAT);
        Map<String, String> fields = Map.of(
                "{}",
                "rule",
                "{'rule':'none','consistency':'any'}",
                "rule",
                "{'rule':'one-a-seat','prefix':'Seat:'}",
                "prefix",
                "{'rule':'one-a-seat','prefix':'seat:%s'}".formatted("x".repeat(1024)),
                "prefix",
                "{'rule':'one-a-seat','types':['']}",
                "types",
                "{'rule':'one-a-seat','limit':1}",
                "limit");
        for (Map.Entry<String, String> bad : fields.entrySet())
            assertThat(cluster.leader()
                            .http()
                            .send("POST", "/v1/balances", bad.getKey().replace('\'', '"'))
                            .body())
                    .contains("\"error\":\"invalid\"")
                    .containsPattern("\"field\":\"[^\"]*" + bad.getValue());
        assertThatThrownBy(() -> client.balances(BalanceQuery.of("none", "")))
                .hasMessageContaining("no rule named none");
        kestrel("balances", "none").endedWith(ExitCode.INVALID);
    }

    private Event step() {
        String show = List.of("gig", "gig/", "gig/", "gih/").get(random.nextInt(4));
        return Event.of(
                TYPES.get(random.nextInt(TYPES.size())),
                "seat:" + show + random.nextInt(20_000),
                "fan:" + random.nextInt());
    }

    private static Loaded load(KestrelClient client) {
        long acknowledged = client.read(Read.of()).head().value();
        try (Balances balances = client.balances(MAP)) {
            assertThat(balances.head().value()).as("a fresh head").isGreaterThanOrEqualTo(acknowledged);
            return new Loaded(
                    balances.head().value(),
                    StreamSupport.stream(balances.spliterator(), false)
                            .map(ReadScenarios::line)
                            .toList());
        }
    }

    private static Loaded overHttp(LocalNode node) throws IOException {
        String body = "{\"rule\":\"one-a-seat\",\"prefix\":\"seat:gig/\",\"types\":[\"SeatHeld\",\"SeatPaid\"]}";
        JsonNode answer = Runner.JSON.readTree(node.http()
                .send("POST", "/v1/balances?timeoutMillis=120000", body)
                .body());
        return new Loaded(
                answer.required("head").asLong(),
                answer.required("balances")
                        .valueStream()
                        .map(BalancesTest::line)
                        .toList());
    }

    private static String line(JsonNode row) {
        return String.join(
                " ",
                row.get("tag").asText(),
                row.get("balance").asText(),
                row.path("type").asText("-"),
                row.path("position").asText("0"));
    }

    private static List<String> replay(List<StoredEvent> log, long head) {
        Map<String, Integer> balances = new TreeMap<>();
        Map<String, String> newest = new HashMap<>();
        for (StoredEvent stored : log.subList(0, (int) head)) {
            String type = stored.event().type();
            String seat = "seat:" + stored.tagValue("seat:");
            if (seat.startsWith(MAP.prefix())) balances.merge(seat, ONE_A_SEAT.change(type), Integer::sum);
            if (MAP.types().contains(type))
                newest.put(seat, type + " " + stored.position().value());
        }
        return balances.entrySet().stream()
                .filter(entry -> entry.getValue() != 0)
                .map(entry ->
                        entry.getKey() + " " + entry.getValue() + " " + newest.getOrDefault(entry.getKey(), "- 0"))
                .toList();
    }
}
