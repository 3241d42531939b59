package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.Table;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerLimits;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "consumer",
        synopsisSubcommandLabel = "COMMAND",
        description = {
            "Create, list, inspect, replay and delete consumers.",
            "A consumer is a durable position in a query, whose work several processes share. A message is one append's matching events."
        },
        footer = """

                Examples:
                  kestrel consumer create mail --type SeatSold --order-by fan:
                  kestrel consumer show mail
                  kestrel consumer replay mail
                  kestrel consumer discard mail 1042""")
public final class ConsumerCommand {
    private static final String[] HEADINGS = {"NAME", "POSITION", "EVENTS LEFT", "OLDEST", "PARKED"};

    static final class Settings {
        @Option(names = "--after", paramLabel = "CURSOR", description = "Begin after this cursor. The default is 0.")
        long after;

        @Mixin
        HistoryOption history = new HistoryOption();

        @Option(
                names = "--order-by",
                paramLabel = "PREFIX",
                description = "A message waits for earlier ones on each of its tags that begin with this.")
        String orderBy = "";

        @Option(names = "--strict", description = "A parked message goes on holding up the later ones on its tags.")
        boolean strict;

        @Option(
                names = "--max-attempts",
                paramLabel = "N",
                description = "Park a message after so many failures. The default is 5.")
        int maxAttempts = ConsumerDefinition.DEFAULT_ATTEMPTS;

        @Option(
                names = "--ack-within",
                paramLabel = "SECONDS",
                description = "How long a worker has for a message. The default is 30.")
        double ackWithinSeconds = (double) ConsumerDefinition.DEFAULT_ACK_WITHIN.toSeconds();
    }

    @Command(
            sortOptions = false,
            description = "Create a consumer. If it exists, only --max-attempts and --ack-within may differ.",
            footer = "%n" + QuerySyntax.HELP)
    void create(
            @Parameters(paramLabel = "NAME", description = "Letters, digits and . _ : -") String name,
            @Mixin Filter filter,
            @Mixin Settings settings,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        var consumer = new ConsumerDefinition(
                name,
                filter.query(),
                position(settings.after),
                settings.orderBy,
                settings.maxAttempts,
                Duration.ofMillis(Math.round(settings.ackWithinSeconds * 1000)),
                settings.strict);
        ConsumerLimits.validate(consumer);
        try (KestrelClient client = connection.open(settings.history.given)) {
            client.consumers().put(consumer.after(settings.history.position(client, settings.after)));
            ConsumerStatus status = statusOf(name, client);
            output.result(
                    () -> "%s is ready for workers. Events left: %s."
                            .formatted(
                                    name, status.counting() ? "still counting" : "%,d".formatted(status.lagEvents())),
                    () -> toJson(status));
        }
    }

    @Command(description = "Show how far each consumer has come.")
    void list(@Mixin ConnectOptions connection, @Mixin Output output) {
        connection.read(client -> {
            List<ConsumerStatus> all = client.consumers().list();
            output.results(
                    () -> all.isEmpty() ? "There are no consumers." : table(all),
                    () -> all.stream().map(ConsumerCommand::toJson));
        });
    }

    @Command(description = "Show a consumer's settings and progress, and its oldest thousand parked messages.")
    void show(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--after",
                            paramLabel = "CURSOR",
                            defaultValue = "0",
                            description = "Only the messages that are parked after this cursor.")
                    long after,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        connection.read(client -> {
            ConsumerStatus status = statusOf(name, client);
            List<ParkedMessage> parked = client.consumers().parked(name, position(after));
            var table = new Table("PARKED AT", "THROUGH", "ATTEMPTS", "LAST ERROR");
            ObjectNode json = toJson(status);
            var list = json.putArray("parkedMessages");
            for (ParkedMessage one : parked) {
                table.add(
                        EventFormat.place(one.position()),
                        one.last(),
                        one.attempts(),
                        EventFormat.printable(one.error()));
                list.addObject()
                        .put("position", one.position().value())
                        .put("cursor", one.position().cursor())
                        .put("last", one.last().value())
                        .put("attempts", one.attempts())
                        .put("error", one.error());
            }
            output.result(
                    () -> table(List.of(status)) + "\n\n"
                            + EventFormat.printable(toJson(status.definition()).toString())
                            + (parked.isEmpty() ? "" : "\n\n" + table),
                    () -> json);
        });
    }

    @Command(description = "Deliver parked messages again: the one at CURSOR, or else all.")
    void replay(
            @Parameters(paramLabel = "NAME") String name,
            @Parameters(arity = "0..1", paramLabel = "CURSOR") @Nullable Long position,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        try (KestrelClient client = connection.open()) {
            long count = position == null
                    ? client.consumers().replay(name)
                    : requireParked(client.consumers().replay(name, position(position)), name, position);
            output.result(
                    () -> "Messages to be delivered again: %,d.".formatted(count), () -> json().put("messages", count));
        }
    }

    @Command(description = "Give a parked message up for good.")
    void discard(
            @Parameters(paramLabel = "NAME") String name,
            @Parameters(paramLabel = "CURSOR") long position,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        try (KestrelClient client = connection.open()) {
            long count = requireParked(client.consumers().discard(name, position(position)), name, position);
            output.result(
                    () -> "The message at position " + position + " is discarded.",
                    () -> json().put("messages", count));
        }
    }

    @Command(description = "Delete a consumer, with its position and its parked messages. No event is deleted.")
    void delete(@Parameters(paramLabel = "NAME") String name, @Mixin ConnectOptions connection, @Mixin Output output) {
        try (KestrelClient client = connection.open()) {
            boolean existed = client.consumers().delete(name);
            output.result(
                    () -> existed ? name + " is deleted." : "There was no consumer named " + name + ".",
                    () -> json().put("name", name).put("existed", existed));
        }
    }

    private static Position position(long given) {
        if (given < 0) throw CommandFailure.invalid("A position cannot be negative.");
        return Position.of(given);
    }

    private static long requireParked(boolean wasParked, String name, long position) {
        if (wasParked) return 1;
        throw CommandFailure.invalid(
                "No message is parked at position %s. See 'kestrel consumer show %s'.".formatted(position, name));
    }

    private static ConsumerStatus statusOf(String name, KestrelClient client) {
        return client.consumers().list().stream()
                .filter(status -> status.definition().name().equals(name))
                .findFirst()
                .orElseThrow(() -> CommandFailure.invalid(
                        "There is no consumer named " + name + ". See 'kestrel consumer list'."));
    }

    private static String table(List<ConsumerStatus> all) {
        var table = new Table(HEADINGS);
        for (ConsumerStatus one : all)
            table.add(
                    one.definition().name(),
                    one.position(),
                    one.counting() ? "counting" : one.lagEvents(),
                    one.counting() || one.lagEvents() == 0 ? "-" : "%.1f s".formatted(one.lagMillis() / 1e3),
                    one.parked());
        return table.toString();
    }

    private static ObjectNode toJson(ConsumerStatus status) {
        ObjectNode json = toJson(status.definition())
                .put("position", status.position().value())
                .put("cursor", status.position().cursor())
                .put("lagEvents", status.lagEvents())
                .put("lagMillis", status.lagMillis())
                .put("parked", status.parked());
        return status.counting() ? json.put("counting", true) : json;
    }

    private static ObjectNode toJson(ConsumerDefinition consumer) {
        ObjectNode json = json().put("name", consumer.name());
        var items = json.putObject("query").putArray("items");
        for (Query.Item item : consumer.query().items()) {
            ObjectNode one = items.addObject();
            item.types().forEach(one.putArray("types")::add);
            item.tags().forEach(one.putArray("tags")::add);
        }
        return json.put("after", consumer.after().cursor())
                .put("orderBy", consumer.orderBy())
                .put("maxAttempts", consumer.maxAttempts())
                .put("ackWithinMillis", consumer.ackWithin().toMillis())
                .put("strict", consumer.strict());
    }

    private static ObjectNode json() {
        return JsonNodeFactory.instance.objectNode();
    }
}
