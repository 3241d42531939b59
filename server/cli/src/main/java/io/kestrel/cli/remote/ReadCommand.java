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
import io.kestrel.model.TimeRange;
import io.kestrel.protocol.text.Times;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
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
          kestrel read --since 2027-01-04T10:00Z --until 2027-01-04T10:05Z
          kestrel read --count --query 'type=SeatSold,tag=show:7|type=SeatHeld'
              kestrel read --export | gzip > history.jsonl.gz""")
public final class ReadCommand implements Runnable {
    @Mixin
    Filter filter = new Filter();

    @Option(names = "--after", paramLabel = "CURSOR", description = "Only events after this cursor.")
    long after;

    @Mixin
    HistoryOption history = new HistoryOption();

    @Option(names = "--before", paramLabel = "CURSOR", description = "Only events before this cursor.")
    long before = Position.END.value();

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "Only appends at or after this time, such as 2027-01-04T10:00Z.")
    @Nullable
    OffsetDateTime since;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            description =
                    "Only appends before this time. With --export it is the hash of the batch to end at, which 'kestrel salvage' names.")
    @Nullable
    String until;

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

    @Mixin
    ReachOption reach = new ReachOption();

    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    @Override
    public void run() {
        if (export) {
            export();
            return;
        }
        var whole = new Selection(filter.query(), Position.START, Position.END, mode(), limit, times());
        connection.read(history.given, client -> {
            Selection selection = whole.after(history.position(client, after)).before(history.position(client, before));
            Consistency consistency = consistency(client);
            if (count || sum) printFigure(client.read(Read.of(selection).with(consistency)));
            else if (newest) printNewest(client.read(Read.of(selection).with(consistency)));
            else printEvents(client, selection, consistency);
        });
    }

    private TimeRange times() {
        TimeRange times = since == null ? TimeRange.ALWAYS : TimeRange.ALWAYS.since(since.toInstant());
        try {
            return until == null ? times : times.until(Times.parse(until));
        } catch (DateTimeException e) {
            throw CommandFailure.invalid("--until " + e.getMessage() + ". A hash goes with --export.");
        }
    }

    private Consistency consistency(KestrelClient client) {
        return reach.in(client, history);
    }

    private Selection.Mode mode() {
        if (Stream.of(count, sum, newest).filter(given -> given).count() > 1)
            throw CommandFailure.invalid("Give only one of --count, --sum and --newest.");
        if (count) return Selection.Mode.COUNT;
        if (sum) return Selection.Mode.SUM;
        if (newest) return Selection.Mode.NEWEST;
        return backwards ? Selection.Mode.BACKWARDS : Selection.Mode.FORWARDS;
    }

    private void export() {
        if (!filter.query().equals(Query.ALL)
                || count
                || sum
                || newest
                || wholeAppends
                || backwards
                || since != null
                || limit != Selection.NO_LIMIT
                || before != Position.END.value())
            throw CommandFailure.invalid("--export prints the whole history. Only --after and --until can narrow it.");
        new Export(connection, output, history, after, this::consistency, until).print();
    }

    private void printFigure(ReadResult result) {
        BigInteger figure =
                sum ? result.first().sum() : BigInteger.valueOf(result.first().count());
        output.result(
                figure::toString,
                () -> JsonNodeFactory.instance
                        .objectNode()
                        .put(sum ? "sum" : "count", figure)
                        .put("head", result.head().value())
                        .put("cursor", result.head().cursor()));
        output.note("head " + EventFormat.place(result.head()));
    }

    private void printNewest(ReadResult result) {
        if (result.first().newest() instanceof Newest(Position position, String type))
            output.result(
                    () -> position + "  " + EventFormat.printable(type),
                    () -> JsonNodeFactory.instance
                            .objectNode()
                            .put("position", position.value())
                            .put("cursor", position.cursor())
                            .put("type", type));
        output.note("head " + EventFormat.place(result.head()));
    }

    private void printEvents(KestrelClient client, Selection selection, Consistency consistency) {
        try (Scan scan = client.scan(selection, consistency)) {
            for (StoredEvent event : scan) {
                EventFormat.print(event, wholeAppends, output);
                if (output.isClosed()) return;
            }
            output.note(
                    scan.truncated()
                            ? "More events match than --limit lets through."
                            : "head " + EventFormat.place(scan.head()));
        }
    }
}
