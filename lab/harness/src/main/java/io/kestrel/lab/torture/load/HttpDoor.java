package io.kestrel.lab.torture.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.lab.check.Answer;
import io.kestrel.lab.check.Call;
import io.kestrel.lab.http.HttpBodies;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One attempt on one node over HTTP. It waits well past the deadline, so that it is the node that must keep it. */
final class HttpDoor implements Door, RuleDoor {
    private static final String HISTORY = "Kestrel-History";
    private static final Duration OVERTIME = Duration.ofSeconds(6);

    private final String node;
    private final String address;
    private final Keyring keys;
    private final NodeHistory history;
    private final Deque<HttpLine> idle = new ConcurrentLinkedDeque<>();
    /** A handshake costs this process milliseconds, and hundreds at once would hold up every other errand. */
    private final Semaphore handshaking = new Semaphore(1, true);

    private interface Source {
        HttpLine line(Duration patience) throws IOException;
    }

    HttpDoor(String node, String address, Keyring keys, NodeHistory history) {
        this.history = history;
        this.node = node;
        this.address = address;
        this.keys = keys;
    }

    @Override
    public String node() {
        return node;
    }

    @Override
    public Call.Route route() {
        return Call.Route.HTTP;
    }

    @Override
    public List<AppendResult> append(Group group, Duration timeout) {
        return append(awaitTurn(), group, timeout);
    }

    @Override
    public BiFunction<Group, Duration, List<AppendResult>> prepareToAppend() {
        Source source = awaitTurn();
        return (group, timeout) -> append(source, group, timeout);
    }

    private List<AppendResult> append(Source source, Group group, Duration timeout) {
        return history.append(named -> append(source, named, group, timeout));
    }

    private List<AppendResult> append(Source source, @Nullable UUID named, Group group, Duration timeout) {
        boolean alone = group.members().size() == 1 && group.shared().clauses().isEmpty();
        try {
            JsonNode answer = alone
                    ? post(
                            source,
                            named,
                            "append",
                            HttpBodies.append(group.members().getFirst()),
                            timeout)
                    : post(source, named, "group", HttpBodies.group(group), timeout);
            if (!answer.has("results")) return group.answerAll(HttpBodies.toAppendResult(answer));
            return answer.get("results")
                    .valueStream()
                    .map(HttpBodies::toAppendResult)
                    .toList();
        } catch (IOException e) {
            return group.answerAll(toResult(e));
        }
    }

    @Override
    public AppendResult abandon(String key, Duration timeout) {
        try {
            return HttpBodies.toAppendResult(post(awaitTurn(), null, "abandon", Map.of("key", key), timeout));
        } catch (IOException e) {
            return toResult(e);
        }
    }

    KeylessDoor keyless() {
        return keyless(Call.Route.HTTP, "/v1/append", (answer, _) -> Facts.answer(HttpBodies.toAppendResult(answer)));
    }

    KeylessDoor asDcbSuite() {
        return keyless(Call.Route.DCB, "/dcb/append", HttpDoor::toDcbAnswer);
    }

    private KeylessDoor keyless(Call.Route route, String path, BiFunction<JsonNode, Integer, Answer> toAnswer) {
        Source source = awaitTurn();
        return new KeylessDoor(node, route, events -> {
            try {
                byte[] body = HttpBodies.JSON.writeValueAsBytes(HttpBodies.events(events));
                return toAnswer.apply(send(source, "POST", path, body, KeylessDoor.TIMEOUT), events.size());
            } catch (IOException e) {
                return Facts.answer(toResult(e));
            }
        });
    }

    @Override
    public Position change(RuleChange change, Duration timeout) {
        String target = target("rules/" + change.name(), "", timeout);
        String key = "Idempotency-Key: " + change.key() + "\r\n";
        try {
            Rule rule = change.rule();
            byte[] body = rule == null ? new byte[0] : HttpBodies.JSON.writeValueAsBytes(HttpBodies.rule(rule));
            return HttpBodies.position(
                    requireSuccess(send(awaitTurn(), rule == null ? "DELETE" : "PUT", target, key, body, timeout)),
                    "position");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public List<Rule> rules(Duration timeout) {
        try {
            return requireSuccess(send(awaitTurn(), "GET", target("rules", "", timeout), new byte[0], timeout))
                    .get("rules")
                    .valueStream()
                    .map(HttpBodies::toRule)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For an append with no condition, so the checker finds a failed one false. */
    private static Answer toDcbAnswer(JsonNode answer, int events) {
        if (answer.has("error")) return Facts.answer(HttpBodies.toAppendResult(answer));
        if (answer.required("appendConditionFailed").asBoolean()) return new Answer.BrokenGuard(0, 0, null);
        long last = HttpBodies.position(answer, "position").value();
        return new Answer.Committed(last - events + 1, last, false);
    }

    private static AppendResult toResult(IOException failure) {
        boolean neverSent = failure instanceof ConnectException;
        return neverSent
                ? new AppendResult.Refused(failure.toString(), Duration.ZERO)
                : new AppendResult.Unknown(failure.toString());
    }

    @Override
    public ReadResult read(Read read, Duration timeout) {
        return history.ask(named -> read(named, read, timeout));
    }

    private ReadResult read(@Nullable UUID named, Read read, Duration timeout) {
        try {
            return HttpBodies.toReadResult(
                    requireSuccess(post(awaitTurn(), named, "read", HttpBodies.read(read), timeout)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public KeyLookup lookUp(String key, Consistency consistency, Duration timeout) {
        return history.ask(named -> lookUp(named, key, consistency, timeout));
    }

    private KeyLookup lookUp(@Nullable UUID named, String key, Consistency consistency, Duration timeout) {
        String reach = consistency instanceof Consistency.AtLeast(Position position) ? "&atLeast=" + position : "";
        try {
            String parameters = "&key=" + URLEncoder.encode(key, StandardCharsets.UTF_8) + reach;
            JsonNode answer = requireSuccess(send(
                    awaitTurn(), "GET", target("lookup", parameters, timeout), header(named), new byte[0], timeout));
            return new KeyLookup(
                    HttpBodies.position(answer, "head"),
                    answer.get("committed").asBoolean() ? HttpBodies.toCommitted(answer) : null,
                    answer.has("declined") ? HttpBodies.toDeclined(answer.get("declined")) : null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Feed subscribe(Query query, Position after) {
        String json = HttpBodies.JSON.valueToTree(HttpBodies.query(query)).toString();
        String target = target("subscribe", "&query=" + URLEncoder.encode(json, StandardCharsets.UTF_8), Calls.TIMEOUT);
        HttpRequest.Builder request = keys.request(address + target)
                .timeout(Calls.TIMEOUT.plus(OVERTIME))
                .header("Last-Event-ID", after.toString());
        var _ = history.refresh();
        if (history.name() instanceof UUID named) request.header(HISTORY, named.toString());
        return EventSource.feed(
                keys.http().sendAsync(request.build(), HttpResponse.BodyHandlers.ofInputStream()), history);
    }

    void closeIdleConnections() {
        while (idle.poll() instanceof HttpLine line) line.close();
    }

    private JsonNode post(Source source, @Nullable UUID named, String route, Object body, Duration timeout)
            throws IOException {
        return send(
                source,
                "POST",
                target(route, "", timeout),
                header(named),
                HttpBodies.JSON.writeValueAsBytes(body),
                timeout);
    }

    private static String header(@Nullable UUID named) {
        return named == null ? "" : HISTORY + ": " + named + "\r\n";
    }

    private static String target(String route, String parameters, Duration timeout) {
        return "/v1/" + route + "?timeoutMillis=" + timeout.toMillis() + parameters;
    }

    private JsonNode send(Source source, String method, String target, byte[] body, Duration timeout)
            throws IOException {
        return send(source, method, target, "", body, timeout);
    }

    private JsonNode send(Source source, String method, String target, String headers, byte[] body, Duration timeout)
            throws IOException {
        Duration patience = timeout.plus(OVERTIME);
        HttpLine line = source.line(patience);
        try {
            JsonNode answer = HttpBodies.JSON.readTree(line.ask(method, target, headers, body, patience));
            if (line.isLastAnswer()) line.close();
            else idle.push(line);
            return answer;
        } catch (IOException e) {
            line.close();
            // The node has probably gone, and taken the others with it.
            closeIdleConnections();
            throw e;
        }
    }

    /** Waits only for this process's own earlier handshakes. Whatever involves the node is left to the source, and timed. */
    private Source awaitTurn() {
        boolean hasTurn = keys.isSecure() && idle.isEmpty() && takeTurn();
        return patience -> {
            try {
                return idle.poll() instanceof HttpLine used ? used : HttpLine.open(address, keys, patience);
            } finally {
                if (hasTurn) handshaking.release();
            }
        };
    }

    private boolean takeTurn() {
        try {
            return handshaking.tryAcquire(OVERTIME.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private static JsonNode requireSuccess(JsonNode answer) {
        if (!answer.has("error")) return answer;
        if (HttpBodies.toAppendResult(answer) instanceof AppendResult.Invalid invalid)
            throw new InvalidRequestException(invalid);
        throw new UnavailableException(answer.path("message").asText(), Duration.ZERO);
    }
}
