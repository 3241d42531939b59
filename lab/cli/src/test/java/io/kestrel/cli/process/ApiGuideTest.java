package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The append in docs/api.md gets the answer that is printed below it. */
class ApiGuideTest extends RealProcessTest {
    private static final Pattern EXAMPLE = Pattern.compile("curl localhost:50052(\\S+) -d '([^']+)'\\s+(\\S+)");

    @Test
    void theAppendIsAnsweredAsShown() throws IOException {
        Matcher example = EXAMPLE.matcher(Files.readString(Path.of("../../docs/api.md")));
        assertThat(example.find()).isTrue();
        start(1);

        String answer =
                cluster.leader().http().post(example.group(1), example.group(2)).body();

        assertThat(answer).isEqualToIgnoringWhitespace(example.group(3));
    }
}
