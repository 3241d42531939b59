package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.Output;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Pick;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "append",
        sortOptions = false,
        description = "Append an event, on a condition or within limits if you like.",
        footer = "%n" + QuerySyntax.HELP + """


        Examples:
          kestrel append SeatSold --tag seat:A1 --tag fan:ada --data '{"price":80}'
          kestrel append SeatSold --tag seat:A2 --unless tag=seat:A2
          kestrel append CodeUsed --tag code:X --limit tag=code:X --at-most 10000
          kestrel append CardCharged --tag card:9 --amount card:9=2500
          kestrel append SeatSold --tag fan:ada --pick 4 --pool gig
          kestrel append SeatHeld --tag seat:A3 --follow-up SeatReleased \\
            --follow-up-after 300 \\
            --follow-up-unless type=SeatPaid,type=SeatReleased,tag=seat:A3

        Exit codes:
          0 committed, 2 invalid, 3 conflict, 4 refused, 5 outcome unknown, 6 declined""")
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
            names = "--amount",
            paramLabel = "TAG=N",
            description = "An amount for one of the tags; repeat it for more.")
    List<String> amounts = new ArrayList<>();

    @Option(
            names = "--not-after",
            paramLabel = "TIME",
            description = "Decline it if its timestamp would be later than this, such as 2027-01-04T18:00:00Z.")
    @Nullable
    OffsetDateTime notAfter;

    @Option(
            names = "--unless",
            paramLabel = "QUERY",
            converter = QuerySyntax.class,
            description = "Conflict if events match this. Each use adds a clause.")
    List<Query> unless = new ArrayList<>();

    @Option(names = "--after", paramLabel = "CURSOR", description = "--unless counts only events after this cursor.")
    long after;

    @Mixin
    HistoryOption history = new HistoryOption();

    @Option(names = "--tolerate", paramLabel = "N", description = "--unless allows this many matches.")
    long tolerate;

    @ArgGroup(exclusive = false, multiplicity = "0..*")
    List<LimitOptions> limits = new ArrayList<>();

    @ArgGroup(exclusive = false)
    @Nullable
    FollowUpOptions followUp;

    @ArgGroup(exclusive = false)
    @Nullable
    PickOptions pick;

    @Option(
            names = {"-k", "--key"},
            paramLabel = "KEY",
            description = "An idempotency key, which makes the command safe to repeat.")
    String key = Keys.next();

    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    static final class PickOptions {
        @Option(
                names = "--pick",
                required = true,
                paramLabel = "N",
                description =
                        "Take the best N free neighbours, and append the event and any follow-up for each, with its tag.")
        int count;

        @Option(
                names = "--pool",
                required = true,
                paramLabel = "NAME",
                description = "To pick from; repeat it, best first.")
        List<String> pools = new ArrayList<>();
    }

    static final class LimitOptions {
        @Option(
                names = "--limit",
                required = true,
                paramLabel = "QUERY",
                converter = QuerySyntax.class,
                description = "Decline if more than --at-most events would match this. Each use adds a limit.")
        Query taken = Query.ALL;

        @Option(names = "--at-most", required = true, paramLabel = "N", description = "For the --limit before it.")
        long atMost;

        @Option(
                names = "--returned",
                paramLabel = "QUERY",
                converter = QuerySyntax.class,
                description = "Each event that matches this gives a unit of that limit back.")
        @Nullable
        Query returned;

        @Option(names = "--sum", description = "That limit sums the events' amounts, and does not count them.")
        boolean sum;

        Limit toLimit() {
            if (returned != null && returned.items().isEmpty())
                throw CommandFailure.invalid("--returned cannot be '*'. Name the types that give a unit back.");
            Limit limit = Limit.atMost(atMost, taken);
            if (sum) limit = limit.summing();
            return returned == null ? limit : limit.less(returned);
        }
    }

    @Override
    public Integer call() throws IOException {
        Event event = Event.of(type, tags, data.equals("-") ? Data.wrap(System.in.readAllBytes()) : Data.of(data))
                .withMetadata(metadata)
                .withAmounts(amounts());
        if (pick != null) event = event.forEachPicked();
        if (unless.isEmpty() && (after != 0 || tolerate != 0)) {
            throw CommandFailure.invalid("--after and --tolerate mean nothing without --unless QUERY.");
        }
        Append append = Append.of(event)
                .within(limits.stream().map(LimitOptions::toLimit).toList())
                .withKey(key);
        if (followUp != null) append = append.followedBy(followUp.following(event));
        if (pick != null) append = append.picking(new Pick(pick.pools, pick.count));
        if (notAfter != null) append = append.notAfter(notAfter.toInstant());
        try (KestrelClient client = connection.open(history.given)) {
            return AnswerReport.of(client.append(append.onlyIf(condition(history.position(client, after)))), key)
                    .print(output, key);
        }
    }

    /** A tag may have an equals sign of its own. */
    private Map<String, Long> amounts() {
        Map<String, Long> byTag = new LinkedHashMap<>();
        for (String amount : amounts) {
            int split = amount.lastIndexOf('=');
            String digits = amount.substring(split + 1);
            if (split < 1 || !digits.matches("[0-9]{1,18}"))
                throw CommandFailure.invalid("--amount takes a tag and a whole number, as in card:9=2500.");
            if (byTag.put(amount.substring(0, split), Long.valueOf(digits)) != null)
                throw CommandFailure.invalid("--amount is given twice for " + amount.substring(0, split) + ".");
        }
        return byTag;
    }

    private Condition condition(Position seen) {
        return new Condition(
                unless.stream().map(query -> new Clause(query, seen, tolerate)).toList());
    }
}
