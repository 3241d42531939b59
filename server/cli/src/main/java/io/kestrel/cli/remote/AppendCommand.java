package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Keys;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "append",
        sortOptions = false,
        description = "Append an event, on a condition if you like.",
        footer = "%n" + QuerySyntax.HELP + """


        Examples:
          kestrel append SeatSold --tag seat:A1 --tag fan:ada --data '{"price":80}'
          kestrel append SeatSold --tag seat:A2 --unless tag=seat:A2
          kestrel append CodeUsed --tag code:X --unless tag=code:X --tolerate 9999

        Exit codes:
          0 committed, 2 invalid, 3 conflict, 4 refused, 5 outcome unknown""")
public final class AppendCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TYPE", description = "The event's type.")
    String type = "";

    @Option(
            names = {"-t", "--tag"},
            paramLabel = "TAG",
            description = "A tag; repeat it for more.")
    List<String> tags = new ArrayList<>();

    @Option(
            names = {"-d", "--data"},
            paramLabel = "TEXT",
            description = "The event's data, or - to read it from standard input.")
    String data = "";

    @Option(names = "--meta", paramLabel = "NAME=VALUE", description = "Metadata; repeat it for more.")
    Map<String, String> metadata = new LinkedHashMap<>();

    @Option(
            names = "--unless",
            paramLabel = "QUERY",
            converter = QuerySyntax.class,
            description = "Conflict if events match this. Each use adds a clause.")
    List<Query> unless = new ArrayList<>();

    @Option(
            names = "--after",
            paramLabel = "POSITION",
            description = "--unless counts only events after this position.")
    long after;

    @Option(names = "--tolerate", paramLabel = "N", description = "--unless allows this many matches.")
    long tolerate;

    @Option(
            names = {"-k", "--key"},
            paramLabel = "KEY",
            description = "An idempotency key, which makes the command safe to repeat.")
    String key = Keys.next();

    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException {
        Event event = Event.of(type, tags, data.equals("-") ? Data.wrap(System.in.readAllBytes()) : Data.of(data))
                .withMetadata(metadata);
        Append append = Append.of(event).onlyIf(condition()).withKey(key);
        try (KestrelClient client = connection.open()) {
            return report(client.append(append));
        }
    }

    private Condition condition() {
        if (unless.isEmpty() && (after != 0 || tolerate != 0)) {
            throw CommandFailure.invalid("--after and --tolerate mean nothing without --unless QUERY.");
        }
        return new Condition(unless.stream()
                .map(query -> new Clause(query, Position.of(after), tolerate))
                .toList());
    }

    private int report(AppendResult result) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        return switch (result) {
            case Committed(Position first, Position last, boolean duplicate) ->
                say(
                        ExitCode.OK,
                        "Committed at " + first + (duplicate ? ", by an earlier append with this key." : "."),
                        json.put("answer", "committed")
                                .put("first", first.value())
                                .put("last", last.value())
                                .put("duplicate", duplicate));
            case Conflict conflict
            when conflict.cause() instanceof BrokenClause(int clause, Position position) ->
                say(
                        ExitCode.CONFLICT,
                        "Conflict: the event at " + position + " breaks clause " + clause + ". Nothing was appended.",
                        json.put("answer", "conflict").put("clause", clause).put("position", position.value()));
            case Conflict other -> throw new IllegalStateException("a lone append got " + other);
            case Refused refused ->
                say(
                        ExitCode.UNAVAILABLE,
                        "Refused, so nothing was appended: " + refused.reason(),
                        json.put("answer", "refused").put("message", refused.reason()));
            case AppendResult.Declined declined ->
                say(ExitCode.FAILED, "Declined: " + declined.explanation(), json.put("answer", "declined"));
            case Unknown(String reason) ->
                say(
                        ExitCode.UNKNOWN,
                        "It may or may not commit: " + reason + "\nTo settle it, repeat this command with --key " + key,
                        json.put("answer", "unknown").put("message", reason));
            case Invalid invalid ->
                say(
                        ExitCode.INVALID,
                        "Invalid " + invalid.field() + ": " + invalid.message(),
                        json.put("answer", "invalid")
                                .put("field", invalid.field())
                                .put("message", invalid.message()));
        };
    }

    private int say(int exitCode, String text, ObjectNode json) {
        output.result(() -> text, () -> json.put("key", key));
        return exitCode;
    }
}
