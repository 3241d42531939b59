package io.kestrel.cli.importing;

import static io.kestrel.model.InvalidRequestException.malformed;

import com.fasterxml.jackson.core.JsonParser;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;

/** Reads why a key was closed, as {@code kestrel append --json} says it. */
final class DeclinedFields {
    private static final String PATH = "declined.";

    private final FieldValues values = new FieldValues(PATH);

    private DeclinedFields() {}

    static Declined read(JsonParser json) throws IOException {
        var declined = new DeclinedFields();
        var fields = LineFields.ofObject(
                json,
                "declined",
                "position",
                "abandoned",
                "limit",
                "rule",
                "tag",
                "balance",
                "atMost",
                "missingAmount",
                "notAfter",
                "timestamp",
                "consumer",
                "noneFits",
                "pool",
                "problem",
                "staleReceipt");
        for (String field = fields.next(); field != null; field = fields.next()) {
            declined.values.put(
                    field,
                    switch (field) {
                        case "position", "limit", "balance", "atMost" -> LineValues.whole(json, PATH + field);
                        case "abandoned", "missingAmount", "staleReceipt", "noneFits" ->
                            LineValues.flag(json, PATH + field);
                        default -> LineValues.string(json, PATH + field);
                    });
        }
        return declined.answer();
    }

    private Declined answer() {
        var answer = new Declined(reason(), Position.of(upTo(Long.MAX_VALUE, "position")), false);
        values.requireAllTaken();
        return answer;
    }

    private AppendResult.Reason reason() {
        if (values.takeFlag("abandoned")) return new AppendResult.Abandoned();
        if (values.takeFlag("missingAmount")) return new AppendResult.MissingAmount(name("rule"), name("tag"));
        if (values.takeFlag("staleReceipt")) return new AppendResult.StaleReceipt(name("consumer"));
        if (values.takeFlag("noneFits")) return new AppendResult.NoneFits();
        if (values.has("pool")) return new AppendResult.UnusablePool(name("pool"), problem());
        if (values.has("notAfter")) return new AppendResult.PastDeadline(time("notAfter"), time("timestamp"));
        long atMost = values.takeIfGiven("atMost").orElse(Limit.UNBOUNDED);
        if (values.has("rule"))
            return new AppendResult.BrokenRule(name("rule"), name("tag"), values.take("balance", Long.class), atMost);
        if (values.has("limit"))
            return new AppendResult.BrokenLimit(
                    (int) upTo(Integer.MAX_VALUE, "limit"), name("tag"), values.take("balance", Long.class), atMost);
        throw malformed("declined", "gives no reason; for a key that was given up, add \"abandoned\":true");
    }

    private AppendResult.UnusablePool.Problem problem() {
        String given = name("problem");
        for (var problem : AppendResult.UnusablePool.Problem.values()) {
            if (problem.word().equals(given)) return problem;
        }
        throw malformed(PATH + "problem", "is none that a pool can have; export it again");
    }

    private String name(String field) {
        return values.takeText(field, Limits.NAME_BYTES);
    }

    private long upTo(long most, String field) {
        long number = values.take(field, Long.class);
        if (number < 0 || number > most) throw malformed(PATH + field, "must lie between 0 and " + most);
        return number;
    }

    private Instant time(String field) {
        try {
            return Instant.ofEpochMilli(Instant.parse(name(field)).toEpochMilli());
        } catch (DateTimeException | ArithmeticException _) {
            throw malformed(PATH + field, "must be a time such as 2024-05-17T09:30:00Z");
        }
    }
}
