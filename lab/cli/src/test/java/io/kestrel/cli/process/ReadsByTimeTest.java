package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.Scan;
import io.kestrel.client.Subscription;
import io.kestrel.model.Consistency;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

/** Ranges of time through every door, on a log that was imported. There an append's events may have different timestamps. */
class ReadsByTimeTest extends RealProcessTest {
    private static final Instant FIRST = Instant.parse("2024-05-17T09:30:00Z");
    private static final ObjectMapper JSON = new ObjectMapper();

    private final long seed = Long.getLong("seed", System.nanoTime());
    private final Random random = new Random(seed);

    /** For each position from 1, the timestamp of its append's last event. */
    private final List<Instant> times = new ArrayList<>();

    @Test
    void everyDoorTakesWholeAppendsFromTheStartOfARangeToBeforeItsEnd() throws IOException {
        Files.writeString(dir.resolve("history"), randomHistory());
        closedAfterwards(new Terminal(dir))
                .run("kestrel import history --dir cluster --base-port 0 --no-rules --expect " + times.size());
        start(3);
        KestrelClient client = client();
        NodeHttp http = cluster.followers().getFirst().http();

        for (int round = 0; round < 200; round++) {
            Instant since = time();
            Instant until = since.plusNanos(random.nextLong(20_000_000));
            List<Long> expected = positions(since, until);
            Selection range =
                    Selection.events(Query.tagged("show:1")).since(since).until(until);
            String as = "seed %d, from %s to %s".formatted(seed, since, until);
            ReadResult read = client.read(
                    Read.of(range, range.backwards(), Selection.count(Query.ALL).during(range.times())));
            assertThat(positions(read.first().events())).as(as).isEqualTo(expected);
            assertThat(positions(read.matches().get(1).events())).as(as).isEqualTo(expected.reversed());
            assertThat(read.matches().get(2).count()).as(as).isEqualTo(expected.size());
            try (Scan scan = client.scan(range, Consistency.FRESH)) {
                assertThat(positions(scan)).as(as).isEqualTo(expected);
            }
            String fields = "\"since\":\"%s\",\"until\":\"%s\"".formatted(since, until);
            assertThat(positions(post(http, "/v1/read", "{" + fields + "}")))
                    .as(as)
                    .isEqualTo(expected);
            assertThat(post(http, "/v1/count", "{" + fields + "}").get("count").asInt())
                    .as(as)
                    .isEqualTo(expected.size());
            JsonNode both =
                    post(http, "/v1/read", "{\"queries\":[{%s,\"query\":{}},{%1$s,\"count\":true}]}".formatted(fields));
            assertThat(positions(both)).as(as).isEqualTo(expected);
            assertThat(both.findValue("count").asInt()).as(as).isEqualTo(expected.size());
        }

        Instant since = times.get(times.size() / 2);
        Instant until = since.plusMillis(9);
        List<Long> expected = positions(since, until);
        String[] tail = {"tail", "--json", "--since", since.toString(), "--limit", "" + expected.size()};
        for (String[] command :
                List.of(tail, new String[] {"read", "--json", "--since", "" + since, "--until", "" + until}))
            assertThat(positions(JSON.valueToTree(kestrel(command).succeeded().jsonLines())))
                    .isEqualTo(expected);
        assertThat(firstServerSentEvent("since=" + since)).contains("\"position\":" + expected.getFirst() + ",");
        try (Subscription subscription = client.subscribeSince(Query.ALL, since)) {
            List<StoredEvent> events = List.of();
            while (events.isEmpty()) events = subscription.next().events();
            assertThat(positions(events)).startsWith(expected.getFirst());
        }

        kestrel("read", "--until", "yesterday").endedWith(ExitCode.INVALID);
        kestrel("read", "--export", "--since", since.toString()).endedWith(ExitCode.INVALID);
        assertThat(http.send("POST", "/v1/count", "{\"since\":\"2024-05-17T09:30:00\"}")
                        .body())
                .contains("has no zone");
        assertThat(http.send("GET", "/v1/subscribe?since=1715938200", "").body())
                .contains("\"field\":\"since\"");
    }

    private String randomHistory() {
        var lines = new StringBuilder();
        Instant time = FIRST;
        for (int append = 0; append < 3000; append++) {
            int size = 1 + random.nextInt(random.nextInt(50) == 0 ? 300 : 4);
            for (int i = 0; i < size; i++) {
                time = time.plusMillis(random.nextInt(4) / 3);
                String begins = i > 0 ? "" : ",\"key\":\"order-%d\",\"appendSize\":%d".formatted(append, size);
                lines.append("{\"timestamp\":\"%s\",\"type\":\"SeatSold\",\"tags\":[\"show:1\"]%s}\n"
                        .formatted(time, begins));
            }
            times.addAll(Collections.nCopies(size, time));
        }
        return lines.toString();
    }

    private Instant time() {
        if (random.nextInt(20) == 0) return random.nextBoolean() ? FIRST.minusMillis(5) : times.getLast();
        return times.get(random.nextInt(times.size())).plusNanos(500_000L * random.nextInt(-4, 3));
    }

    private List<Long> positions(Instant since, Instant until) {
        return IntStream.range(0, times.size())
                .filter(i -> !times.get(i).isBefore(since) && times.get(i).isBefore(until))
                .mapToObj(i -> i + 1L)
                .toList();
    }

    private static List<Long> positions(Iterable<StoredEvent> events) {
        return StreamSupport.stream(events.spliterator(), false)
                .map(stored -> stored.position().value())
                .toList();
    }

    private static List<Long> positions(JsonNode answer) {
        return answer.findValues("position").stream().map(JsonNode::asLong).toList();
    }

    /** A fresh read is refused while the leader changes, which a busy machine may cause at any moment. */
    private static JsonNode post(NodeHttp http, String path, String body) {
        NodeHttp.Answer answer = Awaitility.await()
                .atMost(PATIENCE)
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .until(() -> http.post(path, body), each -> !isRefusedForNow(each));
        assertThat(answer.code()).as(answer.body()).isEqualTo(200);
        return answer.json();
    }

    /** A node that trips over a bug, or takes its data for damaged, answers 503 too. */
    private static boolean isRefusedForNow(NodeHttp.Answer answer) {
        return answer.code() == 503
                && !answer.body().contains("its log says why")
                && !answer.body().contains("damaged");
    }

    private String firstServerSentEvent(String parameters) throws IOException {
        URI uri = URI.create(
                "http://%s/v1/subscribe?%s".formatted(cluster.leader().spec().http(), parameters));
        try (var lines = new BufferedReader(new InputStreamReader(uri.toURL().openStream(), StandardCharsets.UTF_8))) {
            return lines.lines()
                    .filter(line -> line.startsWith("data:"))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
