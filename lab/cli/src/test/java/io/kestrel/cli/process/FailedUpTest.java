package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.Folders;
import io.kestrel.consensus.seal.SealDirectory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class FailedUpTest extends RealProcessTest {
    /** Only they could show that the folders have gone back. */
    @Test
    void itLeavesTheSeals() {
        inDir("up", "--detach", "--base-port", "0").succeeded();
        inDir("down").succeeded();
        Folders.copy(dir.resolve("n1"), dir.resolve("n3"));

        inDir("up", "--detach").endedWith(ExitCode.FAILED);

        for (String node : List.of("n1", "n2", "n3")) {
            assertThat(SealDirectory.usual().sealsOf(dir.resolve(node)))
                    .as(node)
                    .hasSize(1);
            SealDirectory.usual().removeSealsOf(dir.resolve(node));
        }
    }

    private CommandRun inDir(String... arguments) {
        return CommandRun.of(Stream.concat(Stream.of(arguments), Stream.of("--dir", dir.toString()))
                .toArray(String[]::new));
    }
}
