package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.Output;
import io.kestrel.client.Balances;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.TagBalance;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "balances",
        sortOptions = false,
        description = {
            "Print every tag whose balance under a rule is not zero, with the type and position of its newest event.",
            "All are as of one head, which goes to standard error. 'kestrel tail --after' that shows what changes them."
        },
        footer = """

        Examples:
          kestrel balances one-a-seat --prefix seat:gig/
          kestrel balances one-a-seat --type SeatHeld,SeatPaid --json""")
@SuppressWarnings("NullAway.Init")
public final class BalancesCommand implements Runnable {
    @Parameters(paramLabel = "RULE", description = "Its name, as 'kestrel rule list' shows it.")
    String rule;

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Only tags that begin with this.")
    String prefix = "";

    @Option(
            names = "--type",
            paramLabel = "TYPE",
            split = ",",
            description = "Show the newest event of these types. Default: of the rule's.")
    List<String> types = new ArrayList<>();

    @Mixin
    ReachOption reach = new ReachOption();

    @Mixin
    HistoryOption history = new HistoryOption();

    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    @Override
    public void run() {
        connection.read(history.given, client -> {
            try (Balances balances =
                    client.balances(new BalanceQuery(rule, prefix, types), reach.in(client, history))) {
                for (TagBalance balance : balances) {
                    output.result(() -> describe(balance), () -> toJson(balance));
                    if (output.isClosed()) return;
                }
                output.note("head " + EventFormat.place(balances.head()));
            }
        });
    }

    private static String describe(TagBalance row) {
        String text = EventFormat.printable(row.tag()) + "  " + row.balance();
        return row.newest() instanceof Newest(Position position, String type)
                ? text + "  " + EventFormat.printable(type) + "  " + position
                : text;
    }

    private static ObjectNode toJson(TagBalance row) {
        ObjectNode json =
                JsonNodeFactory.instance.objectNode().put("tag", row.tag()).put("balance", row.balance());
        if (row.newest() instanceof Newest(Position position, String type))
            json.put("type", type).put("position", position.value()).put("cursor", position.cursor());
        return json;
    }
}
