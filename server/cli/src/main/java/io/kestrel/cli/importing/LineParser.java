package io.kestrel.cli.importing;

import static io.kestrel.cli.importing.LineValues.base64;
import static io.kestrel.cli.importing.LineValues.expect;
import static io.kestrel.cli.importing.LineValues.flag;
import static io.kestrel.cli.importing.LineValues.positive;
import static io.kestrel.cli.importing.LineValues.string;
import static io.kestrel.cli.importing.LineValues.strings;
import static io.kestrel.model.InvalidRequestException.malformed;
import static io.kestrel.model.Invariants.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.kestrel.cli.remote.EventFormat;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Picked;
import io.kestrel.model.Query;
import io.kestrel.node.importing.SourceEvent;
import io.kestrel.node.importing.SourceLine;
import io.kestrel.node.importing.SourceLine.Next;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads lines as {@link EventFormat} writes them, for one thread. It guesses nothing: a field that is unknown, repeated or of
 * another kind is an error, since what an import drops is lost for good. A field that is {@code null} counts as absent.
 */
final class LineParser {
    private static final List<String> EVENT_FIELDS = List.of(
            "position",
            "cursor",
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
            "picked",
            "writer");
    private static final String MORE = "more";
    private static final String MORE_EVENTS = "moreEvents";
    private static final String JOINED = "joined";
    private static final List<String> FIELDS = withThoseOfRecords(EVENT_FIELDS);
    private static final List<String> NOT_IN_A_FOLLOW_UP = withThoseOfRecords(
            List.of("position", "cursor", "timestamp", "key", "appendSize", "followUp", "picked", "writer"));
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
            json.nextToken();
            SourceLine event = sourceLine(json);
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

        @Nullable
        Picked picked;

        String writer = "";
        Next next = Next.UNSAID;
        boolean joined;

        /** One of the line's fields that only an event has. */
        @Nullable
        String eventField;

        /** Null unless the line has a field that only a record has. */
        @Nullable
        RecordFields record;

        void announce(Next said) {
            if (next != Next.UNSAID) throw malformed(MORE_EVENTS, "does not go with more; leave it out");
            next = said;
        }
    }

    private static List<String> withThoseOfRecords(List<String> fields) {
        return Stream.of(fields, List.of(MORE, MORE_EVENTS, JOINED), RecordFields.NAMES)
                .flatMap(List::stream)
                .toList();
    }

    private SourceLine sourceLine(JsonParser json) throws IOException {
        var envelope = new Envelope();
        Event event = event(json, envelope, List.of());
        long recordsBefore = 0;
        if (envelope.record != null) {
            if (envelope.eventField == null) return envelope.record.toLine(envelope.next, envelope.joined);
            recordsBefore = envelope.record.recordsBeforeAnEventWith(envelope.eventField);
        }
        if (envelope.timestamp == null) throw malformed("timestamp", "is missing; " + Times.HINT);
        var source = SourceEvent.of(
                envelope.position, millisOf(envelope.timestamp), envelope.key, envelope.appendSize, event);
        if (!envelope.writer.isEmpty()) source = source.writtenBy(envelope.writer);
        if (envelope.next != Next.UNSAID || envelope.joined || recordsBefore > 0)
            source = source.withMarks(recordsBefore, envelope.next, envelope.joined);
        if (envelope.picked != null) source = source.withPicked(envelope.picked);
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
            if (EVENT_FIELDS.contains(field)) envelope.eventField = field;
            switch (field) {
                case MORE -> {
                    if (flag(json, field)) envelope.announce(Next.RECORD);
                }
                case MORE_EVENTS -> envelope.announce(flag(json, field) ? Next.EVENT : Next.NOTHING);
                case JOINED -> envelope.joined = flag(json, field);
                case "position" -> envelope.position = positive(json, field);
                // Reads give it. An import begins a history of its own, in which cursors are positions.
                case "cursor" -> positive(json, field);
                case "appendSize" -> envelope.appendSize = positive(json, field);
                case "timestamp" -> envelope.timestamp = string(json, field);
                case "writer" -> envelope.writer = string(json, field);
                case "key" -> envelope.key = string(json, field);
                case "followUp" -> envelope.followUp = followUp(json);
                case "picked" -> envelope.picked = picked(json);
                case "type" -> type = string(json, field);
                case "tags" -> tags = strings(json, field);
                case "id" -> id = uuid(string(json, field));
                case "metadata" -> metadata = metadata(json);
                case "amounts" -> amounts = amounts(json);
                case "data", "dataBase64" -> {
                    if (data != null) throw malformed(field, "cannot be given too; use either data or dataBase64");
                    data = field.equals("data") ? data(json) : Data.wrap(base64(string(json, field), field));
                }
                default -> {
                    if (envelope.record == null) envelope.record = new RecordFields();
                    envelope.record.read(field, json);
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

    private static Picked picked(JsonParser json) throws IOException {
        Map<String, List<String>> names = new HashMap<>();
        for (var fields = LineFields.ofObject(json, "picked", "pools", "tags"); fields.next() instanceof String field; )
            names.put(field, strings(json, "picked." + field));
        return new Picked(names.getOrDefault("pools", List.of()), names.getOrDefault("tags", List.of()));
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

    static String excerpt(String text) {
        return EventFormat.printable(text.length() > LONGEST_ECHO ? text.substring(0, LONGEST_ECHO) + "..." : text);
    }
}
