package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** A node that meets an unknown field lists those that it knows. Each object of each request must have just those in the schema. */
class OpenApiTest extends RealProcessTest {
    private final HttpClient http = closedAfterwards(
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
    private final SoftAssertions softly = new SoftAssertions();
    private final List<String> compared = new ArrayList<>();

    @Test
    void eachRequestHasTheFieldsThatTheNodeReads() throws IOException {
        start(1);
        JsonNode api = new YAMLMapper().readTree(send("GET /v1/openapi.yaml", ""));
        for (var path : api.get("paths").properties()) {
            for (var method : path.getValue().properties())
                compare(
                        api,
                        method.getKey().toUpperCase(Locale.ROOT) + " "
                                + path.getKey().replace("{name}", "any"),
                        method.getValue().at("/requestBody/content/application~1json/schema"),
                        inner -> inner);
        }

        softly.assertAll();
        assertThat(compared).contains("POST /v1/append {\"limits\":[{\"surprise\":1}]}");
    }

    private void compare(JsonNode api, String route, JsonNode schema, UnaryOperator<String> inItsPlace) {
        Set<String> described = new TreeSet<>();
        for (JsonNode part : partsOf(schema, api)) {
            if (part.has("items")) compare(api, route, part.get("items"), inner -> inItsPlace.apply("[" + inner + "]"));
            for (var field : part.path("properties").properties()) {
                if (field.getValue().path("readOnly").asBoolean()) continue;
                described.add(field.getKey());
                compare(
                        api,
                        route,
                        field.getValue(),
                        inner -> inItsPlace.apply("{\"" + field.getKey() + "\":" + inner + "}"));
            }
        }
        if (described.isEmpty()) return;
        String body = inItsPlace.apply("{\"surprise\":1}");
        compared.add(route + " " + body);
        softly.assertThat(send(route, body)
                        .replaceAll("(?s).*known field; use |\".*", "")
                        .split(", "))
                .as(compared.getLast())
                .containsExactlyInAnyOrderElementsOf(described);
    }

    private static List<JsonNode> partsOf(JsonNode schema, JsonNode api) {
        List<JsonNode> parts = new ArrayList<>(List.of(schema));
        if (schema.has("$ref"))
            parts.addAll(partsOf(api.at(schema.get("$ref").asText().substring(1)), api));
        for (String union : List.of("allOf", "oneOf", "anyOf"))
            schema.path(union).forEach(part -> parts.addAll(partsOf(part, api)));
        return parts;
    }

    private String send(String route, String body) {
        String[] words = route.split(" ", -1);
        var request = HttpRequest.newBuilder(
                        URI.create("http://" + cluster.nodes().getFirst().spec().http() + words[1]))
                .method(words[0], HttpRequest.BodyPublishers.ofString(body));
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join()
                .body();
    }
}
