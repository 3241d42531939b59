package io.kestrel.cli.remote;

import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Query;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The follow-up of {@code kestrel append}. */
final class FollowUpOptions {
    @Option(
            names = "--follow-up",
            required = true,
            paramLabel = "TYPE",
            description = "Have the store append an event of this type later, with the same tags and amounts.")
    String type = "";

    @Option(names = "--follow-up-after", required = true, paramLabel = "SECONDS", description = "How much later.")
    double afterSeconds;

    @Option(
            names = "--follow-up-unless",
            paramLabel = "QUERY",
            converter = QuerySyntax.class,
            description = "Drop it if an event after this append matches this.")
    @Nullable
    Query unless;

    @Option(names = "--follow-up-data", paramLabel = "TEXT", description = "That event's data.")
    String data = "";

    FollowUp following(Event event) {
        Event later = Event.of(type, event.tags(), Data.of(data)).withAmounts(event.amounts());
        FollowUp followUp = FollowUp.after(
                Duration.ofMillis(Math.round(afterSeconds * 1000)), event.perPicked() ? later.forEachPicked() : later);
        return unless == null ? followUp : followUp.unless(unless);
    }
}
