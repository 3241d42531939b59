package io.kestrel.cli.secrets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.Main;
import io.kestrel.cli.common.ExitCode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(240)
class WrongFolderTest {
    private static final String CERTS = "certs --cluster tickets --voter n1=127.0.0.1";

    @Test
    void noCommandBeginsASecondSetOfSecretsInSilence(@TempDir Path home) throws Exception {
        String first = run(home, CERTS, 0);
        Path secrets = home.resolve("secrets");

        assertThat(run(secrets, "token add shop append", ExitCode.INVALID)).contains("--tokens");
        assertThat(run(secrets, CERTS, ExitCode.INVALID)).contains("--out");
        assertThat(secrets.resolve("secrets")).doesNotExist();
        assertThat(first).contains("new authority");
        assertThat(run(home, CERTS, 0)).doesNotContain("new authority");
        assertThat(run(home, "token add shop append", 0)).doesNotContain("new file");
        assertThat(run(home, "token add shop append --tokens other", 0)).contains("new file");
    }

    private static String run(Path folder, String words, int exitCode) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(words.split(" ")));
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(exitCode);
        return output;
    }
}
