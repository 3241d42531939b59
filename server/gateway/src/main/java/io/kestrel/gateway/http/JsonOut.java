package io.kestrel.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.google.protobuf.UnsafeByteOperations;
import io.kestrel.model.Cursors;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes JSON to a response as it goes, so that a body of any length needs no more than a buffer. */
final class JsonOut {
    // Always three decimals, so that timestamps sort as text too.
    private static final DateTimeFormatter TIMESTAMP = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);
    private static final int SPARE_BUFFERS = 32;
    private static final JsonFactory FACTORY = JsonFactory.builder()
            // By default each thread keeps its buffers, and each subscriber has a thread.
            .recyclerPool(JsonRecyclerPools.newBoundedPool(SPARE_BUFFERS))
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .disable(StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
            .build()
            .setRootValueSeparator("");

    private final JsonGenerator json;
    private final @Nullable Cursors cursors;

    private interface Write {
        void run() throws IOException;
    }

    JsonOut(OutputStream out) {
        this(out, null);
    }

    /** @param cursors null if they are not known, and none is then written */
    JsonOut(OutputStream out, @Nullable Cursors cursors) {
        this.cursors = cursors;
        try {
            json = FACTORY.createGenerator(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    JsonOut object(Runnable fields) {
        write(json::writeStartObject);
        fields.run();
        return write(json::writeEndObject);
    }

    JsonOut array(Runnable elements) {
        write(json::writeStartArray);
        elements.run();
        return write(json::writeEndArray);
    }

    JsonOut name(String name) {
        return write(() -> json.writeFieldName(name));
    }

    /** Takes null, a string, a number, a boolean, or a list or map of these. Anything else is written as its text. */
    JsonOut field(String name, @Nullable Object value) {
        return name(name).value(value);
    }

    /** The position that an object is about, and beside it the {@code cursor}, which is what callers store and send back. */
    JsonOut position(String name, Position position) {
        return field(name, position).cursor("cursor", position);
    }

    JsonOut cursor(String name, Position position) {
        return cursors == null ? this : field(name, cursors.cursorOf(position));
    }

    /** For a comment in a stream of events. */
    JsonOut rawCursor(Position position) {
        return cursors == null ? this : raw(Long.toString(cursors.cursorOf(position)));
    }

    /** The fields of an event, without its position. */
    JsonOut eventFields(Event event) {
        field("type", event.type()).field("tags", event.tags());
        byte[] data = event.data().sharedArray();
        if (UnsafeByteOperations.unsafeWrap(data).isValidUtf8())
            name("data").write(() -> json.writeUTF8String(data, 0, data.length));
        else field("dataBase64", Base64.getEncoder().encodeToString(data));
        if (event.id() != null) field("id", event.id());
        if (!event.metadata().isEmpty()) field("metadata", new TreeMap<>(event.metadata()));
        if (!event.amounts().isEmpty()) field("amounts", new TreeMap<>(event.amounts()));
        return this;
    }

    /** Those, and what the store has added but for its position. */
    JsonOut storedFields(StoredEvent stored) {
        eventFields(stored.event()).field("timestamp", stored.timestamp());
        return stored.writer().isEmpty() ? this : field("writer", stored.writer());
    }

    JsonOut event(StoredEvent stored) {
        return event(stored, false);
    }

    /** Programs compare the events of different queries, so the one field that depends on the query is given only on request. */
    JsonOut event(StoredEvent stored, boolean wholeAppends) {
        return object(() -> {
            position("position", stored.position()).storedFields(stored);
            if (wholeAppends) field("lastOfAppend", stored.lastOfAppend());
        });
    }

    JsonOut raw(String text) {
        return write(() -> json.writeRaw(text));
    }

    /** Passes on what it holds, which then ends between two values. */
    void flush() {
        write(json::flush);
    }

    void close() {
        write(json::close);
    }

    private JsonOut value(@Nullable Object value) {
        return switch (value) {
            case null -> write(json::writeNull);
            case Position position -> write(() -> json.writeNumber(position.value()));
            case Boolean flag -> write(() -> json.writeBoolean(flag));
            case Double fraction -> write(() -> json.writeNumber(fraction));
            case Float fraction -> write(() -> json.writeNumber(fraction));
            case Instant time -> value(TIMESTAMP.format(time));
            case BigInteger sum -> write(() -> json.writeNumber(sum));
            case Number whole -> write(() -> json.writeNumber(whole.longValue()));
            case Collection<?> list -> array(() -> list.forEach(this::value));
            case Map<?, ?> map -> object(() -> map.forEach((name, entry) -> field(String.valueOf(name), entry)));
            default -> write(() -> json.writeString(value.toString()));
        };
    }

    private JsonOut write(Write step) {
        try {
            step.run();
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
