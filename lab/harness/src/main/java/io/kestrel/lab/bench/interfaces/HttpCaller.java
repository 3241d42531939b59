package io.kestrel.lab.bench.interfaces;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.common.ClusterException;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.http.HttpBodies;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Keys;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TagBalance;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The HTTP routes of one node, through the JDK's client. It sends a request again after Refused and Unknown. */
final class HttpCaller implements Caller {
    private static final String DATA = "data: ";

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String address;

    HttpCaller(String address) {
        this.address = address;
    }

    @Override
    public long append(List<Event> events) {
        return append(Append.of(events));
    }

    @Override
    public AppendResult.Committed commit(Append append) {
        return committed(send(append, deadline()));
    }

    @Override
    public BigInteger sum(String tag) {
        return read(Read.of(Selection.sum(Query.tagged(tag))), deadline())
                .first()
                .sum();
    }

    @Override
    public long decide(Deciding.Count call) {
        List<Selection> facts = new ArrayList<>(List.of(Selection.latest(Query.tagged(call.counter()))));
        if (call.history() != null)
            facts.add(Selection.events(Query.tagged(call.history().tag())));
        long deadline = deadline();
        while (true) {
            ReadResult found = read(new Read(facts, Consistency.FRESH), deadline);
            Event event = call.following(
                    found.first().events().stream().map(StoredEvent::event).findFirst(),
                    call.history() == null
                            ? List.of()
                            : Digest.withoutPositions(found.matches().getLast().events()));
            Clause[] unchanged = facts.stream()
                    .map(fact -> Clause.noneAfter(fact.query(), found.head()))
                    .toArray(Clause[]::new);
            AppendResult answer = send(Append.of(event).onlyIf(unchanged), deadline);
            if (!(answer instanceof AppendResult.Conflict)) return position(answer);
        }
    }

    @Override
    public List<StoredEvent> read(String tag) {
        return read(Selection.events(Query.tagged(tag)));
    }

    @Override
    public List<StoredEvent> read(Selection selection) {
        return read(Read.of(selection), deadline()).first().events();
    }

    @Override
    public List<TagBalance> balances(BalanceQuery query) {
        JsonNode answer = post(
                "/v1/balances",
                Map.of("rule", query.rule(), "prefix", query.prefix(), "types", query.types()),
                deadline());
        if (answer.has("error")) throw new ClusterException(answer.toString());
        return answer.required("balances")
                .valueStream()
                .map(row -> new TagBalance(
                        row.required("tag").asText(),
                        row.required("balance").bigIntegerValue(),
                        new Newest(
                                Position.of(row.required("position").asLong()),
                                row.required("type").asText())))
                .toList();
    }

    @Override
    public void subscribe(String tag, long after, Duration limit, Predicate<StoredEvent> wantsMore) {
        long deadline = System.nanoTime() + limit.toNanos();
        try {
            String query = URLEncoder.encode(
                    HttpBodies.JSON.writeValueAsString(HttpBodies.query(Query.tagged(tag))), StandardCharsets.UTF_8);
            HttpResponse<Stream<String>> response = exchange(
                    request("/v1/subscribe?after=" + after + "&query=" + query, deadline)
                            .build(),
                    HttpResponse.BodyHandlers.ofLines());
            Stream<String> body = response.body();
            var ended = new CompletableFuture<Boolean>();
            // Closing the body wakes a reader that still waits.
            var _ = ended.completeOnTimeout(false, deadline - System.nanoTime(), TimeUnit.NANOSECONDS)
                    .thenRun(body::close);
            try {
                for (Iterator<String> lines = body.iterator(); lines.hasNext(); ) {
                    String line = lines.next();
                    if (response.statusCode() != 200) throw new ClusterException(line);
                    if (line.startsWith(DATA)
                            && !wantsMore.test(
                                    HttpBodies.toEvent(HttpBodies.JSON.readTree(line.substring(DATA.length())))))
                        return;
                }
            } finally {
                ended.complete(true);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        throw new ClusterException("The subscription ended early.");
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private AppendResult send(Append append, long deadline) {
        return HttpBodies.toAppendResult(post("/v1/append", HttpBodies.append(append.withKey(Keys.next())), deadline));
    }

    private ReadResult read(Read read, long deadline) {
        JsonNode answer = post("/v1/read", HttpBodies.read(read), deadline);
        if (answer.has("error")) throw new ClusterException(answer.toString());
        return HttpBodies.toReadResult(answer);
    }

    private JsonNode post(String path, Object json, long deadline) {
        try {
            var body = HttpRequest.BodyPublishers.ofByteArray(HttpBodies.JSON.writeValueAsBytes(json));
            while (true) {
                HttpResponse<byte[]> response =
                        exchange(request(path, deadline).POST(body).build(), HttpResponse.BodyHandlers.ofByteArray());
                JsonNode answer = HttpBodies.JSON.readTree(response.body());
                if (response.statusCode() != 503 && response.statusCode() != 504) return answer;
                Pacer.sleep(Duration.ofMillis(answer.path("retryAfterMillis").asLong()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private HttpRequest.Builder request(String path, long deadline) {
        long leftNanos = deadline - System.nanoTime();
        if (leftNanos <= 0) throw new ClusterException("The call ran out of time.");
        return HttpRequest.newBuilder(URI.create("http://" + address + path)).timeout(Duration.ofNanos(leftNanos));
    }

    private <T> HttpResponse<T> exchange(HttpRequest request, HttpResponse.BodyHandler<T> body) throws IOException {
        try {
            return http.send(request, body);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("The call was interrupted.", e);
        }
    }

    private static long deadline() {
        return System.nanoTime() + Call.TIMEOUT.toNanos();
    }

    private static long position(AppendResult answer) {
        return committed(answer).last().value();
    }

    private static AppendResult.Committed committed(AppendResult answer) {
        if (answer instanceof AppendResult.Committed committed) return committed;
        throw new ClusterException(answer.toString());
    }
}
