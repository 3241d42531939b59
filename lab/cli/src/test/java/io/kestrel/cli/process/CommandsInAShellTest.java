package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a command takes from its process: the standard output, the locale and the environment. */
@SuppressWarnings("NullAway.Init")
class CommandsInAShellTest extends RealProcessTest {
    private Terminal shell;

    @BeforeEach
    void openShell() throws IOException {
        shell = closedAfterwards(new Terminal(dir));
    }

    @Test
    void lostOutputFailsAReadButNeitherACommittedAppendNorAReaderThatHasHadEnough() {
        start(1);
        shell.export("KESTREL_CONNECT", cluster.grpcAddresses().getFirst());
        committed(client().append(Append.of(IntStream.range(0, 5000)
                .mapToObj(seat -> Event.of("SeatSold", "seat:" + seat))
                .toArray(Event[]::new))));

        assertThat(run("kestrel read --json >/dev/full")
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("incomplete");
        assertThat(run("kestrel append SeatSold >/dev/full").succeeded().err()).contains("Committed at 5001");
        assertThat(run("bash -o pipefail -c 'kestrel read --json | head -n 1'")
                        .succeeded()
                        .err())
                .doesNotContain("incomplete");
    }

    @Test
    void aTagThatTheLocaleCannotDecodeIsNeverSent() {
        start(1);
        shell.export("KESTREL_CONNECT", cluster.grpcAddresses().getFirst());
        shell.export("LC_ALL", "C.UTF-8");

        // A u with two dots, in Latin-1.
        CommandRun sale = run("kestrel append SeatSold --tag \"$(printf 'seat:S\\374d')\"");

        assertThat(sale.endedWith(ExitCode.INVALID).err()).contains("encoding");
        assertThat(logOfEveryNode()).isEmpty();
    }

    @Test
    void aThrowawayClusterLeavesTheRealArchiveAlone() throws IOException {
        Path archive = Files.createDirectory(dir.resolve("archive"));
        shell.export("KESTREL_ARCHIVE", archive.toString());

        run("%s %s -cp '%s' '%s' throwaway"
                        .formatted(
                                NodeSpec.java(),
                                String.join(" ", JvmFlags.light()),
                                NodeSpec.classPath(),
                                Throwaway.class.getName()))
                .succeeded();

        assertThat(archive).isEmptyDirectory();
    }

    /** Starts a cluster as {@code train}, {@code demo}, {@code bench} and {@code torture} do. */
    public static final class Throwaway {
        private Throwaway() {}

        public static void main(String[] arguments) {
            try (var cluster = LocalCluster.start(
                    ClusterOptions.in(Path.of(arguments[0])).nodes(1).light())) {
                Object archive = cluster.leader().awaitReady().details().get("archive");
                if (archive != null) throw new AssertionError("it has an archive: " + archive);
            }
            System.exit(0);
        }
    }

    private CommandRun run(String command) {
        return shell.start(command).awaitEnd();
    }
}
