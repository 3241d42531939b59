package io.kestrel.cli.process;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.kestrel.lab.tools.Programs;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** What the Helm chart renders, for the release {@code tickets} in the namespace {@code shop}. */
record Chart(String yaml, List<JsonNode> resources) {
    static final String PATH = "deploy/helm/kestrel";
    static final String SECURE = "image=kestrel:1,tls.secretName=tickets-tls,tokens.secretName=tickets-tokens";

    /** @param values as {@code --set} takes them */
    static Chart with(String values, String... options) throws IOException {
        Stream<String> command = Stream.of("helm", "template", "tickets", PATH, "--namespace=shop", "--set", values);
        String yaml = Programs.run(
                Guide.ROOT, Stream.concat(command, Stream.of(options)).toArray(String[]::new));
        return new Chart(
                yaml,
                new YAMLMapper()
                        .readerFor(JsonNode.class)
                        .<JsonNode>readValues(yaml)
                        .readAll());
    }

    static void skipUnlessThereAreTools() {
        try {
            Programs.run(Guide.ROOT, "sh", "-c", "command -v helm && command -v kubernetes-validate");
        } catch (Programs.Failure _) {
            Skips.HERE.because(
                    "The Helm chart was not tested, which needs 'helm' on the PATH, and 'pip install kubernetes-validate'.");
        }
    }

    JsonNode spec(String kind, String name) {
        return resources.stream()
                .filter(each -> each.path("kind").asText().equals(kind)
                        && each.at("/metadata/name").asText().equals(name))
                .findFirst()
                .orElseThrow(() -> new AssertionError("the chart has no " + kind + " " + name))
                .path("spec");
    }
}
