package io.kestrel.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where a command speaks. Results go to standard output, for people or as JSON; all else goes to standard error. */
@SuppressWarnings("NullAway.Init")
public final class Output {
    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Option(names = "--json", description = "Print JSON, one object a line.")
    boolean json;

    public void result(Supplier<String> forPeople, Supplier<JsonNode> forPrograms) {
        out().println(json ? forPrograms.get().toString() : forPeople.get());
    }

    /** For a list, which people get as one text. */
    public void results(Supplier<String> forPeople, Supplier<Stream<? extends JsonNode>> forPrograms) {
        if (json) forPrograms.get().forEach(out()::println);
        else out().println(forPeople.get());
    }

    /** For whole lines that are JSON already. */
    public void jsonLines(CharSequence lines) {
        out().append(lines).flush();
    }

    public void note(String text) {
        command.commandLine().getErr().println(text);
    }

    /** Whether nobody reads the results any more, as after {@code | head}. */
    public boolean isClosed() {
        return out().checkError();
    }

    private PrintWriter out() {
        return command.commandLine().getOut();
    }
}
