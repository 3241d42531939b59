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
import java.util.List;

/** One attempt on one node over HTTP. It waits well past the deadline, so that it is the node that must keep it. */
record HttpDoor(String node, String address, Keyring keys) implements Door {
    private static final Duration OVERTIME = Duration.ofSeconds(6);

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
            JsonNode answer = requireSuccess(
                    send(request("lookup", "&key=" + URLEncoder.encode(key, StandardCharsets.UTF_8) + reach, timeout)));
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
        HttpRequest request = request(
                        "subscribe", "&query=" + URLEncoder.encode(json, StandardCharsets.UTF_8), Calls.TIMEOUT)
                .header("Last-Event-ID", after.toString())
                .build();
        return EventSource.feed(keys.http().sendAsync(request, HttpResponse.BodyHandlers.ofInputStream()));
    }

    private JsonNode post(String route, Object body, Duration timeout) throws IOException {
        return send(request(route, "", timeout)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(HttpBodies.JSON.writeValueAsBytes(body))));
    }

    private HttpRequest.Builder request(String route, String parameters, Duration timeout) {
        return keys.request("%s/v1/%s?timeoutMillis=%d%s".formatted(address, route, timeout.toMillis(), parameters))
                .timeout(timeout.plus(OVERTIME));
    }

    private JsonNode send(HttpRequest.Builder request) throws IOException {
        try {
            return HttpBodies.JSON.readTree(keys.http()
                    .send(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                    .body());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted", e);
        }
    }

    private static JsonNode requireSuccess(JsonNode answer) {
        if (!answer.has("error")) return answer;
        if (HttpBodies.toAppendResult(answer) instanceof AppendResult.Invalid invalid)
            throw new InvalidRequestException(invalid);
        throw new UnavailableException(answer.path("message").asText(), Duration.ZERO);
    }
}
