package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Query;
import java.util.Locale;

/** Follow-ups and their ends, as {@code kestrel import} reads them. */
final class FollowUpFormat {
    private FollowUpFormat() {}

    /** Puts it first in its event's line, which tells the import that the line may be long. */
    static ObjectNode addedTo(ObjectNode line, FollowUp followUp) {
        ObjectNode whole = JsonNodeFactory.instance.objectNode();
        ObjectNode json =
                whole.putObject("followUp").put("afterMillis", followUp.delay().toMillis());
        ArrayNode events = json.putArray("events");
        for (Event event : followUp.events()) EventFormat.addFields(event, events.addObject());
        if (followUp.unless() instanceof Query unless) {
            ArrayNode items = json.putObject("unless").putArray("items");
            for (Query.Item item : unless.items()) {
                ObjectNode names = items.addObject();
                item.types().forEach(names.putArray("types")::add);
                item.tags().forEach(names.putArray("tags")::add);
            }
        }
        return whole.setAll(line);
    }

    static ObjectNode toJson(ControlRecord.FollowUpEnded ended) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("followUpEnded", ended.turn().position())
                .put("outcome", ended.outcome().name().toLowerCase(Locale.ROOT));
        return ended.reason().isEmpty() ? json : json.put("reason", ended.reason());
    }
}
