package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code /v1/explain} is held against what the store then answers. */
class ExplainTest extends RealProcessTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final HttpClient http = closedAfterwards(
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
    private final Random random = new Random(19);

    @Test
    void itForetellsTheStoresAnswerAndChangesNothing() throws Exception {
        start(1);
        KestrelClient client = client();
        client.admin().setRule(Rule.onPrefix("z-any", "a", 4, "Take").less("Give"));
        client.admin().setRule(Rule.onPrefix("narrow", "a:", 2, "Take").less("Give", "Other"));
        client.admin().setRule(Rule.onTag("exact", "a:1", 2, "Take").less("Give"));
        client.admin().setRule(Rule.onTag("no-prefix", "b", 0, "Take"));
        List<Map<String, Object>> sent = new ArrayList<>();
        Set<String> seen = new HashSet<>();
        for (int i = 0; i < 600; i++) {
            long head = client.lookUp("unused").head().value();
            var append = i > 0 && random.nextInt(8) == 0
                    ? sent.get(random.nextInt(i))
                    : randomAppend("key-" + (random.nextInt(8) == 0 ? random.nextInt(i + 1) : i), head);
            sent.add(append);
            String key = String.valueOf(append.get("key"));
            KeyLookup before = client.lookUp(key);

            JsonNode explanation = post("explain", append);

            assertThat(client.lookUp(key)).isEqualTo(before);
            String answer = summaryOfAnswer(post("append", append));
            assertThat(summaryOfExplanation(explanation)).as("%s", append).isEqualTo(answer);
            seen.add(answer.split(" ", -1)[0]);
        }
        assertThat(seen)
                .containsExactlyInAnyOrder(
                        "committed",
                        "duplicate",
                        "key_reused",
                        "closed",
                        "conflict",
                        "limit",
                        "rule",
                        "malformed",
                        "beyond_head");
    }

    @Test
    void itsFiguresComeFromTheRulesThatItsVerdictDid() throws Exception {
        start(1);
        KestrelClient client = client();
        var changes = CompletableFuture.runAsync(() -> {
            for (int i = 0; i < 200; i++) client.admin().setRule(Rule.onTag("dial", "a", i % 2, "Take"));
        });
        // Counting for these takes long enough for a rule to change.
        var roomy = Map.of("taken", Map.of("items", List.of(Map.of("tags", List.of("a")))), "atMost", 9);
        var append = Map.of(
                "events",
                List.of(Map.of("type", "Take", "tags", List.of("a"))),
                "limits",
                Collections.nCopies(50, roomy));

        do {
            JsonNode explanation = post("explain", append);
            boolean allHold =
                    explanation.get("balances").findValues("holds").stream().allMatch(JsonNode::asBoolean);
            assertThat(explanation.get("wouldBe").asText()).isEqualTo(allHold ? "committed" : "declined");
        } while (!changes.isDone());
        changes.join();
    }

    @Test
    void aFollowUpIsPartOfItsKeysContent() throws Exception {
        start(1);
        var events = List.of(Map.of("type", "SeatHeld"));
        var hold =
                Map.of("events", events, "key", "hold", "followUp", Map.of("afterMillis", 300_000, "events", events));
        post("append", hold);

        assertThat(post("explain", hold).path("wouldBe").asText()).isEqualTo("duplicate");
        for (Object other : List.of(
                Map.of("events", events, "key", "hold"),
                Map.of("events", events, "key", "hold", "followUp", Map.of("afterMillis", 600_000, "events", events))))
            assertThat(post("explain", other).path("wouldBe").asText()).isEqualTo("key_reused");
    }

    @Test
    void aReceiptIsJudgedBeforeTheConditionAndIsNotUsedUp() throws Exception {
        start(1);
        client().consumers().put(ConsumerDefinition.of("mail", Query.ofTypes("SeatSold")));
        committed(client().append(sale("A1", "ada")));
        String receipt = client().consumers()
                .receive("mail", 1, Duration.ofMinutes(1))
                .getFirst()
                .receipt()
                .token();
        var mail = Map.of(
                "events", List.of(Map.of("type", "MailSent", "tags", List.of("fan:ada"))),
                "condition", List.of(Map.of("query", query("MailSent", "fan:ada"))),
                "ack", Map.of("consumer", "mail", "receipt", receipt));

        assertThat(post("explain", mail).path("wouldBe").asText()).isEqualTo("committed");
        assertThat(post("append", mail).path("first").asInt()).isEqualTo(2);
        JsonNode ended = post("explain", mail);
        assertThat(ended.path("wouldBe").asText()).isEqualTo("declined");
        assertThat(ended.at("/receipt/holds").asText()).isEqualTo("false");
        assertThat(post("append", mail).path("staleReceipt").asBoolean()).isTrue();
    }

    @Test
    void itsWorkIsBoundedHoweverLargeTheAppend() throws Exception {
        start(1);
        client().admin().setRule(Rule.onPrefix("one", "a:", 1, "Take"));
        var event = Map.of("type", "Take", "tags", List.of("a:1"));

        JsonNode most = post("explain", Map.of("events", Collections.nCopies(1000, event)));
        JsonNode tooMany = post("explain", Map.of("events", Collections.nCopies(1001, event)));

        assertThat(most.at("/balances/0/change").asInt()).isEqualTo(1000);
        assertThat(tooMany.path("kind").asText()).isEqualTo("too_large");
        assertThat(client().lookUp("unused").head()).isEqualTo(Position.START);
    }

    private Map<String, Object> randomAppend(String key, long head) {
        Supplier<Object> event =
                () -> Map.of("type", pick("Take", "Take", "Give", "Other"), "tags", List.of(tag(), tag()));
        Supplier<Object> clause = () -> Map.of(
                "query", query("Take", tag()),
                "after", Math.max(0, head + 1 - random.nextInt(20)),
                "tolerate", random.nextInt(3));
        Supplier<Object> limit = () -> {
            String tag = pick("b:1", "b:2");
            return Map.of("taken", query("Take", tag), "returned", query("Give", tag), "atMost", random.nextInt(4));
        };
        return Map.of(
                "key", key,
                "events", several(1 + random.nextInt(3), event),
                "condition", several(random.nextInt(3), clause),
                "limits", several(random.nextInt(2), limit));
    }

    private static String summaryOfAnswer(JsonNode answer) {
        return switch (answer.path("error").asText()) {
            case "" -> (answer.get("duplicate").asBoolean() ? "duplicate " : "committed ") + answer.get("first");
            case "conflict" -> "conflict " + answer.get("clause");
            case "declined" -> (answer.get("duplicate").asBoolean() ? "closed " : "") + summaryOfBalance(answer);
            default -> summaryOfInvalid(answer);
        };
    }

    private static String summaryOfExplanation(JsonNode explanation) {
        JsonNode key = explanation.path("key");
        return switch (explanation.path("wouldBe").asText()) {
            case "committed" -> "committed " + (explanation.get("head").asLong() + 1);
            case "duplicate" -> "duplicate " + key.get("first");
            case "key_reused" -> "key_reused key";
            case "conflict" -> "conflict " + firstFailing(explanation.get("clauses"));
            case "declined" ->
                key.has("declined")
                        ? "closed " + summaryOfBalance(key.get("declined"))
                        : summaryOfBalance(explanation.get("balances").get(firstFailing(explanation.get("balances"))));
            default -> summaryOfInvalid(explanation);
        };
    }

    private static String summaryOfBalance(JsonNode broken) {
        String what = broken.has("rule") ? "rule " + broken.get("rule") : "limit " + broken.get("limit");
        return "%s %s %s %s".formatted(what, broken.get("tag"), broken.get("balance"), broken.get("atMost"));
    }

    private static String summaryOfInvalid(JsonNode invalid) {
        assertThat(invalid.path("error").asText()).as("%s", invalid).isEqualTo("invalid");
        return invalid.get("kind").asText() + " " + invalid.get("field").asText();
    }

    private static int firstFailing(JsonNode checks) {
        return checks.findValuesAsText("holds").indexOf("false");
    }

    private JsonNode post(String route, Object body) throws IOException, InterruptedException {
        URI uri = URI.create("http://%s/v1/%s?timeoutMillis=60000"
                .formatted(cluster.nodes().getFirst().spec().http(), route));
        var request = HttpRequest.newBuilder(uri).POST(BodyPublishers.ofString(JSON.writeValueAsString(body)));
        return JSON.readTree(http.send(request.build(), BodyHandlers.ofString()).body());
    }

    private static Object query(String type, String tag) {
        return Map.of("items", List.of(Map.of("types", List.of(type), "tags", List.of(tag))));
    }

    private static List<Object> several(int count, Supplier<Object> each) {
        return Stream.generate(each).limit(count).toList();
    }

    private String tag() {
        return pick("a:1", "a:2", "ab", "b:1", "b:2");
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
