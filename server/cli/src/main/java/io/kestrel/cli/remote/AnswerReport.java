package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Abandoned;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.BrokenLimit;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.MissingAmount;
import io.kestrel.model.AppendResult.PastDeadline;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import java.time.Instant;
import java.util.List;

/** The answer to an append, as a command gives it. */
record AnswerReport(int exitCode, String text, ObjectNode json) {
    static AnswerReport of(AppendResult answer, String key) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        return switch (answer) {
            case Committed(Position first, Position last, boolean duplicate, List<String> picked) ->
                new AnswerReport(
                        ExitCode.OK,
                        "Committed at " + EventFormat.place(first)
                                + (last.value() == first.value() ? "" : " to " + EventFormat.place(last))
                                + (duplicate ? ", by an earlier append with this key." : ".")
                                + (picked.isEmpty()
                                        ? ""
                                        : " Picked " + EventFormat.printable(String.join(", ", picked)) + "."),
                        withPicked(
                                picked,
                                json.put("answer", "committed")
                                        .put("first", first.value())
                                        .put("last", last.value())
                                        .put("cursor", last.cursor())
                                        .put("duplicate", duplicate)));
            case Conflict conflict
            when conflict.cause() instanceof BrokenClause(int clause, Position position) ->
                new AnswerReport(
                        ExitCode.CONFLICT,
                        "Conflict: the event at " + EventFormat.place(position) + " breaks clause " + clause
                                + ". Nothing was appended.",
                        json.put("answer", "conflict")
                                .put("clause", clause)
                                .put("position", position.value())
                                .put("cursor", position.cursor()));
            case Conflict other -> throw new IllegalStateException("a lone append got " + other);
            case Declined declined ->
                new AnswerReport(
                        ExitCode.DECLINED,
                        "Declined: " + declined.explanation() + ". Nothing was appended."
                                + (declined.duplicate() ? " That closed this key; try again with a new one." : ""),
                        describe(declined, json.put("answer", "declined")));
            case Refused refused ->
                new AnswerReport(
                        ExitCode.UNAVAILABLE,
                        "Refused, so nothing was appended: " + refused.reason(),
                        json.put("answer", "refused").put("message", refused.reason()));
            case Unknown(String reason) ->
                new AnswerReport(
                        ExitCode.UNKNOWN,
                        "It may or may not commit: %s\nTo settle it, repeat this command with --key %s\nTo cancel it, run 'kestrel abandon' with that key."
                                .formatted(reason, key),
                        json.put("answer", "unknown").put("message", reason));
            case Invalid invalid ->
                new AnswerReport(
                        ExitCode.INVALID,
                        "Invalid " + invalid.field() + ": " + invalid.message(),
                        json.put("answer", "invalid")
                                .put("field", invalid.field())
                                .put("message", invalid.message()));
        };
    }

    private static ObjectNode withPicked(List<String> picked, ObjectNode json) {
        if (!picked.isEmpty()) picked.forEach(json.putArray("picked")::add);
        return json;
    }

    AnswerReport saying(int otherExitCode, String otherText) {
        return new AnswerReport(otherExitCode, otherText, json);
    }

    /** Returns the exit code. */
    int print(Output output, String key) {
        output.result(() -> text, () -> json.put("key", key));
        // Without its key, nobody could settle an unknown outcome.
        if (output.isClosed()) output.note(text);
        return exitCode;
    }

    static ObjectNode describe(Declined declined, ObjectNode json) {
        switch (declined.reason()) {
            case BrokenLimit(int limit, String tag, long balance, long atMost) ->
                json.put("limit", limit).put("tag", tag).put("balance", balance).put("atMost", atMost);
            case BrokenRule(String rule, String tag, long balance, long atMost) -> {
                json.put("rule", rule).put("tag", tag).put("balance", balance);
                if (atMost != Limit.UNBOUNDED) json.put("atMost", atMost);
            }
            case MissingAmount(String rule, String tag) ->
                json.put("rule", rule).put("tag", tag).put("missingAmount", true);
            case PastDeadline(Instant notAfter, Instant timestamp) ->
                json.put("notAfter", notAfter.toString()).put("timestamp", timestamp.toString());
            case AppendResult.StaleReceipt(String consumer) ->
                json.put("consumer", consumer).put("staleReceipt", true);
            case AppendResult.NoneFits() -> json.put("noneFits", true);
            case AppendResult.UnusablePool unusable ->
                json.put("pool", unusable.pool())
                        .put("problem", unusable.problem().word());
            case Abandoned() -> json.put("abandoned", true);
        }
        return json.put("position", declined.position().value()).put("duplicate", declined.duplicate());
    }
}
