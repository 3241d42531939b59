package io.kestrel.cli.memory;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.gateway.umadb.Uma;
import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The {@link Shapes} as JSON and as UmaDB's messages, with nothing in them that can be left out. */
final class Bodies {
    private static final ObjectMapper JSON = new ObjectMapper();

    private Bodies() {}

    static String json(Object shape) {
        return JSON.valueToTree(plain(shape)).toString();
    }

    static String inUrl(Query query) {
        return URLEncoder.encode(json(query), StandardCharsets.UTF_8)
                .replace("%22", "\"")
                .replace("%2C", ",");
    }

    static Uma.AppendRequest uma(Append append) {
        var request = Uma.AppendRequest.newBuilder();
        for (Event event : append.events()) {
            Wire.Event wire = ToWire.event(event);
            var added = request.addEventsBuilder()
                    .setEventType(event.type())
                    .addAllTags(event.tags())
                    .setData(wire.getData())
                    .setUuid(wire.getId());
            event.metadata()
                    .forEach((name, value) ->
                            added.addMetadataBuilder().setKey(name).setValue(value));
        }
        for (Clause clause : append.condition().clauses())
            request.getConditionBuilder().setFailIfEventsMatch(uma(clause.query()));
        return request.build();
    }

    static Uma.Query uma(Query query) {
        var uma = Uma.Query.newBuilder();
        for (Query.Item item : query.items())
            uma.addItemsBuilder().addAllTypes(item.types()).addAllTags(item.tags());
        return uma.build();
    }

    private static Object plain(Object shape) {
        return switch (shape) {
            case List<?> list -> list.stream().map(Bodies::plain).toList();
            case Group group -> object("members", group.members());
            case Append append ->
                object(
                        "events",
                        append.events(),
                        "condition",
                        append.condition().clauses(),
                        "limits",
                        append.limits(),
                        "key",
                        append.key(),
                        "wantsMissed",
                        append.wantsMissed(),
                        "pick",
                        append.extras().pick() instanceof Pick pick ? pick : "");
            case Event event ->
                object(
                        "type",
                        event.type(),
                        "tags",
                        event.tags(),
                        "data",
                        ToWire.event(event).getData().toStringUtf8(),
                        "id",
                        ToWire.uuid(event.id()),
                        "metadata",
                        event.metadata(),
                        "perPicked",
                        event.perPicked());
            case Pick pick -> object("pools", pick.pools(), "count", pick.count());
            case Pool pool -> object("rule", pool.rule(), "rows", pool.rows());
            case Clause clause -> Map.of("query", plain(clause.query()), "tolerate", clause.tolerate());
            case Limit limit -> object("taken", limit.taken(), "atMost", limit.atMost());
            case Read read ->
                object(
                        "queries",
                        read.selections().stream()
                                .map(each -> object("query", each.query()))
                                .toList());
            case Query query -> object("items", query.items());
            case Query.Item item -> object("types", item.types(), "tags", item.tags());
            case Rule rule -> object("tag", rule.tag(), "taken", rule.taken(), "atMost", rule.atMost());
            default -> shape;
        };
    }

    private static Map<Object, Object> object(Object... namesAndValues) {
        Map<Object, Object> object = new HashMap<>();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            Object value = plain(namesAndValues[i + 1]);
            if (!List.of("", List.of(), Map.of(), false).contains(value)) object.put(namesAndValues[i], value);
        }
        return object;
    }
}
