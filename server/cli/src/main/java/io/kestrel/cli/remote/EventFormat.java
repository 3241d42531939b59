package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.Output;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Prints events, one a line. */
public final class EventFormat {
    private EventFormat() {}

    static void print(StoredEvent event, Output output) {
        output.result(() -> forPeople(event), () -> withCursor(event));
    }

    /** @param wholeAppends whether to mark the last match of each append: for people, by an empty line after it */
    static void print(StoredEvent event, boolean wholeAppends, Output output) {
        if (wholeAppends)
            output.result(
                    () -> forPeople(event) + (event.lastOfAppend() ? "\n" : ""),
                    () -> withCursor(event).put("lastOfAppend", event.lastOfAppend()));
        else print(event, output);
    }

    /** For people, who must give commands the cursor where that differs. */
    static String place(Position position) {
        return place(position.value(), position.cursor());
    }

    static String place(long position, long cursor) {
        return cursor == position ? Long.toString(position) : position + " (cursor " + cursor + ")";
    }

    private static ObjectNode withCursor(StoredEvent event) {
        return toJson(event).put("cursor", event.position().cursor());
    }

    private static String forPeople(StoredEvent stored) {
        Event event = stored.event();
        String line = "%s  %s  %s%s  [%s]  %s"
                .formatted(
                        stored.position(),
                        stored.timestamp(),
                        event.type(),
                        stored.writer().isEmpty() ? "" : " by " + stored.writer(),
                        event.tags().stream()
                                .map(tag -> event.amounts().containsKey(tag)
                                        ? tag + "=" + event.amounts().get(tag)
                                        : tag)
                                .collect(Collectors.joining(" ")),
                        text(event.data()).orElse("(" + event.data() + ")"));
        return printable(line).stripTrailing();
    }

    /** Whoever wrote an event must not get to move the reader's cursor, or forge a line. */
    public static String printable(String text) {
        return text.replaceAll("\\p{Cc}", "·");
    }

    /** As {@code kestrel import} reads it. */
    public static ObjectNode toJson(StoredEvent stored) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("position", stored.position().value())
                .put("timestamp", stored.timestamp().toString());
        if (!stored.writer().isEmpty()) json.put("writer", stored.writer());
        return addFields(stored.event(), json);
    }

    static ObjectNode addFields(Event event, ObjectNode json) {
        json.put("type", event.type());
        event.tags().forEach(json.putArray("tags")::add);
        text(event.data())
                .ifPresentOrElse(
                        text -> json.put("data", text),
                        () -> json.put(
                                "dataBase64",
                                Base64.getEncoder().encodeToString(event.data().sharedArray())));
        if (event.id() != null) json.put("id", event.id().toString());
        if (!event.metadata().isEmpty()) new TreeMap<>(event.metadata()).forEach(json.putObject("metadata")::put);
        if (!event.amounts().isEmpty()) new TreeMap<>(event.amounts()).forEach(json.putObject("amounts")::put);
        return json;
    }

    private static Optional<String> text(Data data) {
        try {
            return Optional.of(StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(data.sharedArray()))
                    .toString());
        } catch (CharacterCodingException binary) {
            return Optional.empty();
        }
    }
}
