package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.Main;
import io.kestrel.cli.common.ExitCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;

/** How a {@code kestrel} command ended. */
record CommandRun(int exitCode, String out, String err) {
    static CommandRun of(String... arguments) {
        var out = new StringWriter();
        var err = new StringWriter();
        int exitCode = Main.run(new PrintWriter(out, true), new PrintWriter(err, true), arguments);
        return new CommandRun(exitCode, out.toString(), err.toString());
    }

    CommandRun succeeded() {
        return endedWith(ExitCode.OK);
    }

    CommandRun endedWith(int expected) {
        assertThat(exitCode).as("the exit code of %s", this).isEqualTo(expected);
        assertThat(err).doesNotContain("\tat ");
        return this;
    }

    JsonNode json() {
        return jsonLines().getLast();
    }

    List<JsonNode> jsonLines() {
        try {
            return new ObjectMapper()
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(out)
                    .readAll();
        } catch (IOException e) {
            throw new AssertionError("not JSON: " + out, e);
        }
    }
}
