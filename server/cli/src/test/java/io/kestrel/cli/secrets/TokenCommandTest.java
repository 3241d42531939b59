package io.kestrel.cli.secrets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.Main;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.credentials.TokensFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TokenCommandTest {
    private final Path tokens;

    TokenCommandTest(@TempDir Path dir) {
        tokens = dir.resolve("tokens");
    }

    @Test
    void revocationsAtTheSameTimeAllHold() throws Exception {
        List<String> names = IntStream.range(0, 16).mapToObj(i -> "leaked-" + i).toList();
        for (String name : names)
            assertThat(token(Writer.nullWriter(), "add", name, "admin")).isZero();

        var together = new CyclicBarrier(names.size());
        List<Callable<Integer>> revocations = new ArrayList<>();
        for (String name : names) {
            revocations.add(() -> {
                together.await();
                return token(Writer.nullWriter(), "revoke", name);
            });
        }
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            assertThat(threads.invokeAll(revocations)).map(Future::resultNow).containsOnly(0);
        }
        assertThat(new TokensFile(tokens).list()).isEmpty();
    }

    @Test
    @Tag("slow")
    void soDoThoseOfSeveralProcesses() throws Exception {
        List<String> names = List.of("a", "b", "c", "d");
        for (String name : names)
            assertThat(token(Writer.nullWriter(), "add", name, "admin")).isZero();
        // So long that the commands are sure to overlap.
        Files.writeString(tokens, "# a comment\n".repeat(500_000), StandardOpenOption.APPEND);

        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String classPath = System.getProperty("java.class.path");
        List<Process> commands = new ArrayList<>();
        for (String name : names) {
            commands.add(new ProcessBuilder(
                            java,
                            "-Xmx256m",
                            "-cp",
                            classPath,
                            Main.class.getName(),
                            "token",
                            "revoke",
                            name,
                            "--tokens",
                            tokens.toString())
                    .start());
        }
        for (Process command : commands) assertThat(command.waitFor()).isZero();
        assertThat(new TokensFile(tokens).list()).isEmpty();
    }

    @Test
    void aTokenWhoseSecretCannotBePrintedIsNotKept() throws IOException {
        Writer broken = Writer.nullWriter();
        broken.close();
        assertThat(token(broken, "add", "unseen", "admin")).isEqualTo(ExitCode.FAILED);
        assertThat(new TokensFile(tokens).list()).isEmpty();
    }

    @Test
    void aScopeIsListedAsItWasGiven() {
        assertThat(token(
                        Writer.nullWriter(),
                        "add",
                        "mailer",
                        "append",
                        "--append-types",
                        "",
                        "--read-types",
                        "SeatPaid, Mail*",
                        "--read-types",
                        "A",
                        "--rate",
                        "500"))
                .isZero();

        var listed = new StringWriter();
        token(listed, "list");
        assertThat(listed.toString().strip())
                .isEqualTo("mailer append append-types= read-types=A,Mail*,SeatPaid rate=500");
        assertThat(token(Writer.nullWriter(), "revoke", "mailer")).isZero();
    }

    @Test
    void aScopeThatWouldNotHoldIsRefused() {
        for (String words : List.of(
                "admin --read-types A",
                "read --append-types A",
                "metrics --read-types A",
                "append --rate 0",
                "append --read-types *Paid",
                "append --read-types A,,B"))
            assertThat(token(Writer.nullWriter(), ("add a " + words).split(" ")))
                    .as(words)
                    .isEqualTo(ExitCode.INVALID);
        assertThat(tokens).doesNotExist();
    }

    private int token(Writer out, String... arguments) {
        List<String> all = new ArrayList<>(List.of("token"));
        all.addAll(List.of(arguments));
        all.addAll(List.of("--tokens", tokens.toString()));
        return Main.run(new PrintWriter(out, true), new PrintWriter(Writer.nullWriter()), all.toArray(String[]::new));
    }
}
