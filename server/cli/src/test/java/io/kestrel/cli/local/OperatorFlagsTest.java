package io.kestrel.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorFlagsTest {
    private static final List<String> OURS = List.of("-Xms512m", "-Xmx512m", "-XX:+UseG1GC");

    @ParameterizedTest
    @CsvSource({
        "KESTREL_JAVA_OPTS, -Xmx300m, 300, 300",
        "KESTREL_JAVA_OPTS, -Xmx1G, 1024, 1024",
        "KESTREL_JAVA_OPTS, -Xms1g, 1024, 1024",
        "KESTREL_JAVA_OPTS, -Xms64m, 64, 512",
        "KESTREL_JAVA_OPTS, -Xms64m -Xmx128m, 64, 128",
        "KESTREL_JAVA_OPTS, -XX:MaxHeapSize=134217728, 128, 128",
        "KESTREL_JAVA_OPTS, -XX:MaxRAM=1g -XX:MaxRAMPercentage=25, 256, 256",
        "KESTREL_JAVA_OPTS, -XX:+UseParallelGC, 512, 512",
        "JAVA_TOOL_OPTIONS, -Xmx300m -XX:+UseSerialGC, 300, 300",
        "_JAVA_OPTIONS, -Xmx300m, 300, 300"
    })
    void theJvmStartsWithWhatTheOperatorAskedFor(String variable, String value, long leastMib, long largestMib)
            throws IOException {
        Map<String, String> environment = Map.of(variable, value);
        List<String> command = new ArrayList<>(List.of(NodeSpec.java()));
        command.addAll(OperatorFlags.in(environment).fit(OURS));
        if (variable.equals("KESTREL_JAVA_OPTS")) command.addAll(List.of(value.split(" ")));
        command.addAll(List.of("-XX:+PrintFlagsFinal", "-version"));
        var java = new ProcessBuilder(command).redirectErrorStream(true);
        java.environment().putAll(environment);

        try (var output = java.start().inputReader()) {
            assertThat(output.readAllAsString())
                    .containsPattern(" InitialHeapSize += " + (leastMib << 20) + " ")
                    .containsPattern(" MaxHeapSize += " + (largestMib << 20) + " ");
        }
    }

    @Test
    void otherFlagsChangeNothing() {
        assertThat(OperatorFlags.in(Map.of("KESTREL_JAVA_OPTS", "-Xlog:gc")).fit(OURS))
                .isEqualTo(OURS);
    }
}
