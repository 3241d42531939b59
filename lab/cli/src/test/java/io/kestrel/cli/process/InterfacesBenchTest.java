package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.lab.tools.ClientBuilds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** At a tiny scale, on real processes. What it measures is not judged here, only that it does. */
@Tag("slow")
class InterfacesBenchTest {
    private static final List<String> OPERATIONS = List.of(
            "append",
            "decide",
            "read",
            "subscribe",
            "follow",
            "charge",
            "sum",
            "follow-up",
            "by-time",
            "balances",
            "pick");
    private static final List<String> NOT_IN_UMADB =
            List.of("charge", "sum", "follow-up", "by-time", "balances", "pick");
    private static final List<String> INTERFACES = List.of("Java", "Python", "TypeScript", "HTTP", "UmaDB");
    private static final List<String> COMMANDS = List.of("export", "import", "backup", "restore");

    @TempDir
    Path folder;

    @Test
    void everyCellIsMeasuredAndTheWorstGapIsNamed() throws IOException {
        Toolchain.prepare("python", ClientBuilds::installPython);
        Toolchain.prepare("typescript", ClientBuilds::installTypeScript);

        String options = "bench interfaces --json --scale 0.0001 --nodes 1 --warm-up 0 --seconds 1";
        Stream<String> folders = Stream.of("--dir", folder + "/data", "--reports", folder + "/reports");
        String[] words = Stream.concat(Stream.of(options.split(" ")), folders).toArray(String[]::new);
        JsonNode result =
                new ObjectMapper().readTree(CommandRun.of(words).succeeded().out());

        assertThat(result.get("audit").asText()).isEqualTo("ok");
        assertThat(result.get("unanswered").asInt()).as("%s", result).isZero();
        assertThat(folder.resolve("data")).isEmptyDirectory();
        JsonNode table = result.get("interfaces");
        for (String size : List.of("small", "large")) {
            for (String operation : OPERATIONS) {
                List<JsonNode> rows = INTERFACES.stream()
                        .filter(name -> !(name.equals("UmaDB") && NOT_IN_UMADB.contains(operation)))
                        .map(name -> table.required(operation + " " + size + " " + name))
                        .toList();
                assertThat(rows)
                        .as("%s", result)
                        .allSatisfy(row -> assertThat(List.of("perSecond", "p50Ms", "p99Ms"))
                                .allMatch(figure -> row.get(figure).asDouble() > 0));
                assertThat(rows.stream()
                                .mapToDouble(row -> row.get("timesSlower").asDouble())
                                .min())
                        .hasValue(1);
            }
            for (String command : COMMANDS) {
                JsonNode row = table.required(command + " " + size);
                assertThat(row.get("perSecond").asDouble()).isPositive();
                assertThat(row.get("p99Ms").isNull()).isTrue();
                assertThat(result.get("notes").toString()).contains(command + " " + size);
            }
        }
        assertThat(table.valueStream()
                        .mapToDouble(row -> row.get("timesSlower").asDouble())
                        .max())
                .hasValue(table.get(result.get("worstGap").asText())
                        .get("timesSlower")
                        .asDouble());
    }
}
