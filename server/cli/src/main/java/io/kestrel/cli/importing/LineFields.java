package io.kestrel.cli.importing;

import static io.kestrel.model.InvalidRequestException.malformed;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks the fields of one JSON object. It refuses one that is unknown or repeated, and skips one that is null. */
final class LineFields {
    private final JsonParser json;
    private final List<String> known;
    private int seen;

    /** The parser is at the object's first field, or at its end. */
    LineFields(JsonParser json, List<String> known) {
        this.json = json;
        this.known = known;
    }

    /** The parser is at the value of the field {@code name}. */
    static LineFields ofObject(JsonParser json, String name, String... known) throws IOException {
        if (json.currentToken() != JsonToken.START_OBJECT) throw malformed(name, "must be a JSON object");
        json.nextToken();
        return new LineFields(json, List.of(known));
    }

    /** Moves to the next field's value, which the caller must read, and returns its name. Null at the end. */
    @Nullable
    String next() throws IOException {
        while ((seen == 0 ? json.currentToken() : json.nextToken()) == JsonToken.FIELD_NAME) {
            String field = json.currentName();
            int number = known.indexOf(field);
            if (number < 0)
                throw malformed(LineParser.excerpt(field), "is not a known field; use " + String.join(", ", known));
            if ((seen & (1 << number)) != 0) throw malformed(field, "is given twice");
            seen |= 1 << number;
            if (json.nextToken() != JsonToken.VALUE_NULL) return field;
        }
        return null;
    }
}
