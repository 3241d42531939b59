package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class EmojiPathTest extends RealProcessTest {
    /** By the shell, since this process's locale may have no such character. */
    private static final String FOLDER = "$(printf 'tickets-\\360\\237\\216\\253')";

    @Test
    void aFolderThatTheIndexCannotNameIsRefusedButALinkToItWorks() throws IOException {
        Files.writeString(dir.resolve("source"), "{\"type\":\"SeatSold\",\"timestamp\":\"2024-05-17T09:30:00Z\"}\n");
        Terminal terminal = closedAfterwards(new Terminal(dir));
        terminal.export("LC_ALL", "C.UTF-8");
        terminal.run("mkdir " + FOLDER);
        closedAfterwards(() -> terminal.run("rm -rf link " + FOLDER));

        for (String command : List.of(
                "import source",
                "node --id n1 --cluster c --grpc 10.0.0.1:50051 --http 10.0.0.1:50052 --peer 10.0.0.1:50053"))
            assertThat(terminal.start("kestrel " + command + " --data " + FOLDER)
                            .awaitEnd()
                            .endedWith(ExitCode.FAILED)
                            .err())
                    .contains("emoji");

        terminal.run("ln -s " + FOLDER + " link");
        terminal.run("kestrel import source --data link");
        terminal.run("kestrel import --check --data link");
    }
}
