package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each request in these guides gets the answer that is printed below it. */
class ApiGuideTest extends RealProcessTest {
    private static final Pattern EXAMPLE =
            Pattern.compile("curl (?:-X (\\w+) )?localhost:50052(\\S+) -d '([^']+)'\\s+(\\S+)");

    @ParameterizedTest
    @CsvSource({"api.md, 10", "picks.md, 3"})
    void theRequestsAreAnsweredAsShown(String guide, int leastRequests) throws IOException {
        List<MatchResult> examples = EXAMPLE.matcher(Files.readString(Path.of("../../docs", guide)))
                .results()
                .toList();
        assertThat(examples).hasSizeGreaterThanOrEqualTo(leastRequests);
        start(1);

        for (MatchResult example : examples) {
            String method = Objects.requireNonNullElse(example.group(1), "POST");
            String answer = cluster.leader()
                    .http()
                    .send(method, example.group(2), example.group(3))
                    .body();
            assertThat(answer).as(example.group()).isEqualToIgnoringWhitespace(example.group(4));
        }
    }
}
