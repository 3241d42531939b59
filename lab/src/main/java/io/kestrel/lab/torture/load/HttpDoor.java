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
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One attempt on one node over HTTP. It waits well past the deadline, so that it is the node that must keep it. */
final class HttpDoor implements Door {
    private static final Duration OVERTIME = Duration.ofSeconds(6);

    private final String node;
    private final String address;
    private final Keyring keys;
    private final Deque<HttpLine> idle = new ConcurrentLinkedDeque<>();
    /** A handshake costs this process milliseconds, and hundreds at once would hold up every other errand. */
    private final Semaphore handshaking = new Semaphore(1, true);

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
        return append(null, group, timeout);
    }

    @Override
    public BiFunction<Group, Duration, List<AppendResult>> prepareToAppend() {
        if (!keys.isSecure()) return this::append;
        try {
            HttpLine line = borrow(OVERTIME);
            return (group, timeout) -> append(line, group, timeout);
        } catch (IOException neverSent) {
            return (group, _) -> group.answerAll(new AppendResult.Refused(neverSent.toString(), Duration.ZERO));
        }
    }

    private List<AppendResult> append(@Nullable HttpLine line, Group group, Duration timeout) {
        boolean alone = group.members().size() == 1 && group.shared().clauses().isEmpty();
        try {
            JsonNode answer = alone
                    ? post(line, "append", HttpBodies.append(group.members().getFirst()), timeout)
                    : post(line, "group", HttpBodies.group(group), timeout);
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
            return HttpBodies.toReadResult(requireSuccess(post(null, "read", HttpBodies.read(read), timeout)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public KeyLookup lookUp(String key, Consistency consistency, Duration timeout) {
        String reach = consistency instanceof Consistency.AtLeast(Position position) ? "&atLeast=" + position : "";
        try {
            String parameters = "&key=" + URLEncoder.encode(key, StandardCharsets.UTF_8) + reach;
            JsonNode answer =
                    requireSuccess(send(null, "GET", target("lookup", parameters, timeout), new byte[0], timeout));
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

    void closeIdleConnections() {
        while (idle.poll() instanceof HttpLine line) line.close();
    }

    private JsonNode post(@Nullable HttpLine line, String route, Object body, Duration timeout) throws IOException {
        return send(line, "POST", target(route, "", timeout), HttpBodies.JSON.writeValueAsBytes(body), timeout);
    }

    private static String target(String route, String parameters, Duration timeout) {
        return "/v1/" + route + "?timeoutMillis=" + timeout.toMillis() + parameters;
    }

    private JsonNode send(@Nullable HttpLine ready, String method, String target, byte[] body, Duration timeout)
            throws IOException {
        Duration patience = timeout.plus(OVERTIME);
        HttpLine line = ready != null ? ready : borrow(patience);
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

    private HttpLine borrow(Duration patience) throws IOException {
        if (idle.poll() instanceof HttpLine used) return used;
        if (!keys.isSecure()) return HttpLine.open(address, keys, patience);
        try {
            if (!handshaking.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS))
                throw new ConnectException("earlier handshakes have not ended");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted", e);
        }
        try {
            return idle.poll() instanceof HttpLine used ? used : HttpLine.open(address, keys, patience);
        } finally {
            handshaking.release();
        }
    }

    private static JsonNode requireSuccess(JsonNode answer) {
        if (!answer.has("error")) return answer;
        if (HttpBodies.toAppendResult(answer) instanceof AppendResult.Invalid invalid)
            throw new InvalidRequestException(invalid);
        throw new UnavailableException(answer.path("message").asText(), Duration.ZERO);
    }
}
