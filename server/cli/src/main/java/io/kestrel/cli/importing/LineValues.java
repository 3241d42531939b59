package io.kestrel.cli.importing;

import static io.kestrel.model.InvalidRequestException.malformed;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Reads the value that a parser is at, and refuses one of another kind in the name of its field. */
final class LineValues {
    private LineValues() {}

    static List<String> strings(JsonParser json, String field) throws IOException {
        expect(json, JsonToken.START_ARRAY, field, "a list of strings");
        List<String> tags = new ArrayList<>(4);
        while (json.nextToken() != JsonToken.END_ARRAY) {
            expect(json, JsonToken.VALUE_STRING, field, "a list of strings");
            tags.add(json.getText());
        }
        return tags;
    }

    static long positive(JsonParser json, String field) throws IOException {
        if (json.currentToken() != JsonToken.VALUE_NUMBER_INT || json.getLongValue() < 1)
            throw malformed(field, "must be a whole number, 1 or more");
        return json.getLongValue();
    }

    static String string(JsonParser json, String field) throws IOException {
        expect(json, JsonToken.VALUE_STRING, field, "a string");
        return json.getText();
    }

    static void expect(JsonParser json, JsonToken token, String field, String wanted) {
        if (json.currentToken() != token) throw malformed(field, "must be " + wanted);
    }

    static long whole(JsonParser json, String field) throws IOException {
        expect(json, JsonToken.VALUE_NUMBER_INT, field, "a whole number");
        return json.getLongValue();
    }

    static boolean flag(JsonParser json, String field) throws IOException {
        if (!json.currentToken().isBoolean()) throw malformed(field, "must be true or false");
        return json.getBooleanValue();
    }

    static byte[] base64(String text, String field) {
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException _) {
            throw malformed(field, "is not base64; use the standard alphabet with no line breaks");
        }
    }
}
