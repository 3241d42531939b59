package io.kestrel.cli.importing;

import static io.kestrel.model.InvalidRequestException.malformed;
import static io.kestrel.model.Invariants.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.kestrel.cli.remote.EventFormat;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded.Outcome;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.node.importing.SourceEvent;
import io.kestrel.node.importing.SourceLine;
import io.kestrel.protocol.text.TextFiles;
import io.kestrel.protocol.text.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Reads lines as {@link EventFormat} writes them, for one thread. It guesses nothing: a field that is unknown, repeated or of
 * another kind is an error, since what an import drops is lost for good. A field that is {@code null} counts as absent.
 */
final class LineParser {
    private static final List<String> FIELDS = List.of(
            "position",
            "timestamp",
            "type",
            "tags",
            "data",
            "key",
            "appendSize",
            "id",
            "metadata",
            "dataBase64",
            "amounts",
            "followUp",
            "writer");
    private static final List<String> NOT_IN_A_FOLLOW_UP =
            List.of("position", "timestamp", "key", "appendSize", "followUp", "writer");
    private static final String ENDED = "followUpEnded";
    private static final String RULES = "rules";
    private static final int LONGEST_ECHO = 200;
    private static final char BYTE_ORDER_MARK = 0xFEFF;

    /** Not shared, because a factory's table of field names would be a point of contention. */
    private final JsonFactory factory = new JsonFactory();

    /** Given bytes, Jackson would guess at UTF-16 and let overlong UTF-8 through. */
    private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();

    private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();

    private char[] line = new char[4096];
    private ByteBuffer dataBytes = ByteBuffer.allocate(line.length);

    /**
     * Null for a blank line.
     *
     * @throws InvalidRequestException which names the field and the fix
     */
    @Nullable
    SourceLine parse(byte[] bytes, int from, int to) {
        if (line.length < to - from) {
            line = new char[to - from];
            dataBytes = ByteBuffer.allocate(line.length);
        }
        CharBuffer text = CharBuffer.wrap(line);
        if (decoder.reset()
                .decode(ByteBuffer.wrap(bytes, from, to - from), text, true)
                .isError()) throw notUtf8();
        if (text.position() > 0 && line[0] == BYTE_ORDER_MARK) line[0] = ' ';
        try (JsonParser json = factory.createParser(line, 0, text.position())) {
            if (json.nextToken() == null) return null;
            expect(json, JsonToken.START_OBJECT, "line", "a JSON object");
            SourceLine event = switch (json.nextFieldName()) {
                case ENDED -> followUpEnd(json);
                case RULES -> rules(json);
                case null, default -> sourceEvent(json);
            };
            if (json.nextToken() != null)
                throw malformed("line", "has more after its event; give each a line of its own");
            return event;
        } catch (JsonProcessingException e) {
            if (TextFiles.hasNul(text.flip().toString())) throw notUtf8();
            throw malformed("line", "is not valid JSON: " + excerpt(String.valueOf(e.getOriginalMessage())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** What a line says beside its event. */
    private static final class Envelope {
        long position;
        long appendSize = 1;

        @Nullable
        String timestamp;

        @Nullable
        String key;

        @Nullable
        FollowUp followUp;

        String writer = "";
    }

    private SourceEvent sourceEvent(JsonParser json) throws IOException {
        var envelope = new Envelope();
        Event event = event(json, envelope, List.of());
        if (envelope.timestamp == null) throw malformed("timestamp", "is missing; " + Times.HINT);
        var source = SourceEvent.of(
                envelope.position, millisOf(envelope.timestamp), envelope.key, envelope.appendSize, event);
        if (!envelope.writer.isEmpty()) source = source.writtenBy(envelope.writer);
        return envelope.followUp == null ? source : source.followedBy(envelope.followUp);
    }

    /** The parser is at the object's first field. */
    private Event event(JsonParser json, Envelope envelope, List<String> misplaced) throws IOException {
        String type = "";
        List<String> tags = List.of();
        Data data = null;
        UUID id = null;
        Map<String, String> metadata = Map.of();
        Map<String, Long> amounts = Map.of();
        var fields = new LineFields(json, FIELDS);
        for (String field = fields.next(); field != null; field = fields.next()) {
            if (misplaced.contains(field)) throw malformed(field, "is no field of a follow-up's event; leave it out");
            switch (field) {
                case "position" -> envelope.position = positive(json, field);
                case "appendSize" -> envelope.appendSize = positive(json, field);
                case "timestamp" -> envelope.timestamp = string(json, field);
                case "writer" -> envelope.writer = string(json, field);
                case "key" -> envelope.key = string(json, field);
                case "followUp" -> envelope.followUp = followUp(json);
                case "type" -> type = string(json, field);
                case "tags" -> tags = strings(json, field);
                case "id" -> id = uuid(string(json, field));
                case "metadata" -> metadata = metadata(json);
                case "amounts" -> amounts = amounts(json);
                default -> {
                    if (data != null) throw malformed(field, "cannot be given too; use either data or dataBase64");
                    data = field.equals("data") ? data(json) : base64(string(json, field));
                }
            }
        }
        return new Event(type, tags, data == null ? Data.EMPTY : data, id, metadata, amounts);
    }

    private FollowUp followUp(JsonParser json) throws IOException {
        long afterMillis = 0;
        List<Event> events = new ArrayList<>();
        Query unless = null;
        for (var fields = LineFields.ofObject(json, "followUp", "afterMillis", "events", "unless");
                fields.next() instanceof String field; ) {
            switch (field) {
                case "afterMillis" -> afterMillis = positive(json, "followUp.afterMillis");
                case "unless" -> unless = query(json);
                default -> {
                    expect(json, JsonToken.START_ARRAY, "followUp.events", "a list of events");
                    while (json.nextToken() != JsonToken.END_ARRAY) {
                        expect(json, JsonToken.START_OBJECT, "followUp.events", "a list of events");
                        json.nextToken();
                        events.add(event(json, new Envelope(), NOT_IN_A_FOLLOW_UP));
                    }
                }
            }
        }
        return new FollowUp(Duration.ofMillis(afterMillis), events, unless);
    }

    private static Query query(JsonParser json) throws IOException {
        List<Query.Item> items = new ArrayList<>();
        for (var query = LineFields.ofObject(json, "followUp.unless", "items"); query.next() != null; ) {
            expect(json, JsonToken.START_ARRAY, "followUp.unless.items", "a list");
            while (json.nextToken() != JsonToken.END_ARRAY) {
                Map<String, List<String>> names = new HashMap<>();
                for (var item = LineFields.ofObject(json, "followUp.unless.items", "types", "tags");
                        item.next() instanceof String field; ) names.put(field, strings(json, field));
                items.add(
                        new Query.Item(names.getOrDefault("types", List.of()), names.getOrDefault("tags", List.of())));
            }
        }
        return new Query(items);
    }

    private static SourceLine followUpEnd(JsonParser json) throws IOException {
        long position = 0;
        Map<String, String> texts = new HashMap<>();
        for (var fields = new LineFields(json, List.of(ENDED, "outcome", "reason"));
                fields.next() instanceof String field; ) {
            if (field.equals(ENDED)) position = positive(json, field);
            else texts.put(field, string(json, field));
        }
        for (Outcome outcome : Outcome.values()) {
            if (outcome.name().toLowerCase(Locale.ROOT).equals(texts.get("outcome")))
                return new SourceLine.FollowUpEnd(position, outcome, texts.getOrDefault("reason", ""));
        }
        throw malformed("outcome", "must be committed, dropped or declined");
    }

    private static SourceLine rules(JsonParser json) throws IOException {
        Map<String, Rule> rules = new HashMap<>();
        for (var fields = new LineFields(json, List.of(RULES)); fields.next() != null; ) {
            expect(json, JsonToken.START_ARRAY, RULES, "a list of rules");
            while (json.nextToken() != JsonToken.END_ARRAY) {
                Rule rule = rule(json);
                Limits.validate(new RuleChange(rule.name(), rule, RULES));
                if (rules.put(rule.name(), rule) != null) throw malformed(RULES, "has " + rule.name() + " twice");
                if (rules.size() > Limits.RULES) throw malformed(RULES, "may number " + Limits.RULES + " at most");
            }
        }
        return new SourceLine.Rules(List.copyOf(rules.values()));
    }

    private static Rule rule(JsonParser json) throws IOException {
        Map<String, String> texts = new HashMap<>();
        Map<String, List<String>> types = new HashMap<>();
        Long atMost = null;
        boolean sum = false;
        var fields = LineFields.ofObject(json, RULES, "name", "tag", "tagPrefix", "taken", "returned", "atMost", "sum");
        for (String field = fields.next(); field != null; field = fields.next()) {
            switch (field) {
                case "taken", "returned" -> types.put(field, strings(json, field));
                case "sum" -> sum = json.getBooleanValue();
                case "atMost" -> {
                    expect(json, JsonToken.VALUE_NUMBER_INT, field, "a whole number");
                    atMost = json.getLongValue();
                }
                default -> texts.put(field, string(json, field));
            }
        }
        String prefix = texts.get("tagPrefix");
        if (texts.containsKey("tag") == (prefix != null)) throw malformed(RULES, "each needs either tag or tagPrefix");
        if (atMost == null && !sum) throw malformed("atMost", "is missing; say how high a balance may go");
        return new Rule(
                texts.getOrDefault("name", ""),
                prefix != null ? prefix : texts.getOrDefault("tag", ""),
                prefix != null,
                types.getOrDefault("taken", List.of()),
                types.getOrDefault("returned", List.of()),
                atMost == null ? Limit.UNBOUNDED : atMost,
                sum);
    }

    /** An object or a list is taken as the line spells it, which spares an exporter the quoting. */
    private Data data(JsonParser json) throws IOException {
        if (json.currentToken().isStructStart()) {
            int from = (int) json.currentTokenLocation().getCharOffset();
            int to = (int) json.skipChildren().currentTokenLocation().getCharOffset() + 1;
            return Data.of(new String(line, from, to - from));
        }
        expect(json, JsonToken.VALUE_STRING, "data", "a string, an object or a list");
        CharBuffer text = CharBuffer.wrap(json.getTextCharacters(), json.getTextOffset(), json.getTextLength());
        if (encoder.reset().encode(text, dataBytes.clear(), true).isError())
            throw malformed("data", "holds half of a surrogate pair; give valid Unicode");
        check(!text.hasRemaining(), "a string is no longer than the line that spells it");
        return Data.wrap(Arrays.copyOf(dataBytes.array(), dataBytes.position()));
    }

    private static InvalidRequestException notUtf8() {
        return malformed("line", TextFiles.NOT_UTF_8 + ", and give binary data as dataBase64");
    }

    /** The log keeps milliseconds, so finer digits are dropped. */
    private static long millisOf(String timestamp) {
        try {
            return Times.parse(timestamp).toEpochMilli();
        } catch (DateTimeException e) {
            throw malformed("timestamp", "'" + excerpt(timestamp) + "' " + e.getMessage());
        } catch (ArithmeticException _) {
            throw malformed("timestamp", "must lie between 1970 and now");
        }
    }

    private static Data base64(String text) {
        try {
            return Data.wrap(Base64.getDecoder().decode(text));
        } catch (IllegalArgumentException e) {
            throw malformed("dataBase64", "is not base64; use the standard alphabet with no line breaks");
        }
    }

    private static List<String> strings(JsonParser json, String field) throws IOException {
        expect(json, JsonToken.START_ARRAY, field, "a list of strings");
        List<String> tags = new ArrayList<>(4);
        while (json.nextToken() != JsonToken.END_ARRAY) {
            expect(json, JsonToken.VALUE_STRING, field, "a list of strings");
            tags.add(json.getText());
        }
        return tags;
    }

    private static Map<String, String> metadata(JsonParser json) throws IOException {
        expect(json, JsonToken.START_OBJECT, "metadata", "an object of strings");
        Map<String, String> metadata = new HashMap<>();
        while (json.nextFieldName() instanceof String name) {
            json.nextToken();
            expect(json, JsonToken.VALUE_STRING, "metadata", "an object of strings");
            if (metadata.put(name, json.getText()) != null)
                throw malformed("metadata", "has " + excerpt(name) + " twice");
            Limits.validateMetadataCount(metadata.size());
        }
        return metadata;
    }

    private static Map<String, Long> amounts(JsonParser json) throws IOException {
        expect(json, JsonToken.START_OBJECT, "amounts", "an object of whole numbers");
        Map<String, Long> amounts = new HashMap<>();
        while (json.nextFieldName() instanceof String tag) {
            json.nextToken();
            expect(json, JsonToken.VALUE_NUMBER_INT, "amounts", "an object of whole numbers");
            if (amounts.put(tag, json.getLongValue()) != null)
                throw malformed("amounts", "has " + excerpt(tag) + " twice");
            Limits.validateAmountCount(amounts.size());
        }
        return amounts;
    }

    private static UUID uuid(String text) {
        try {
            // The JDK also takes short groups and signs, and would give them another spelling.
            UUID id = UUID.fromString(text);
            if (id.toString().equalsIgnoreCase(text)) return id;
        } catch (IllegalArgumentException _) {
            // The same message serves.
        }
        throw malformed(
                "id", "must be a UUID such as 0190a3c2-5e7b-7c3d-9f10-2b6a8d4e1f00; put other ids into the metadata");
    }

    private static long positive(JsonParser json, String field) throws IOException {
        if (json.currentToken() != JsonToken.VALUE_NUMBER_INT || json.getLongValue() < 1)
            throw malformed(field, "must be a whole number, 1 or more");
        return json.getLongValue();
    }

    private static String string(JsonParser json, String field) throws IOException {
        expect(json, JsonToken.VALUE_STRING, field, "a string");
        return json.getText();
    }

    private static void expect(JsonParser json, JsonToken token, String field, String wanted) {
        if (json.currentToken() != token) throw malformed(field, "must be " + wanted);
    }

    static String excerpt(String text) {
        return EventFormat.printable(text.length() > LONGEST_ECHO ? text.substring(0, LONGEST_ECHO) + "..." : text);
    }
}
