package io.kestrel.gateway.grpc;

import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.grpc.PlainFields.Unusual;
import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.node.admission.Charge;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads an ordinary append or read straight into the model, with no generated objects between. It never finds fault:
 * whatever is large, odd or wrong is left to the generated parser, so that one place says what is Invalid and why.
 */
final class PlainRequest {
    private static final int ENTRY_KEY = 1;
    private static final int ENTRY_VALUE = 2;

    private final PlainFields in;

    private PlainRequest(PlainFields in) {
        this.in = in;
    }

    /** It charges afterwards, so what is large is left to {@link RequestParser}, which counts before it builds. */
    static @Nullable ExchangeRequest tryRead(byte[] bytes, int offset, int length, Charge charge) {
        if (length > AdmissionControl.LARGE_REQUEST_BYTES) return null;
        try {
            var in = new PlainFields(bytes, offset, length);
            ExchangeRequest request = new PlainRequest(in).request();
            if (!charge.tryGrow(Charge.ofRequest(length, in.fields()))) throw AdmissionControl.overloaded();
            return request;
        } catch (Unusual | InvalidRequestException _) {
            return null;
        }
    }

    private ExchangeRequest request() {
        long id = 0;
        long timeoutMillis = 0;
        ExchangeRequest.Ask ask = null;
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Request.ID_FIELD_NUMBER -> id = in.number();
                case Wire.Request.TIMEOUT_MILLIS_FIELD_NUMBER -> timeoutMillis = in.numberUpTo(Integer.MAX_VALUE);
                case Wire.Request.APPEND_FIELD_NUMBER ->
                    ask = once(ask, new ExchangeRequest.Appending(Group.of(append()), true, Set.of()));
                case Wire.Request.GROUP_FIELD_NUMBER ->
                    ask = once(ask, new ExchangeRequest.Appending(group(), false, Set.of()));
                case Wire.Request.READ_FIELD_NUMBER -> ask = once(ask, new ExchangeRequest.Reading(read()));
                default -> throw new Unusual();
            }
        }
        if (ask == null) throw new Unusual();
        return new ExchangeRequest(id, timeoutMillis, ask);
    }

    private Group group() {
        List<Clause> shared = List.of();
        List<Append> members = List.of();
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Group.SHARED_FIELD_NUMBER -> shared = plus(shared, clause());
                case Wire.Group.MEMBERS_FIELD_NUMBER -> members = plus(members, append());
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        return new Group(new Condition(shared), members);
    }

    private Append append() {
        List<Event> events = List.of();
        List<Clause> clauses = List.of();
        String key = "";
        List<Limit> limits = List.of();
        boolean wantsMissed = false;
        boolean neverSent = false;
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Append.EVENTS_FIELD_NUMBER -> events = plus(events, event());
                case Wire.Append.CONDITION_FIELD_NUMBER -> clauses = plus(clauses, clause());
                case Wire.Append.LIMITS_FIELD_NUMBER -> limits = plus(limits, limit());
                case Wire.Append.NEVER_SENT_FIELD_NUMBER -> neverSent = in.number() != 0;
                case Wire.Append.KEY_FIELD_NUMBER -> key = in.text();
                case Wire.Append.WANTS_MISSED_FIELD_NUMBER -> wantsMissed = in.number() != 0;
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        if (key.isEmpty()) throw new Unusual();
        return new Append(events, new Condition(clauses), limits, key, wantsMissed, neverSent);
    }

    private Limit limit() {
        Query taken = null;
        Query returned = null;
        long atMost = 0;
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Limit.TAKEN_FIELD_NUMBER -> taken = once(taken, query());
                case Wire.Limit.RETURNED_FIELD_NUMBER -> returned = once(returned, query());
                case Wire.Limit.AT_MOST_FIELD_NUMBER -> atMost = in.number();
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        return new Limit(taken == null ? Query.ALL : taken, returned == null ? Query.ALL : returned, atMost);
    }

    private Event event() {
        String type = "";
        List<String> tags = List.of();
        Data data = Data.EMPTY;
        String id = "";
        Map<String, String> metadata = Map.of();
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Event.TYPE_FIELD_NUMBER -> type = in.text();
                case Wire.Event.TAGS_FIELD_NUMBER -> tags = plus(tags, in.text());
                case Wire.Event.DATA_FIELD_NUMBER -> data = Data.wrap(in.bytes());
                case Wire.Event.ID_FIELD_NUMBER -> id = in.text();
                case Wire.Event.METADATA_FIELD_NUMBER -> metadata = withEntry(metadata);
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        return new Event(type, tags, data, FromWire.uuid("id", id), metadata);
    }

    private Map<String, String> withEntry(Map<String, String> entries) {
        String name = "";
        String value = "";
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case ENTRY_KEY -> name = in.text();
                case ENTRY_VALUE -> value = in.text();
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        Map<String, String> all = entries.isEmpty() ? new HashMap<>() : entries;
        all.put(name, value);
        Limits.validateMetadataCount(all.size());
        return all;
    }

    private Clause clause() {
        Query query = null;
        long after = 0;
        long tolerate = 0;
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Clause.QUERY_FIELD_NUMBER -> query = once(query, query());
                case Wire.Clause.AFTER_FIELD_NUMBER -> after = in.number();
                case Wire.Clause.TOLERATE_FIELD_NUMBER -> tolerate = in.number();
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        return new Clause(query == null ? Query.ALL : query, Position.of(after), tolerate);
    }

    private Read read() {
        List<Selection> selections = List.of();
        Consistency consistency = Consistency.FRESH;
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Read.SELECTIONS_FIELD_NUMBER -> selections = plus(selections, selection());
                case Wire.Read.AT_LEAST_FIELD_NUMBER -> consistency = FromWire.consistency(true, in.number());
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        return new Read(selections, consistency);
    }

    private Selection selection() {
        Query query = null;
        Position after = Position.START;
        Position before = Position.END;
        Selection.Mode mode = Selection.Mode.FORWARDS;
        long limit = Selection.NO_LIMIT;
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Selection.QUERY_FIELD_NUMBER -> query = once(query, query());
                case Wire.Selection.AFTER_FIELD_NUMBER -> after = Position.of(in.number());
                case Wire.Selection.BEFORE_FIELD_NUMBER -> before = Position.of(in.number());
                case Wire.Selection.MODE_FIELD_NUMBER -> mode = mode();
                case Wire.Selection.LIMIT_FIELD_NUMBER -> limit = in.number();
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        return new Selection(query == null ? Query.ALL : query, after, before, mode, limit);
    }

    private Selection.Mode mode() {
        return switch ((int) in.numberUpTo(Integer.MAX_VALUE)) {
            case Wire.Selection.Mode.FORWARDS_VALUE -> Selection.Mode.FORWARDS;
            case Wire.Selection.Mode.BACKWARDS_VALUE -> Selection.Mode.BACKWARDS;
            case Wire.Selection.Mode.COUNT_VALUE -> Selection.Mode.COUNT;
            default -> throw new Unusual();
        };
    }

    private Query query() {
        List<Query.Item> items = List.of();
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            if (field != Wire.Query.ITEMS_FIELD_NUMBER) throw new Unusual();
            items = plus(items, item());
        }
        in.leave(outer);
        return new Query(items);
    }

    private Query.Item item() {
        List<String> types = List.of();
        List<String> tags = List.of();
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.QueryItem.TYPES_FIELD_NUMBER -> types = plus(types, in.text());
                case Wire.QueryItem.TAGS_FIELD_NUMBER -> tags = plus(tags, in.text());
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        return new Query.Item(types, tags);
    }

    /** Protobuf would merge a second one into the first. */
    private static <T> T once(@Nullable T earlier, T value) {
        if (earlier != null) throw new Unusual();
        return value;
    }

    /** Most lists are short, and the model keeps an immutable one without copying it. */
    private static <T> List<T> plus(List<T> list, T next) {
        if (list.isEmpty()) return List.of(next);
        if (list.size() == 1) return List.of(list.get(0), next);
        if (list.size() == 2) return List.of(list.get(0), list.get(1), next);
        List<T> longer = list instanceof ArrayList ? list : new ArrayList<>(list);
        longer.add(next);
        return longer;
    }
}
