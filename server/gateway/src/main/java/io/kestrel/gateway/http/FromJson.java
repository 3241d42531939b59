package io.kestrel.gateway.http;

import io.kestrel.model.Amounts;
import io.kestrel.model.Append;
import io.kestrel.model.AppendExtras;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.protocol.FromWire;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads the bodies of the {@code /v1} routes. {@link Limits} are checked afterwards. */
final class FromJson {
    /**
     * @param several whether the body listed its selections under {@code queries}, which changes the answer's shape
     * @param wholeAppends whether each event is to say if it is the last of its append to match
     */
    record ReadRequest(List<Selection> selections, boolean several, boolean wholeAppends, Reach reach) {}

    private FromJson() {}

    /** A lone append with a key in neither its body nor its header gets one that nobody else has seen. */
    static Append loneAppend(JsonIn in, @Nullable String headerKey) {
        return readAppend(in, headerKey, true);
    }

    static Append append(JsonIn in) {
        return readAppend(in, null, false);
    }

    /** The key to abandon. */
    static String abandon(JsonIn in, @Nullable String headerKey) {
        String key = Objects.requireNonNullElse(headerKey, "");
        for (String _ : in.fields("key")) key = key(in, headerKey);
        return key;
    }

    static Group group(JsonIn in) {
        Condition shared = Condition.NONE;
        List<Append> members = List.of();
        for (String field : in.fields("shared", "members")) {
            if (field.equals("shared")) shared = condition(in);
            else members = in.list(Limits.EVENTS_PER_APPEND, FromJson::append);
        }
        return new Group(shared, members);
    }

    static ReadRequest read(JsonIn in) {
        return read(
                in,
                new SelectionFields(),
                "query",
                "after",
                "before",
                "since",
                "until",
                "limit",
                "backwards",
                "newest",
                "queries",
                "wholeAppends",
                "consistency",
                "atLeast");
    }

    /** @param figure a count or a sum */
    static ReadRequest figure(JsonIn in, Selection.Mode figure) {
        var fields = new SelectionFields();
        fields.figure = figure;
        return read(in, fields, "query", "after", "before", "since", "until", "consistency", "atLeast");
    }

    static Query query(JsonIn in) {
        List<Query.Item> items = List.of();
        for (String _ : in.fields("items")) items = in.list(Limits.QUERY_ITEMS, FromJson::item);
        return new Query(items);
    }

    static Event event(JsonIn in) {
        String type = "";
        List<String> tags = List.of();
        Data data = null;
        UUID id = null;
        Map<String, String> metadata = Map.of();
        Map<String, Long> amounts = Map.of();
        boolean perPicked = false;
        for (String field : in.fields("type", "tags", "data", "dataBase64", "id", "metadata", "amounts", "perPicked")) {
            switch (field) {
                case "perPicked" -> perPicked = in.flag();
                case "amounts" ->
                    amounts = in.numberMap(
                            Limits.TAGS_PER_EVENT,
                            "a whole number from 0 to " + Amounts.MOST + "; give money in cents");
                case "type" -> type = in.string();
                case "tags" -> tags = in.list(Limits.TAGS_PER_EVENT, JsonIn::string);
                case "id" -> id = uuid(in);
                case "metadata" -> metadata = in.stringMap(Limits.METADATA_ENTRIES);
                default -> {
                    if (data != null) throw in.malformed("cannot be given twice; use either data or dataBase64");
                    data = field.equals("data") ? Data.of(in.stringOrJson(Limits.DATA_BYTES)) : base64(in);
                }
            }
        }
        return new Event(type, tags, data == null ? Data.EMPTY : data, id, metadata, amounts, perPicked);
    }

    private static Append readAppend(JsonIn in, @Nullable String headerKey, boolean lone) {
        List<Event> events = List.of();
        Condition condition = Condition.NONE;
        List<Limit> limits = List.of();
        String key = headerKey;
        boolean wantsMissed = false;
        AppendExtras extras = AppendExtras.NONE;
        for (String field : in.fields(
                "events", "condition", "limits", "notAfter", "key", "wantsMissed", "ack", "followUp", "pick")) {
            switch (field) {
                case "events" -> events = in.list(Limits.EVENTS_PER_APPEND, FromJson::event);
                case "condition" -> condition = condition(in);
                case "limits" -> limits = in.list(Limits.QUERY_ITEMS, FromJson::limit);
                case "key" -> key = key(in, headerKey);
                case "notAfter" -> extras = extras.withNotAfter(in.instant());
                case "followUp" -> extras = extras.withFollowUp(followUp(in));
                case "pick" -> extras = extras.withPick(PoolRoutes.pick(in));
                case "ack" -> extras = extras.withAck(ConsumerJson.receipt(in));
                default -> wantsMissed = in.flag();
            }
        }
        return new Append(
                events, condition, limits, key == null ? Keys.next() : key, wantsMissed, lone && key == null, extras);
    }

    private static FollowUp followUp(JsonIn in) {
        long afterMillis = 0;
        List<Event> events = List.of();
        Query unless = null;
        for (String field : in.fields("afterMillis", "events", "unless")) {
            switch (field) {
                case "afterMillis" ->
                    afterMillis = in.wholeNumber(
                            "a whole number of milliseconds, from 1 to " + FollowUp.LONGEST_DELAY_MILLIS);
                case "events" -> events = in.list(Limits.EVENTS_PER_APPEND, FromJson::event);
                default -> unless = query(in);
            }
        }
        return new FollowUp(Duration.ofMillis(afterMillis), events, unless);
    }

    private static Limit limit(JsonIn in) {
        Query taken = new Query(List.of());
        Query returned = taken;
        Long atMost = null;
        boolean sum = false;
        for (String field : in.fields("taken", "returned", "atMost", "sum")) {
            switch (field) {
                case "sum" -> sum = in.flag();
                case "taken" -> taken = query(in);
                case "returned" -> returned = query(in);
                default -> atMost = in.wholeNumber();
            }
        }
        if (atMost == null) throw in.malformed("has no atMost; say how high the balance may go");
        return new Limit(taken, returned, atMost, sum);
    }

    private static String key(JsonIn in, @Nullable String headerKey) {
        String key = in.string();
        if (headerKey != null && !headerKey.equals(key))
            throw in.malformed("differs from the " + Request.IDEMPOTENCY_KEY + " header; give one of them");
        return key;
    }

    private static ReadRequest read(JsonIn in, SelectionFields single, String... known) {
        List<Selection> several = null;
        Boolean fresh = null;
        boolean wholeAppends = false;
        Position atLeast = null;
        for (String field : in.fields(known)) {
            switch (field) {
                case "queries" -> several = in.list(Limits.QUERY_ITEMS, FromJson::selection);
                case "consistency" -> fresh = Reach.isFresh(in.string());
                case "atLeast" -> atLeast = in.position();
                case "wholeAppends" -> wholeAppends = in.flag();
                default -> single.read(field, in);
            }
            if (several != null && single.given) {
                throw in.malformed(
                        "cannot be used here; with queries, each entry has its own query, after, before, since, until, limit and backwards");
            }
        }
        return new ReadRequest(
                several == null ? List.of(single.selection()) : several,
                several != null,
                wholeAppends,
                Reach.of(fresh, atLeast));
    }

    private static Selection selection(JsonIn in) {
        var fields = new SelectionFields();
        for (String field :
                in.fields("query", "after", "before", "since", "until", "limit", "backwards", "count", "sum", "newest"))
            fields.read(field, in);
        return fields.selection();
    }

    private static Condition condition(JsonIn in) {
        return new Condition(in.list(Limits.QUERY_ITEMS, FromJson::clause));
    }

    private static Clause clause(JsonIn in) {
        Query query = null;
        Position after = Position.START;
        long tolerate = 0;
        for (String field : in.fields("query", "after", "tolerate")) {
            switch (field) {
                case "query" -> query = query(in);
                case "after" -> after = in.position();
                default -> tolerate = in.wholeNumber();
            }
        }
        if (query == null) throw in.malformed("has no query; give it one, or {\"items\":[]} to match every event");
        return new Clause(query, after, tolerate);
    }

    private static Query.Item item(JsonIn in) {
        List<String> types = List.of();
        List<String> tags = List.of();
        for (String field : in.fields("types", "tags")) {
            if (field.equals("types")) types = in.strings();
            else tags = in.strings();
        }
        return new Query.Item(types, tags);
    }

    private static @Nullable UUID uuid(JsonIn in) {
        String text = in.string();
        try {
            return FromWire.uuid("id", text);
        } catch (InvalidRequestException e) {
            throw in.malformed(e.answer().message());
        }
    }

    private static Data base64(JsonIn in) {
        String text = in.string();
        try {
            return Data.wrap(Base64.getDecoder().decode(text));
        } catch (IllegalArgumentException e) {
            throw in.malformed("is not base64; use the standard alphabet with no line breaks");
        }
    }

    private static final class SelectionFields {
        private Selection selection = Selection.events(Query.ALL);

        /** What is asked for in place of events. */
        private Selection.@Nullable Mode figure;

        private boolean given;

        void read(String field, JsonIn in) {
            given = true;
            Selection s = selection;
            switch (field) {
                case "query" ->
                    selection = new Selection(query(in), s.after(), s.before(), s.mode(), s.limit(), s.times());
                case "after" -> selection = s.after(in.position());
                case "before" -> selection = s.before(in.position());
                case "since" -> selection = s.since(in.instant());
                case "until" -> selection = s.until(in.instant());
                case "limit" -> selection = s.limit(in.wholeNumber());
                case "backwards" -> selection = in.flag() ? s.backwards() : s;
                default -> {
                    if (in.flag()) askFor(field, in);
                }
            }
        }

        private void askFor(String field, JsonIn in) {
            if (figure != null)
                throw in.malformed("asks for both %s and %s; give each a query of its own"
                        .formatted(figure.name().toLowerCase(Locale.ROOT), field));
            figure = Selection.Mode.valueOf(field.toUpperCase(Locale.ROOT));
        }

        Selection selection() {
            if (figure == null) return selection;
            return new Selection(
                    selection.query(),
                    selection.after(),
                    selection.before(),
                    figure,
                    Selection.NO_LIMIT,
                    selection.times());
        }
    }
}
