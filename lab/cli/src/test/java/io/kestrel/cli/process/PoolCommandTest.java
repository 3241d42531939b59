package io.kestrel.cli.process;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PoolCommandTest extends RealProcessTest {
    private static final String ROWS = "[[\"seat:A1\",\"seat:Ä2\"],[\"seat:B1\"]]";

    @Test
    void aPoolIsSetShownPickedFromAndRemoved() throws IOException {
        start(1);
        Path rows = Files.writeString(dir.resolve("rows.json"), ROWS.replace(",", ",\r\n"), UTF_16);
        assertThat(set(rows, "--key", "one").succeeded().err()).contains("no rule named one-a-seat");
        client().admin().setRule(Rule.onPrefix("one-a-seat", "seat:", 1, "Held").less("Freed"));
        assertThat(kestrel("pool", "show", "gig").succeeded().out()).contains("3 tags in 2 rows");
        assertThat(kestrel("pool", "show", "gig", "--rows").succeeded().out()).isEqualToIgnoringNewLines(ROWS);

        assertThat(kestrel("append", "Held", "--pick", "2", "--pool", "gig")
                        .succeeded()
                        .out())
                .contains("Committed at 1 to 2. Picked seat:A1, seat:Ä2.");
        assertThat(kestrel("append", "Held", "--pick", "2", "--pool", "gig", "--json")
                        .endedWith(ExitCode.DECLINED)
                        .out())
                .contains("\"noneFits\":true");
        assertThat(kestrel(
                                "append",
                                "Held",
                                "--pick",
                                "1",
                                "--pool",
                                "gig",
                                "--follow-up",
                                "Freed",
                                "--follow-up-after",
                                "0.01",
                                "--json")
                        .succeeded()
                        .json()
                        .get("picked"))
                .hasToString("[\"seat:B1\"]");
        await("the release", () -> client().count(Query.typeAndTags("Freed", "seat:B1")) == 1);

        kestrel("pool", "remove", "gig").succeeded();
        assertThat(set(rows, "--key", "one").endedWith(ExitCode.CONFLICT).err()).contains("changed since");
        assertThat(kestrel("pool", "show", "gig").endedWith(ExitCode.FAILED).err())
                .contains("no pool named gig");
    }

    @Test
    void aFileThatIsNoListOfRowsIsRefusedWithItsCause() throws IOException {
        start(1);
        for (var bad : Map.of(
                        "", "a list of rows",
                        "seat:A1,seat:A2", "line 1",
                        "[\"seat:A1\"]", "a list of tags",
                        "[[\"seat:A1\"],\n[7]]", "line 2: a tag must be a string",
                        "[[\"seat:A1\"]", "line 1",
                        "[[\"a\"]]\n[[\"b\"]]", "something follows",
                        "[[\"a\"],[\"a\"]]", "a second time")
                .entrySet()) {
            Path rows = Files.writeString(dir.resolve("rows.json"), bad.getKey());
            assertThat(set(rows).endedWith(ExitCode.INVALID).err()).contains(bad.getValue());
        }
        assertThat(client().admin().pool("gig")).isEmpty();
    }

    private CommandRun set(Path rows, String... more) {
        String[] command = {"pool", "set", "gig", "--rule", "one-a-seat", "--rows", rows.toString()};
        return kestrel(Stream.of(command, more).flatMap(Stream::of).toArray(String[]::new));
    }
}
