package io.kestrel.cli.importing;

import static io.kestrel.model.InvalidRequestException.malformed;
import static io.kestrel.model.Invariants.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.kestrel.cli.remote.EventFormat;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.node.importing.SourceEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Reads lines as {@link EventFormat} writes them, for one thread. It guesses nothing: a field that is unknown, repeated or of
 * another kind is an error, since what an import drops is lost for good. A field that is {@code null} counts as absent.
 */
final class LineParser {
    private static final List<String> FIELDS = List.of(
            "position", "timestamp", "type", "tags", "data", "key", "appendSize", "id", "metadata", "dataBase64");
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
    SourceEvent parse(byte[] bytes, int from, int to) {
        if (line.length < to - from) {
            line = new char[to - from];
            dataBytes = ByteBuffer.allocate(line.length);
        }
        CharBuffer text = CharBuffer.wrap(line);
        if (decoder.reset()
                .decode(ByteBuffer.wrap(bytes, from, to - from), text, true)
                .isError()) throw malformed("line", "is not valid UTF-8; give binary data as dataBase64");
        if (text.position() > 0 && line[0] == BYTE_ORDER_MARK) line[0] = ' ';
        try (JsonParser json = factory.createParser(line, 0, text.position())) {
            if (json.nextToken() == null) return null;
            SourceEvent event = event(json);
            if (json.nextToken() != null)
                throw malformed("line", "has more after its event; give each a line of its own");
            return event;
        } catch (JsonProcessingException e) {
            throw malformed("line", "is not valid JSON: " + excerpt(String.valueOf(e.getOriginalMessage())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private SourceEvent event(JsonParser json) throws IOException {
        expect(json, JsonToken.START_OBJECT, "line", "a JSON object");
        long position = 0;
        long appendSize = 1;
        String timestamp = null;
        String key = null;
        String type = "";
        List<String> tags = List.of();
        Data data = null;
        UUID id = null;
        Map<String, String> metadata = Map.of();
        int seen = 0;
        while (json.nextToken() == JsonToken.FIELD_NAME) {
            String field = json.currentName();
            int number = FIELDS.indexOf(field);
            if (number < 0) throw malformed(excerpt(field), "is not a known field; use " + String.join(", ", FIELDS));
            if ((seen & (1 << number)) != 0) throw malformed(field, "is given twice");
            seen |= 1 << number;
            if (json.nextToken() == JsonToken.VALUE_NULL) continue;
            switch (field) {
                case "position" -> position = positive(json, field);
                case "appendSize" -> appendSize = positive(json, field);
                case "timestamp" -> timestamp = string(json, field);
                case "key" -> key = string(json, field);
                case "type" -> type = string(json, field);
                case "tags" -> tags = tags(json);
                case "id" -> id = uuid(string(json, field));
                case "metadata" -> metadata = metadata(json);
                default -> {
                    if (data != null) throw malformed(field, "cannot be given too; use either data or dataBase64");
                    data = field.equals("data") ? data(json) : base64(string(json, field));
                }
            }
        }
        if (timestamp == null) throw malformed("timestamp", "is missing; " + Timestamps.HINT);
        var event = new Event(type, tags, data == null ? Data.EMPTY : data, id, metadata);
        return SourceEvent.of(position, Timestamps.millisOf(timestamp), key, appendSize, event);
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

    private static Data base64(String text) {
        try {
            return Data.wrap(Base64.getDecoder().decode(text));
        } catch (IllegalArgumentException e) {
            throw malformed("dataBase64", "is not base64; use the standard alphabet with no line breaks");
        }
    }

    private static List<String> tags(JsonParser json) throws IOException {
        expect(json, JsonToken.START_ARRAY, "tags", "a list of strings");
        List<String> tags = new ArrayList<>(4);
        while (json.nextToken() != JsonToken.END_ARRAY) {
            expect(json, JsonToken.VALUE_STRING, "tags", "a list of strings");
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

    private static String excerpt(String text) {
        return EventFormat.printable(text.length() > LONGEST_ECHO ? text.substring(0, LONGEST_ECHO) + "..." : text);
    }
}
