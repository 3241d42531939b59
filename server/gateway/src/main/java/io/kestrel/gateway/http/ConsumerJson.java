package io.kestrel.gateway.http;

import io.kestrel.gateway.call.ConsumerCalls.Receive;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerLimits;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Nack;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The bodies of the routes about consumers. Their limits are checked afterwards. */
final class ConsumerJson {
    static final Receive ONE_AT_ONCE = new Receive(1, Duration.ZERO, false, "");

    record Confirm(String worker, String echo, List<String> receipts) {}

    record Settle(List<String> receipts, Nack nack) {}

    private ConsumerJson() {}

    static ConsumerDefinition definition(JsonIn in, String nameInUrl) {
        Query query = Query.ALL;
        var rest = ConsumerDefinition.of(nameInUrl, query);
        for (String field :
                in.fields("name", "query", "after", "orderBy", "maxAttempts", "ackWithinMillis", "strict")) {
            switch (field) {
                case "name" -> {
                    if (!in.string().equals(nameInUrl))
                        throw in.malformed("differs from the name in the URL; leave it out");
                }
                case "query" -> query = FromJson.query(in);
                case "after" -> rest = rest.after(in.position());
                case "orderBy" -> rest = rest.orderBy(in.string());
                case "maxAttempts" -> rest = rest.maxAttempts(smallNumber(in));
                case "ackWithinMillis" -> rest = rest.ackWithin(Duration.ofMillis(in.wholeNumber()));
                default -> rest = rest.strict(in.flag());
            }
        }
        return new ConsumerDefinition(
                nameInUrl, query, rest.after(), rest.orderBy(), rest.maxAttempts(), rest.ackWithin(), rest.strict());
    }

    static Receive receive(JsonIn in) {
        int max = ONE_AT_ONCE.max();
        Duration patience = ONE_AT_ONCE.patience();
        boolean confirms = false;
        String worker = "";
        for (String field : in.fields("max", "waitMillis", "confirms", "worker")) {
            switch (field) {
                case "max" -> max = smallNumber(in);
                case "waitMillis" -> patience = Duration.ofMillis(in.wholeNumber());
                case "confirms" -> confirms = in.flag();
                default -> worker = in.string();
            }
        }
        return new Receive(max, patience, confirms, worker);
    }

    static Confirm confirm(JsonIn in) {
        List<String> receipts = null;
        String worker = "";
        String echo = "";
        for (String field : in.fields("receipts", "worker", "echo")) {
            if (field.equals("worker")) worker = in.string();
            else if (field.equals("echo")) echo = in.string();
            else receipts = in.list(ConsumerLimits.MESSAGES, JsonIn::string);
        }
        return new Confirm(worker, echo, required(receipts));
    }

    private static List<String> required(@Nullable List<String> receipts) {
        if (receipts == null)
            throw InvalidRequestException.malformed("receipts", "is missing; list those of the messages");
        return receipts;
    }

    static List<String> ack(JsonIn in) {
        return settle(in, "receipts").receipts();
    }

    static Settle nack(JsonIn in) {
        return settle(in, "receipts", "error", "delayMillis", "unhandled");
    }

    private static Settle settle(JsonIn in, String... fields) {
        List<String> receipts = null;
        String error = "";
        Duration delay = Duration.ZERO;
        boolean failed = true;
        for (String field : in.fields(fields)) {
            switch (field) {
                case "receipts" -> receipts = in.list(ConsumerLimits.MESSAGES, JsonIn::string);
                case "error" -> error = in.string();
                case "delayMillis" -> delay = Duration.ofMillis(in.wholeNumber());
                default -> failed = !in.flag();
            }
        }
        return new Settle(required(receipts), new Nack(failed, error, delay));
    }

    /** An append's {@code ack}. */
    static Receipt receipt(JsonIn in) {
        String consumer = "";
        String token = "";
        for (String field : in.fields("consumer", "receipt")) {
            if (field.equals("consumer")) consumer = in.string();
            else token = in.string();
        }
        return new Receipt(consumer, token);
    }

    static Optional<Position> parkedPosition(JsonIn in) {
        Position position = null;
        for (String _ : in.fields("position")) position = in.position();
        return Optional.ofNullable(position);
    }

    private static int smallNumber(JsonIn in) {
        return (int) Math.min(in.wholeNumber(), Integer.MAX_VALUE);
    }

    static void write(ConsumerStatus status, JsonOut out) {
        ConsumerDefinition consumer = status.definition();
        out.object(() -> {
            out.field("name", consumer.name())
                    .name("query")
                    .object(() -> write(consumer.query(), out))
                    .cursor("after", consumer.after())
                    .field("orderBy", consumer.orderBy())
                    .field("maxAttempts", consumer.maxAttempts())
                    .field("ackWithinMillis", consumer.ackWithin().toMillis())
                    .field("strict", consumer.strict())
                    .position("position", status.position());
            out.field("lagEvents", status.lagEvents()).field("lagMillis", status.lagMillis());
            if (status.counting()) out.field("counting", true);
            out.field("parked", status.parked());
        });
    }

    private static void write(Query query, JsonOut out) {
        out.name("items")
                .array(() -> query.items()
                        .forEach(item -> out.object(
                                () -> out.field("types", item.types()).field("tags", item.tags()))));
    }

    static void write(ConsumerMessage message, JsonOut out) {
        out.object(() -> out.field("receipt", message.receipt().token())
                .field("attempt", message.attempt())
                .name("events")
                .array(() -> message.events().forEach(out::event)));
    }

    static void write(ParkedMessage parked, JsonOut out) {
        out.object(() -> out.position("position", parked.position())
                .field("last", parked.last())
                .field("attempts", parked.attempts())
                .field("error", parked.error()));
    }
}
