package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.tools.ClientBuilds;
import io.kestrel.model.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;

final class TypeScriptClientTest extends ClientScenarios {
    private static final Path FOLDER = ClientBuilds.typeScriptFolder();

    @BeforeAll
    static void build() {
        Toolchain.prepare("typescript", ClientBuilds::installTypeScript);
        ClientBuilds.buildTypeScript();
    }

    @Override
    Runner newRunner() {
        return new ProcessRunner(List.of("node", "build/test/runner.js"), FOLDER);
    }

    @Scenario
    void itsOwnTestsPass() {
        Toolchain.run(FOLDER, "npm", "test");
    }

    @Scenario
    void theExampleOfTheProjectsReadmeRuns() throws IOException {
        assertThat(new Guide("README.md").fenced("ts"))
                .singleElement()
                .isEqualTo(Files.readString(FOLDER.resolve("examples/six-a-fan.ts")));
        setRule(ReadmeTest.SIX_A_FAN);

        String connect = "KESTREL_CONNECT=" + String.join(",", cluster.addresses());
        assertThat(Toolchain.run(FOLDER, "env", connect, "node", "build/examples/six-a-fan.js"))
                .contains("seat:D7 breaks six-a-fan\n");
        assertThat(cluster.log(Query.tagged("fan:ed"))).hasSize(6);
    }

    @Scenario
    void theQuickstartInItsReadmeRuns() throws IOException {
        assertThat(Files.readString(FOLDER.resolve("README.md")))
                .contains(Files.readString(FOLDER.resolve("examples/quickstart.ts")));

        String connect = "KESTREL_CONNECT=" + String.join(",", cluster.addresses());
        assertThat(Toolchain.run(FOLDER, "env", connect, "node", "build/examples/quickstart.js"))
                .containsSubsequence("fan:ada committed\n", "fan:bo rejected\n");
        assertThat(cluster.log(Query.tagged("seat:T1")))
                .extracting(sale -> sale.event().data().asText())
                .containsExactly("{\"price\":80}");
    }
}
