package io.kestrel.cli.importing;

import static io.kestrel.cli.importing.LineValues.base64;
import static io.kestrel.cli.importing.LineValues.expect;
import static io.kestrel.cli.importing.LineValues.flag;
import static io.kestrel.cli.importing.LineValues.positive;
import static io.kestrel.cli.importing.LineValues.string;
import static io.kestrel.cli.importing.LineValues.strings;
import static io.kestrel.cli.importing.LineValues.whole;
import static io.kestrel.model.InvalidRequestException.malformed;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.kestrel.cli.remote.RecordFormat;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded.Outcome;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.node.importing.SourceLine;
import io.kestrel.node.importing.SourceRecord;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;

/** Gathers the fields of a line that is no event, as {@link RecordFormat} writes them, in any order. */
final class RecordFields {
    static final List<String> NAMES = List.of(
            "keyClosed",
            "declined",
            "ruleSet",
            "ruleRemoved",
            "rules",
            "followUpEnded",
            "outcome",
            "reason",
            "row",
            "value",
            "format",
            "checksum",
            "after",
            "number");

    /** Far more than a node writes, and less than a control record may hold. */
    private static final int MOST_REASON_BYTES = 64 << 10;

    private final FieldValues values = new FieldValues("");

    /** The parser is at the field's value. */
    void read(String field, JsonParser json) throws IOException {
        values.put(
                field,
                switch (field) {
                    case "declined" -> DeclinedFields.read(json);
                    case "ruleSet" -> rule(json, field);
                    case "rules" -> rules(json);
                    case "followUpEnded", "format", "number" -> positive(json, field);
                    case "after" -> whole(json, field);
                    default -> string(json, field);
                });
    }

    /** For a line that turns out to be an event. Returns how many records lie just before it, or 0 if it does not say. */
    long recordsBeforeAnEventWith(String eventField) {
        long number = values.takeIfGiven("number").orElse(1);
        if (values.isEmpty()) return number - 1;
        throw malformed(
                values.firstField(),
                "is not a known field of an event, which has " + eventField
                        + "; leave it out, or give it a line of its own");
    }

    SourceLine toLine(SourceLine.Next next, boolean joined) {
        SourceLine line = values.has("rules") ? values.take("rules", SourceLine.Rules.class) : placed(next, joined);
        values.requireAllTaken();
        return line;
    }

    private SourceLine placed(SourceLine.Next next, boolean joined) {
        OptionalLong after = values.takeIfGiven("after");
        if (after.orElse(0) < 0) throw malformed("after", "must be a position, 0 or more");
        if (after.isPresent() && values.isEmpty()) return new SourceLine.NothingNew(after.getAsLong(), next);
        OptionalLong number = values.takeIfGiven("number");
        ControlRecord content = content();
        if (after.isEmpty() && number.isEmpty() && content instanceof ControlRecord.FollowUpEnded ended)
            return new SourceLine.FollowUpEnd(ended.turn().position(), ended.outcome(), ended.reason(), next);
        return new SourceRecord(content, after, number, next, joined);
    }

    private ControlRecord content() {
        if (values.has("keyClosed")) return closedKey();
        if (values.has("ruleSet")) return new ControlRecord.RuleAdded(values.take("ruleSet", Rule.class));
        if (values.has("ruleRemoved")) return removedRule();
        if (values.has("followUpEnded")) return endOfFollowUp();
        if (values.has("row")) return row();
        throw malformed("line", "is no event, so it needs keyClosed, ruleSet, ruleRemoved, followUpEnded or row");
    }

    private ControlRecord closedKey() {
        String key = values.take("keyClosed", String.class);
        // The store's own keys are a zero, a word and a colon before what a caller gave.
        Limits.validateKey(key.startsWith("\0") ? key.substring(key.indexOf(':') + 1) : key);
        return new ControlRecord.KeyClosed(key, values.take("declined", Declined.class));
    }

    private ControlRecord removedRule() {
        String name = values.take("ruleRemoved", String.class);
        Limits.validateRuleName(name);
        return new ControlRecord.RuleRemoved(name);
    }

    private ControlRecord endOfFollowUp() {
        long position = values.take("followUpEnded", Long.class);
        String given = values.has("outcome") ? values.take("outcome", String.class) : "";
        String reason = values.has("reason") ? values.takeText("reason", MOST_REASON_BYTES) : "";
        for (Outcome outcome : Outcome.values()) {
            if (outcome.name().toLowerCase(Locale.ROOT).equals(given))
                return SourceRecord.endOfFollowUp(position, outcome, reason);
        }
        throw malformed("outcome", "must be committed, dropped, declined, retried or dismissed");
    }

    private ControlRecord row() {
        if (values.take("format", Long.class) > EntryFormat.NEWEST)
            throw malformed("format", "is that of a newer release; import with the release that made the export");
        byte[] key = bytes("row");
        ControlRecord row =
                values.has("value") ? new ControlRecord.RowSet(key, bytes("value")) : new ControlRecord.RowRemoved(key);
        if (!RecordFormat.checksumOf(row).equals(values.take("checksum", String.class))
                || !(SourceRecord.portable(row) instanceof ControlRecord portable))
            throw malformed("row", "is not as an export wrote it; export it again");
        return portable;
    }

    private byte[] bytes(String field) {
        byte[] bytes = base64(values.take(field, String.class), field);
        if (bytes.length == 0) throw malformed(field, "is empty; export it again");
        return bytes;
    }

    private static SourceLine rules(JsonParser json) throws IOException {
        Map<String, Rule> rules = new HashMap<>();
        expect(json, JsonToken.START_ARRAY, "rules", "a list of rules");
        while (json.nextToken() != JsonToken.END_ARRAY) {
            Rule rule = rule(json, "rules");
            if (rules.put(rule.name(), rule) != null) throw malformed("rules", "has " + rule.name() + " twice");
            if (rules.size() > Limits.RULES) throw malformed("rules", "may number " + Limits.RULES + " at most");
        }
        return new SourceLine.Rules(List.copyOf(rules.values()));
    }

    static Rule rule(JsonParser json, String name) throws IOException {
        Map<String, String> texts = new HashMap<>();
        Map<String, List<String>> types = new HashMap<>();
        Long atMost = null;
        boolean sum = false;
        var fields = LineFields.ofObject(json, name, "name", "tag", "tagPrefix", "taken", "returned", "atMost", "sum");
        for (String field = fields.next(); field != null; field = fields.next()) {
            switch (field) {
                case "taken", "returned" -> types.put(field, strings(json, field));
                case "sum" -> sum = flag(json, field);
                case "atMost" -> atMost = whole(json, field);
                default -> texts.put(field, string(json, field));
            }
        }
        String prefix = texts.get("tagPrefix");
        if (texts.containsKey("tag") == (prefix != null)) throw malformed(name, "a rule needs either tag or tagPrefix");
        if (atMost == null && !sum) throw malformed("atMost", "is missing; say how high a balance may go");
        var rule = new Rule(
                texts.getOrDefault("name", ""),
                prefix != null ? prefix : texts.getOrDefault("tag", ""),
                prefix != null,
                types.getOrDefault("taken", List.of()),
                types.getOrDefault("returned", List.of()),
                atMost == null ? Limit.UNBOUNDED : atMost,
                sum);
        Limits.validate(new RuleChange(rule.name(), rule, name));
        return rule;
    }
}
