package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.Output;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.Scan;
import io.kestrel.model.Consistency;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.math.BigInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "read",
        sortOptions = false,
        description = {
            "Print or count the events that match.",
            "The read includes every append acknowledged before it began. Its head, the position that it is as of, goes to standard error."
        },
        footer = "%n" + QuerySyntax.HELP + """


        Examples:
          kestrel read --tag fan:ada
          kestrel read --backwards --limit 10
          kestrel read --count --query 'type=SeatSold,tag=show:7|type=SeatHeld'
              kestrel read --export | gzip > history.jsonl.gz""")
public final class ReadCommand implements Runnable {
    @Mixin
    Filter filter = new Filter();

    @Option(names = "--after", paramLabel = "POSITION", description = "Only events after this position.")
    long after;

    @Mixin
    HistoryOption history = new HistoryOption();

    @Option(names = "--before", paramLabel = "POSITION", description = "Only events before this position.")
    long before = Position.END.value();

    @Option(
            names = {"-n", "--limit"},
            paramLabel = "N",
            description = "At most this many events.")
    long limit = Selection.NO_LIMIT;

    @Option(names = "--backwards", description = "Newest first.")
    boolean backwards;

    @Option(names = "--count", description = "Print only their number.")
    boolean count;

    @Option(names = "--sum", description = "Print only the sum of the amounts that they give the query's one tag.")
    boolean sum;

    @Option(names = "--newest", description = "Print only the position and type of the last one.")
    boolean newest;

    @Option(names = "--whole-appends", description = "Mark the last match of each append.")
    boolean wholeAppends;

    @Option(
            names = "--export",
            description =
                    "Print the whole history as JSON, with keys, rules, follow-ups and consumers, for 'kestrel import'. It needs an admin's token.")
    boolean export;

    @Option(
            names = "--until",
            paramLabel = "HASH",
            description = "With --export: end at the batch with this hash, which 'kestrel salvage' names.")
    @Nullable
    String until;

    // Saves the round in which the leader confirms a fresh read, and works without a majority. Off because the answer
    // may miss acknowledged appends. Use it for displays, or with a position that you know. The gain was not measured,
    // and no journal entry covers it.
    @Option(
            names = "--at-least",
            paramLabel = "POSITION",
            description = "Accept an answer that lags, if it reaches this position. 0 accepts any.")
    @Nullable
    Long atLeast;

    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    @Override
    public void run() {
        Consistency consistency = atLeast == null ? Consistency.FRESH : Consistency.atLeast(Position.of(atLeast));
        if (export) {
            export(consistency);
            return;
        }
        if (until != null) throw CommandFailure.invalid("--until goes with --export. Other reads take --before.");
        var selection = new Selection(filter.query(), Position.of(after), Position.of(before), mode(), limit);
        connection.read(history.given, client -> {
            if (count || sum) printFigure(client.read(Read.of(selection).with(consistency)));
            else if (newest) printNewest(client.read(Read.of(selection).with(consistency)));
            else printEvents(client, selection, consistency);
        });
    }

    private Selection.Mode mode() {
        if (Stream.of(count, sum, newest).filter(given -> given).count() > 1)
            throw CommandFailure.invalid("Give only one of --count, --sum and --newest.");
        if (count) return Selection.Mode.COUNT;
        if (sum) return Selection.Mode.SUM;
        if (newest) return Selection.Mode.NEWEST;
        return backwards ? Selection.Mode.BACKWARDS : Selection.Mode.FORWARDS;
    }

    private void export(Consistency consistency) {
        if (!filter.query().equals(Query.ALL)
                || count
                || sum
                || newest
                || wholeAppends
                || backwards
                || limit != Selection.NO_LIMIT
                || before != Position.END.value())
            throw CommandFailure.invalid("--export prints the whole history. Only --after and --until can narrow it.");
        // The batches are fetched past the client, so a read has it judge the position.
        if (history.given != null)
            connection.read(
                    history.given,
                    client -> client.read(Read.of(Selection.count(Query.ALL).after(Position.of(after)))
                            .with(consistency)));
        new Export(connection, output, Position.of(after).value(), consistency, until).print();
    }

    private void printFigure(ReadResult result) {
        BigInteger figure =
                sum ? result.first().sum() : BigInteger.valueOf(result.first().count());
        output.result(
                figure::toString,
                () -> JsonNodeFactory.instance
                        .objectNode()
                        .put(sum ? "sum" : "count", figure)
                        .put("head", result.head().value()));
        output.note("head " + result.head());
    }

    private void printNewest(ReadResult result) {
        if (result.first().newest() instanceof Newest(Position position, String type))
            output.result(
                    () -> position + "  " + EventFormat.printable(type),
                    () -> JsonNodeFactory.instance
                            .objectNode()
                            .put("position", position.value())
                            .put("type", type));
        output.note("head " + result.head());
    }

    private void printEvents(KestrelClient client, Selection selection, Consistency consistency) {
        try (Scan scan = client.scan(selection, consistency)) {
            for (StoredEvent event : scan) {
                EventFormat.print(event, wholeAppends, output);
                if (output.isClosed()) return;
            }
            output.note(scan.truncated() ? "More events match than --limit lets through." : "head " + scan.head());
        }
    }
}
