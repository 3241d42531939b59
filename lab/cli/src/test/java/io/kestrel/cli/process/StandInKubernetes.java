package io.kestrel.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** As much of an API server as Helm needs to render the chart beside a set of voters that runs. */
final class StandInKubernetes implements AutoCloseable {
    private final HttpServer server;
    private final Map<String, String> answers;

    /** @param annotations those of the voters' set, as JSON */
    StandInKubernetes(String annotations) throws IOException {
        answers = Map.of(
                "/version",
                "{'major':'1','minor':'33','gitVersion':'v1.33.0'}",
                "/api",
                "{'versions':['v1']}",
                "/apis",
                """
                        {'groups':[{'name':'apps','versions':[{'groupVersion':'apps/v1','version':'v1'}]},
                                   {'name':'policy','versions':[{'groupVersion':'policy/v1','version':'v1'}]}]}""",
                "/api/v1",
                kinds("v1", "Service", "ServiceAccount"),
                "/apis/apps/v1",
                kinds("apps/v1", "StatefulSet"),
                "/apis/policy/v1",
                kinds("policy/v1", "PodDisruptionBudget"),
                "/apis/apps/v1/namespaces/shop/statefulsets/tickets-voter",
                "{'apiVersion':'apps/v1','kind':'StatefulSet','metadata':{'annotations':" + annotations + "}}");
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::answer);
        server.start();
    }

    private static String kinds(String version, String... kinds) {
        return Stream.of(kinds)
                .map(kind ->
                        "{'name':'%ss','kind':'%s','namespaced':true}".formatted(kind.toLowerCase(Locale.ROOT), kind))
                .collect(Collectors.joining(",", "{'groupVersion':'" + version + "','resources':[", "]}"));
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            byte[] body = answers.getOrDefault(path, "{}").replace('\'', '"').getBytes(UTF_8);
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(answers.containsKey(path) ? 200 : 404, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    /** For {@code helm template}, which is not to read the user's own settings. */
    String[] upgradeOptions(Path scratch) throws IOException {
        return new String[] {
            "--is-upgrade",
            "--dry-run=server",
            "--disable-openapi-validation",
            "--kubeconfig=" + Files.createFile(scratch.resolve("kubeconfig")),
            "--kube-apiserver=http://127.0.0.1:" + server.getAddress().getPort()
        };
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
