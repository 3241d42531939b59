package io.kestrel.cli.secrets;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.credentials.TokensFile;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BadTokenLineTest {
    @Test
    void aLineThatIsNotUtf8StopsNoRevocationAndStaysAsItIs(@TempDir Path dir) throws IOException {
        String comment = "# for Zoë";
        List<String> lines =
                List.of(comment, Token.of("zoe", Grant.ADMIN, "secret").toLine());
        Path file = Files.write(dir.resolve("tokens"), lines, ISO_8859_1);

        assertThat(new TokensFile(file).revoke("zoe")).isTrue();

        assertThat(Files.readAllLines(file, ISO_8859_1)).containsExactly(comment);
    }
}
