package io.kestrel.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.protocol.text.TextFiles;
import io.kestrel.protocol.text.Times;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A strict cursor over a JSON request. It reads only what its caller expects next, so nothing is coerced or skipped and
 * only an event's data nests deeper than the schema. Every fault becomes an {@link InvalidRequestException} that names the field.
 * A field that is {@code null} counts as absent.
 */
final class JsonIn {
    /** Outside the events' data, which has a limit in bytes. */
    private static final int MOST_TOKENS =
            Limits.EVENTS_PER_APPEND * (Limits.TAGS_PER_EVENT + 2 * Limits.METADATA_ENTRIES + 32);

    private static final int LONGEST_ECHO = 200;
    private static final String FAR_OVER = "is far over the limits; make it smaller";
    private static final String LONE_SURROGATE = "holds half of a surrogate pair; send valid Unicode";
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(2 * Limits.DATA_BYTES)
                    .build())
            .build();

    private final JsonParser parser;
    private final String name;
    private int tokens;

    private JsonIn(JsonParser parser, String name) {
        this.parser = parser;
        this.name = name;
    }

    /** @param name what to call the whole document in a message */
    static <T> T parse(String name, byte[] json, Function<JsonIn, T> reader) {
        int from = TextFiles.markBytes(json);
        // Given bytes, Jackson would guess at UTF-16 and let overlong UTF-8 through.
        var text = new InputStreamReader(
                new ByteArrayInputStream(json, from, json.length - from), StandardCharsets.UTF_8.newDecoder());
        try (JsonParser parser = FACTORY.createParser(text)) {
            JsonIn in = new JsonIn(parser, name);
            in.advance();
            T value = reader.apply(in);
            if (in.advance() != null) throw in.malformed("has more after its JSON value; send just one");
            return value;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Enters an object, and yields the name of each field with the cursor on its value. Any other name is Invalid. */
    Iterable<String> fields(String... known) {
        expect(JsonToken.START_OBJECT, "an object with the fields " + String.join(", ", known));
        return () -> new Iterator<>() {
            @Override
            public boolean hasNext() {
                while (advance() != JsonToken.END_OBJECT) {
                    if (!Arrays.asList(known).contains(fieldName())) {
                        throw malformed(
                                "is not a known field; use " + (known.length == 0 ? "none" : String.join(", ", known)));
                    }
                    if (advance() != JsonToken.VALUE_NULL) return true;
                }
                return false;
            }

            @Override
            public String next() {
                return fieldName();
            }
        };
    }

    <T> List<T> list(int most, Function<JsonIn, T> element) {
        expect(JsonToken.START_ARRAY, "a list, as in [...]");
        List<T> list = new ArrayList<>();
        while (advance() != JsonToken.END_ARRAY) {
            if (list.size() == most) throw tooLarge("is one too many; the list may hold " + most);
            list.add(element.apply(this));
        }
        return list;
    }

    List<String> strings() {
        return list(Limits.QUERY_NAMES, JsonIn::string);
    }

    Map<String, String> stringMap(int most) {
        return map(most, "an object of strings", JsonIn::string);
    }

    Map<String, Long> numberMap(int most, String wanted) {
        return map(most, "an object of whole numbers", in -> in.wholeNumber(wanted));
    }

    private <T> Map<String, T> map(int most, String wanted, Function<JsonIn, T> value) {
        expect(JsonToken.START_OBJECT, wanted);
        Map<String, T> map = new HashMap<>();
        while (advance() != JsonToken.END_OBJECT) {
            if (map.size() == most) throw tooLarge("is one too many; there may be " + most);
            advance();
            map.put(fieldName(), value.apply(this));
        }
        return map;
    }

    String string() {
        expect(JsonToken.VALUE_STRING, "a string");
        try {
            String text = parser.getText();
            if (hasLoneSurrogate(text)) throw malformed(LONE_SURROGATE);
            return text;
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    /** A string's content, or an object or a list as compact JSON. Numbers keep their spelling, so none loses a digit. */
    String stringOrJson(int mostChars) {
        if (parser.currentToken() == JsonToken.VALUE_STRING) return string();
        if (!parser.isExpectedStartObjectToken()) expect(JsonToken.START_ARRAY, "a string, an object or a list");
        String field = path();
        var text = new StringWriter();
        try (JsonGenerator copy = FACTORY.createGenerator(text)) {
            copyToken(copy);
            while (!copy.getOutputContext().inRoot()) {
                parser.nextToken();
                copyToken(copy);
                if (text.getBuffer().length() > mostChars)
                    throw InvalidRequestException.tooLarge(field, "is over " + mostChars + " bytes; make it smaller");
            }
        } catch (IOException e) {
            throw unreadable(e);
        }
        String json = text.toString();
        if (hasLoneSurrogate(json)) throw malformed(LONE_SURROGATE);
        return json;
    }

    private void copyToken(JsonGenerator copy) throws IOException {
        if (parser.currentToken().isNumeric()) copy.writeNumber(parser.getText());
        else copy.copyCurrentEvent(parser);
    }

    long wholeNumber() {
        return wholeNumber("a whole number from 0 to " + Long.MAX_VALUE);
    }

    /** @param wanted for a field with narrower bounds, so that a refusal names those. The caller checks them. */
    long wholeNumber(String wanted) {
        expect(JsonToken.VALUE_NUMBER_INT, wanted);
        try {
            if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER || parser.getLongValue() < 0) {
                throw malformed("must be " + wanted);
            }
            return parser.getLongValue();
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    Instant instant() {
        try {
            return Times.parse(string());
        } catch (DateTimeException e) {
            throw malformed(String.valueOf(e.getMessage()));
        }
    }

    Position position() {
        return Position.of(wholeNumber());
    }

    boolean flag() {
        if (parser.currentToken() == JsonToken.VALUE_FALSE) return false;
        expect(JsonToken.VALUE_TRUE, "true or false");
        return true;
    }

    InvalidRequestException malformed(String message) {
        return InvalidRequestException.malformed(path(), message);
    }

    private InvalidRequestException tooLarge(String message) {
        return InvalidRequestException.tooLarge(path(), message);
    }

    private String fieldName() {
        try {
            return parser.currentName();
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    private void expect(JsonToken token, String wanted) {
        if (parser.currentToken() != token) throw malformed("must be " + wanted);
    }

    private @Nullable JsonToken advance() {
        if (++tokens > MOST_TOKENS) throw tooLarge(FAR_OVER);
        try {
            return parser.nextToken();
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    private InvalidRequestException unreadable(IOException cause) {
        return switch (cause) {
            case CharacterCodingException _ ->
                InvalidRequestException.malformed(name, TextFiles.NOT_UTF_8 + ", and send binary data as dataBase64");
            case StreamConstraintsException _ -> tooLarge(FAR_OVER);
            case JsonProcessingException syntax ->
                malformed("is not valid JSON: " + shortened(syntax.getOriginalMessage()));
            default -> throw new UncheckedIOException(cause);
        };
    }

    private String path() {
        var path = new StringBuilder();
        for (JsonStreamContext at = parser.getParsingContext(); !at.inRoot(); at = at.getParent()) {
            if (at.inArray() && at.hasCurrentIndex()) path.insert(0, "[" + at.getCurrentIndex() + "]");
            if (at.inObject() && at.hasCurrentName()) path.insert(0, "." + shortened(at.getCurrentName()));
        }
        return path.isEmpty() || path.charAt(0) == '[' ? name + path : path.substring(1);
    }

    private static String shortened(String text) {
        return text.length() > LONGEST_ECHO ? text.substring(0, LONGEST_ECHO) + "..." : text;
    }

    private static boolean hasLoneSurrogate(String text) {
        return text.codePoints().anyMatch(c -> c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE);
    }
}
