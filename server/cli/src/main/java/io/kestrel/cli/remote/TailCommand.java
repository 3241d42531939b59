package io.kestrel.cli.remote;

import io.kestrel.cli.common.Output;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.Subscription;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "tail",
        sortOptions = false,
        description = {
            "Print matching events as they commit.",
            "If its node fails it carries on from another, with no gap and no repeat."
        },
        footer = "%n" + QuerySyntax.HELP + """


        Examples:
          kestrel tail --tag show:7
          kestrel tail --after 0 --json      all of history, then live""")
public final class TailCommand implements Runnable {
    private static final int RECENT_EVENTS = 10;

    @Mixin
    Filter filter = new Filter();

    @Option(
            names = "--after",
            paramLabel = "CURSOR",
            description = "Begin after this cursor. Default: with the last 10 matches.")
    @Nullable
    Long after;

    @Option(names = "--since", paramLabel = "TIME", description = "Begin with the appends at or after this time.")
    @Nullable
    OffsetDateTime since;

    @Mixin
    HistoryOption history = new HistoryOption();

    @Option(
            names = {"-n", "--limit"},
            paramLabel = "N",
            description = "End after this many events. Default: never.")
    long limit = Selection.NO_LIMIT;

    @Option(names = "--whole-appends", description = "Mark the last match of each append.")
    boolean wholeAppends;

    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    @Override
    public void run() {
        Query query = filter.query();
        connection.read(history.of(after != null), client -> follow(client, query));
    }

    private void follow(KestrelClient client, Query query) {
        Instant from = since == null ? Instant.EPOCH : since.toInstant();
        try (Subscription subscription = client.subscribeSince(query, from, start(client, query))) {
            long printed = 0;
            while (printed < limit && !output.isClosed()) {
                for (StoredEvent event : subscription.next().events()) {
                    if (printed++ < limit) EventFormat.print(event, wholeAppends, output);
                }
            }
        }
    }

    /** It reads even when told where to begin, since a subscription would wait in silence for a cluster that is not there. */
    private Position start(KestrelClient client, Query query) {
        ReadResult recent = client.read(
                Read.of(Selection.events(query).backwards().limit(after == null && since == null ? RECENT_EVENTS : 0))
                        .with(Consistency.ANY));
        if (after != null) return history.position(client, after);
        if (since != null) return Position.START;
        List<StoredEvent> events = recent.first().events();
        return events.isEmpty() ? recent.head() : events.getLast().position().previous();
    }
}
