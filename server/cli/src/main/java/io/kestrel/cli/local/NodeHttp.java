package io.kestrel.cli.local;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Plain calls to one node's HTTP port, with no retries and no redirection. */
public final class NodeHttp {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final HttpClient PLAIN = newClient().build();
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

    private final String base;
    private final HttpClient client;
    private final @Nullable String token;
    private volatile boolean wasListening;

    public record Answer(int code, String body) {
        public JsonNode json() {
            try {
                return JSON.readTree(body);
            } catch (IOException e) {
                throw new UncheckedIOException("HTTP " + code + " came with no JSON: " + body, e);
            }
        }
    }

    public NodeHttp(String address) {
        this(address, null);
    }

    /** With secrets, it uses TLS and their admin's token. */
    public NodeHttp(String address, @Nullable Secrets secrets) {
        base = (secrets == null ? "http://" : "https://") + address;
        client = secrets == null
                ? PLAIN
                : newClient().sslContext(secrets.trust()).build();
        token = secrets == null ? null : secrets.secret(Grant.ADMIN);
    }

    public Answer post(String path, String json) throws IOException {
        return send("POST", path, json);
    }

    /** @param headers names and values, in turn */
    public Answer send(String method, String path, String json, String... headers) throws IOException {
        HttpRequest.Builder request = request(path);
        if (headers.length > 0) request.headers(headers);
        return send(request.timeout(CALL_TIMEOUT)
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(json)));
    }

    /** Empty if the node is down, frozen or not listening yet. */
    public Optional<NodeStatus> status() {
        try {
            if (!wasListening) requireListener();
            wasListening = true;
            Answer answer = send(request("/v1/status").timeout(STATUS_TIMEOUT));
            return answer.code() == 200 ? Optional.of(toStatus(answer.json())) : Optional.empty();
        } catch (ConnectException refused) {
            wasListening = false;
            return Optional.empty();
        } catch (IOException | UncheckedIOException unreachable) {
            return Optional.empty();
        }
    }

    /**
     * The default ports lie among those that Linux gives to outgoing connections. While nobody listens, an attempt can be given
     * the port that it connects to, and so connect to itself. With the JDK's HTTP client, that keeps the node out for a minute.
     */
    private void requireListener() throws IOException {
        URI node = URI.create(base);
        try (var probe = new Socket(Proxy.NO_PROXY)) {
            probe.setReuseAddress(true);
            probe.connect(new InetSocketAddress(node.getHost(), node.getPort()), (int) STATUS_TIMEOUT.toMillis());
            if (probe.getLocalSocketAddress().equals(probe.getRemoteSocketAddress())) {
                probe.setSoLinger(true, 0);
                throw new ConnectException("nobody listens at " + base);
            }
        }
    }

    /**
     * One of the node's Prometheus samples, by its name and labels. Empty if the node does not tell. The first scrape loads the
     * library, so it gets the time of any other call, and not that of a probe.
     */
    public OptionalDouble metric(String sample) {
        try {
            return send(request("/metrics").timeout(CALL_TIMEOUT))
                    .body()
                    .lines()
                    .filter(line -> line.startsWith(sample + " "))
                    .mapToDouble(line -> Double.parseDouble(line.substring(sample.length())))
                    .findFirst();
        } catch (IOException unreachable) {
            return OptionalDouble.empty();
        }
    }

    private HttpRequest.Builder request(String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(base + path));
        return token == null ? request : request.header("Authorization", "Bearer " + token);
    }

    private static HttpClient.Builder newClient() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
    }

    private Answer send(HttpRequest.Builder request) throws IOException {
        try {
            HttpResponse<String> response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
            return new Answer(response.statusCode(), response.body());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted", e);
        }
    }

    private static NodeStatus toStatus(JsonNode json) {
        String history = json.path("history").textValue();
        List<Member> members = json.path("members")
                .valueStream()
                .map(member -> new Member(
                        member.path("id").asText(),
                        member.path("peer").asText(),
                        member.path("grpc").asText(),
                        member.path("http").asText(),
                        member.path("voter").asBoolean(),
                        member.path("zone").asText()))
                .toList();
        return new NodeStatus(
                json.path("node").asText(),
                NodeStatus.Role.valueOf(json.path("role").asText().toUpperCase(Locale.ROOT)),
                json.path("ready").asBoolean(),
                json.path("leader").textValue(),
                Position.of(json.path("head").asLong()),
                json.path("term").asLong(),
                history == null ? null : UUID.fromString(history),
                json.path("waitingFor").textValue(),
                members,
                json.has("details")
                        ? JSON.convertValue(json.get("details"), new TypeReference<Map<String, Object>>() {})
                        : Map.of(),
                json.path("ancestors").valueStream().map(NodeHttp::toAncestor).toList());
    }

    private static Ancestor toAncestor(JsonNode json) {
        JsonNode fork = json.path("fork");
        return new Ancestor(
                UUID.fromString(json.path("history").asText()),
                Ancestor.Cause.valueOf(json.path("cause").asText().toUpperCase(Locale.ROOT)),
                new Ancestor.ForkPoint(
                        fork.path("entry").asLong(),
                        Position.of(fork.path("position").asLong()),
                        fork.path("hash").asText()),
                Position.of(json.path("sharedThrough").asLong()),
                Ancestor.Followers.valueOf(json.path("followers").asText().toUpperCase(Locale.ROOT)),
                json.path("sameCluster").asBoolean());
    }
}
