package io.kestrel.cli.process;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Files and times as the usual tools write them give the same result as clean ones, or a message with the cause. */
class SavedFilesTest extends SecureProcessTest {
    private static final String EVENT = "{\"type\":\"SeatSold\",\"timestamp\":\"%s\"}\n";

    @Test
    void tokensAndBodiesMayBeSavedOnWindows() throws IOException {
        startSecure(1);
        Path tokens = secrets().tokens().path();
        Path more = dir.resolve("more");
        String secret = CommandRun.of("token", "add", "first", "append", "--tokens", more.toString())
                .succeeded()
                .out();
        Files.writeString(tokens, onWindows(Files.readString(more)) + onWindows(Files.readString(tokens)));
        await("the token of the first line", () -> statusOf("GET /v1/status", secret.strip()) == 200);

        Path tokenFile = Files.writeString(dir.resolve("first.token"), onWindows(secret));
        kestrel("append", "SeatSold", "--token-file", tokenFile.toString(), "--not-after", "2999-01-01 10:00:00+0200")
                .succeeded();
        committed(clientWith(() -> onWindows(secret)).append(sale("A1", "ada")));
        String late = onWindows("{\"events\":[{\"type\":\"SeatSold\"}],\n\"notAfter\":\"2024-05-18 11:30:00+02\"}\n");
        var answer = https("POST /v1/append", secret.strip(), late, HttpResponse.BodyHandlers.ofString());
        assertThat(answer.statusCode()).isEqualTo(412);
        assertThat(answer.body()).contains("2024-05-18T09:30:00");

        CommandRun.of("token", "revoke", "first", "--tokens", tokens.toString()).succeeded();
        await("its revocation", () -> statusOf("GET /v1/status", secret.strip()) == 401);
    }

    @Test
    void anImportStoresTheSameWhateverSpelledItsTimes() throws IOException {
        assertThat(imported(onWindows(EVENT.formatted("2024-05-18 11:30:00,25+02"))))
                .isEqualTo(imported(EVENT.formatted("2024-05-18T09:30:00.250Z")));
    }

    @Test
    void aFileInAnotherEncodingIsRefusedByThatNameAndLeftAsItIs() throws IOException {
        Path file = dir.resolve("saved");
        String name = file.toString();
        for (Charset encoding : List.of(UTF_16, UTF_16LE, UTF_16BE, Charset.forName("x-UTF-16LE-BOM"))) {
            byte[] bytes = EVENT.formatted("2024-05-18T09:30:00Z").getBytes(encoding);
            Files.write(file, bytes);
            for (CommandRun run : List.of(
                    CommandRun.of(
                            "import",
                            name,
                            "--data",
                            dir.resolve(encoding.name()).toString()),
                    CommandRun.of("node", "--config", name),
                    CommandRun.of("status", "--connect", "127.0.0.1:1", "--token-file", name),
                    CommandRun.of("token", "list", "--tokens", name),
                    CommandRun.of("token", "add", "mailer", "read", "--tokens", name))) {
                assertThat(run.exitCode()).isNotZero();
                assertThat(run.err()).as("in %s", encoding).contains("UTF-8", "UTF-16");
            }
            assertThat(file).hasBinaryContent(bytes);
        }
    }

    private String imported(String lines) throws IOException {
        Path folder = Files.createTempDirectory(dir, "import");
        Path file = Files.writeString(folder.resolve("events.jsonl"), lines);
        return CommandRun.of(
                        "import",
                        file.toString(),
                        "--data",
                        folder.resolve("data").toString(),
                        "--json")
                .succeeded()
                .out();
    }

    private static String onWindows(String text) {
        return "\uFEFF" + text.replace("\n", "\r\n");
    }
}
