package io.kestrel.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.Main;
import io.kestrel.cli.common.ExitCode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnknownHostTest {
    /** The unit in deploy/ never restarts a node that exits with 2. */
    @ParameterizedTest
    @ValueSource(strings = {"--grpc", "--http", "--peer"})
    void aNodeWhoseOwnNameDoesNotResolveAsksToBeStartedAgain(String option, @TempDir Path data) {
        var said = new StringWriter();
        var out = new PrintWriter(said, true);

        int exitCode = Main.run(
                out, out, "node", "--id", "n1", "--cluster", "c", "--data", data.toString(), option, "db1.invalid:1");

        assertThat(exitCode).as(said.toString()).isEqualTo(ExitCode.FAILED);
        assertThat(said.toString()).contains("db1.invalid");
        assertThat(data).isEmptyDirectory();
    }
}
