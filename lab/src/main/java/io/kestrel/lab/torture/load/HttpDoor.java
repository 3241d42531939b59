package io.kestrel.lab.torture.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.lab.check.Call;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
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
import java.util.concurrent.ConcurrentLinkedDeque;

/** One attempt on one node over HTTP. It waits well past the deadline, so that it is the node that must keep it. */
final class HttpDoor implements Door {
    private static final Duration OVERTIME = Duration.ofSeconds(6);
    private static final int PRACTICE_HANDSHAKES = 300;

    private final String node;
    private final String address;
    private final Keyring keys;
    private final Deque<HttpLine> idle = new ConcurrentLinkedDeque<>();

    HttpDoor(String node, String address, Keyring keys) {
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
        boolean alone = group.members().size() == 1 && group.shared().clauses().isEmpty();
        try {
            JsonNode answer = alone
                    ? post("append", HttpBodies.append(group.members().getFirst()), timeout)
                    : post("group", HttpBodies.group(group), timeout);
            if (!answer.has("results")) return group.answerAll(HttpBodies.toAppendResult(answer));
            return answer.get("results")
                    .valueStream()
                    .map(HttpBodies::toAppendResult)
                    .toList();
        } catch (ConnectException neverSent) {
            return group.answerAll(new AppendResult.Refused(neverSent.toString(), Duration.ZERO));
        } catch (IOException e) {
            return group.answerAll(new AppendResult.Unknown(e.toString()));
        }
    }

    @Override
    public ReadResult read(Read read, Duration timeout) {
        try {
            return HttpBodies.toReadResult(requireSuccess(post("read", HttpBodies.read(read), timeout)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public KeyLookup lookUp(String key, Consistency consistency, Duration timeout) {
        String reach = consistency instanceof Consistency.AtLeast(Position position) ? "&atLeast=" + position : "";
        try {
            String parameters = "&key=" + URLEncoder.encode(key, StandardCharsets.UTF_8) + reach;
            JsonNode answer = requireSuccess(send("GET", target("lookup", parameters, timeout), new byte[0], timeout));
            return new KeyLookup(
                    HttpBodies.position(answer, "head"),
                    answer.get("committed").asBoolean() ? HttpBodies.toCommitted(answer) : null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Feed subscribe(Query query, Position after) {
        String json = HttpBodies.JSON.valueToTree(HttpBodies.query(query)).toString();
        String target = target("subscribe", "&query=" + URLEncoder.encode(json, StandardCharsets.UTF_8), Calls.TIMEOUT);
        HttpRequest request = keys.request(address + target)
                .timeout(Calls.TIMEOUT.plus(OVERTIME))
                .header("Last-Event-ID", after.toString())
                .build();
        return EventSource.feed(keys.http().sendAsync(request, HttpResponse.BodyHandlers.ofInputStream()));
    }

    /** A first handshake takes this process a tenth of a second, for which it holds up every errand on its carrier thread. */
    void practiseHandshakes() {
        for (int i = 0; keys.isSecure() && i < PRACTICE_HANDSHAKES; i++) {
            try (HttpLine line = HttpLine.open(address, keys, OVERTIME)) {
                line.ask("GET", "/v1/status", new byte[0], OVERTIME);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    void closeIdleConnections() {
        while (idle.poll() instanceof HttpLine line) line.close();
    }

    private JsonNode post(String route, Object body, Duration timeout) throws IOException {
        return send("POST", target(route, "", timeout), HttpBodies.JSON.writeValueAsBytes(body), timeout);
    }

    private static String target(String route, String parameters, Duration timeout) {
        return "/v1/" + route + "?timeoutMillis=" + timeout.toMillis() + parameters;
    }

    private JsonNode send(String method, String target, byte[] body, Duration timeout) throws IOException {
        Duration patience = timeout.plus(OVERTIME);
        HttpLine line = idle.poll() instanceof HttpLine used ? used : HttpLine.open(address, keys, patience);
        try {
            JsonNode answer = HttpBodies.JSON.readTree(line.ask(method, target, body, patience));
            idle.push(line);
            return answer;
        } catch (IOException e) {
            line.close();
            // The node has probably gone, and taken the others with it.
            closeIdleConnections();
            throw e;
        }
    }

    private static JsonNode requireSuccess(JsonNode answer) {
        if (!answer.has("error")) return answer;
        if (HttpBodies.toAppendResult(answer) instanceof AppendResult.Invalid invalid)
            throw new InvalidRequestException(invalid);
        throw new UnavailableException(answer.path("message").asText(), Duration.ZERO);
    }
}
