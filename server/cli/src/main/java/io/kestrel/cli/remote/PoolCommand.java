package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Pool;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "pool",
        synopsisSubcommandLabel = "COMMAND",
        description = {
            "Set, show and remove the lists of tags that appends pick from.",
            "A pool has rows of tags, best first, and names the rule that says when a tag is taken."
        },
        footer = """

        Examples:
          kestrel pool set gig --rule one-a-seat --rows rows.json
          kestrel append SeatSold --tag fan:ada --pick 4 --pool gig
          kestrel pool show gig --rows
          kestrel pool remove gig""")
public final class PoolCommand {
    @Command(sortOptions = false, description = "Set a pool, in place of any of the same name.")
    void set(
            @Parameters(paramLabel = "NAME", description = "Letters, digits and . _ : -") String name,
            @Option(
                            names = "--rule",
                            required = true,
                            paramLabel = "RULE",
                            description = "The rule that says when a tag is taken.")
                    String rule,
            @Option(
                            names = "--rows",
                            required = true,
                            paramLabel = "FILE",
                            description =
                                    "JSON such as [[\"seat:A1\",\"seat:A2\"],[\"seat:B1\"]], or - for standard input.")
                    String file,
            @Mixin ChangeKey key,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        var pool = new Pool(name, rule, PoolFile.rowsIn(file));
        try (KestrelClient client = connection.open()) {
            boolean hasItsRule = client.admin().rules().stream().map(Rule::name).anyMatch(rule::equals);
            Position position = key.settle(client.admin(), name, pool);
            output.result(
                    () -> "%s It holds for every append after position %s.".formatted(summaryOf(pool), position),
                    () -> changed(name, position).put("tags", pool.tagCount()));
            if (!hasItsRule)
                output.note("There is no rule named " + rule + " yet. Until there is, picks are declined.");
        }
    }

    @Command(description = "Show a pool.")
    void show(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--rows", description = "Print its rows, as 'set' takes them.") boolean rows,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        connection.read(client -> {
            Pool pool = client.admin()
                    .pool(name)
                    .orElseThrow(() -> new CommandFailure(ExitCode.FAILED, "There is no pool named " + name + "."));
            output.result(
                    () -> rows ? rowsOf(pool).toString() : summaryOf(pool),
                    () -> named(name).put("rule", pool.rule()).set("rows", rowsOf(pool)));
        });
    }

    @Command(description = "Remove a pool, if there is one of this name. What was picked from it stays.")
    void remove(
            @Parameters(paramLabel = "NAME") String name,
            @Mixin ChangeKey key,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        try (KestrelClient client = connection.open()) {
            Position position = key.settle(client.admin(), name, null);
            output.result(
                    () -> "There is no pool named %s after position %s.".formatted(name, position),
                    () -> changed(name, position));
        }
    }

    private static String summaryOf(Pool pool) {
        return "%s has %,d tags in %,d rows, under the rule %s."
                .formatted(pool.name(), pool.tagCount(), pool.rows().size(), pool.rule());
    }

    private static ArrayNode rowsOf(Pool pool) {
        ArrayNode rows = JsonNodeFactory.instance.arrayNode();
        for (List<String> row : pool.rows()) row.forEach(rows.addArray()::add);
        return rows;
    }

    private static ObjectNode changed(String name, Position position) {
        return named(name).put("position", position.value()).put("cursor", position.cursor());
    }

    private static ObjectNode named(String name) {
        return JsonNodeFactory.instance.objectNode().put("name", name);
    }
}
