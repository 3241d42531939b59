package io.kestrel.cli.importing;

import static io.kestrel.model.InvalidRequestException.malformed;
import static io.kestrel.model.InvalidRequestException.tooLarge;

import io.kestrel.model.Limits;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/** The values of an object whose fields say what kind it is. That kind takes those that it needs, and none may be left. */
final class FieldValues {
    private final String path;
    private final SequencedMap<String, Object> values = new LinkedHashMap<>();

    /** @param path comes before a field's name in a message */
    FieldValues(String path) {
        this.path = path;
    }

    void put(String field, Object value) {
        values.put(field, value);
    }

    boolean has(String field) {
        return values.containsKey(field);
    }

    String firstField() {
        return values.sequencedKeySet().getFirst();
    }

    boolean isEmpty() {
        return values.isEmpty();
    }

    <T> T take(String field, Class<T> type) {
        Object value = values.remove(field);
        if (value == null) throw malformed(path + field, "is missing");
        return type.cast(value);
    }

    String takeText(String field, int mostBytes) {
        String text = take(field, String.class);
        if (Limits.utf8Bytes(path + field, text) > mostBytes)
            throw tooLarge(path + field, "may have " + mostBytes + " bytes");
        return text;
    }

    OptionalLong takeIfGiven(String field) {
        return has(field) ? OptionalLong.of(take(field, Long.class)) : OptionalLong.empty();
    }

    boolean takeFlag(String field) {
        return has(field) && take(field, Boolean.class);
    }

    void requireAllTaken() {
        if (!isEmpty()) throw malformed(path + firstField(), "does not go with the other fields; leave it out");
    }
}
