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
import io.kestrel.node.admission.RequestSize;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import io.netty.util.concurrent.FastThreadLocal;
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

    private static final FastThreadLocal<PlainRequest> OF_THIS_LOOP = new FastThreadLocal<>() {
        @Override
        protected PlainRequest initialValue() {
            return new PlainRequest();
        }
    };

    private final PlainFields in = new PlainFields();

    // Each list is gathered here, and then made once at its size. None is nested in another of its kind.
    private final List<Clause> shared = new ArrayList<>();
    private final List<Append> members = new ArrayList<>();
    private final List<Event> events = new ArrayList<>();
    private final List<Clause> clauses = new ArrayList<>();
    private final List<Limit> limits = new ArrayList<>();
    private final List<Selection> selections = new ArrayList<>();
    private final List<Query.Item> items = new ArrayList<>();
    private final List<String> types = new ArrayList<>();
    private final List<String> tags = new ArrayList<>();

    private PlainRequest() {}

    /** It charges afterwards, so what is large is left to {@link RequestParser}, which counts before it builds. */
    static @Nullable ExchangeRequest tryRead(byte[] bytes, int offset, int length, Charge charge) {
        if (length > AdmissionControl.LARGE_REQUEST_BYTES) return null;
        PlainRequest reader = OF_THIS_LOOP.get();
        reader.in.open(bytes, offset, length);
        boolean whole = false;
        try {
            ExchangeRequest request = reader.request();
            whole = true;
            if (!charge.tryGrow(Charge.ofRequest(length, reader.in.fields()) + reader.in.moreBytes()))
                throw AdmissionControl.overloaded();
            return request;
        } catch (Unusual | InvalidRequestException _) {
            return null;
        } finally {
            // Whatever went wrong, nothing of this request may be left for the next.
            if (!whole) reader.forgetUnfinishedLists();
            reader.in.close();
        }
    }

    private void forgetUnfinishedLists() {
        for (List<?> list : List.of(shared, members, events, clauses, limits, selections, items, types, tags))
            list.clear();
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
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Group.SHARED_FIELD_NUMBER -> shared.add(clause());
                case Wire.Group.MEMBERS_FIELD_NUMBER -> members.add(append());
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        return new Group(condition(shared), take(members));
    }

    private Append append() {
        in.holds(RequestSize.MEMBER_BYTES);
        String key = "";
        boolean wantsMissed = false;
        boolean neverSent = false;
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Append.EVENTS_FIELD_NUMBER -> events.add(event());
                case Wire.Append.CONDITION_FIELD_NUMBER -> clauses.add(clause());
                case Wire.Append.LIMITS_FIELD_NUMBER -> limits.add(limit());
                case Wire.Append.NEVER_SENT_FIELD_NUMBER -> neverSent = in.number() != 0;
                case Wire.Append.KEY_FIELD_NUMBER -> key = in.text();
                case Wire.Append.WANTS_MISSED_FIELD_NUMBER -> wantsMissed = in.number() != 0;
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        if (key.isEmpty()) throw new Unusual();
        return new Append(take(events), condition(clauses), take(limits), key, wantsMissed, neverSent);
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
        in.holds(RequestSize.EVENT_BYTES);
        String type = "";
        Data data = Data.EMPTY;
        String id = "";
        Map<String, String> metadata = Map.of();
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Event.TYPE_FIELD_NUMBER -> type = in.name();
                case Wire.Event.TAGS_FIELD_NUMBER -> tags.add(in.name());
                case Wire.Event.DATA_FIELD_NUMBER -> data = Data.wrap(in.bytes());
                case Wire.Event.ID_FIELD_NUMBER -> id = in.text();
                case Wire.Event.METADATA_FIELD_NUMBER -> metadata = withEntry(metadata);
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        return new Event(type, take(tags), data, FromWire.uuid("id", id), metadata);
    }

    private Map<String, String> withEntry(Map<String, String> entries) {
        in.holds(RequestSize.ENTRY_BYTES);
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
        Consistency consistency = Consistency.FRESH;
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Read.SELECTIONS_FIELD_NUMBER -> selections.add(selection());
                case Wire.Read.AT_LEAST_FIELD_NUMBER -> consistency = FromWire.consistency(true, in.number());
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        return new Read(take(selections), consistency);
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
            case Wire.Selection.Mode.NEWEST_VALUE -> Selection.Mode.NEWEST;
            default -> throw new Unusual();
        };
    }

    private Query query() {
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            if (field != Wire.Query.ITEMS_FIELD_NUMBER) throw new Unusual();
            items.add(item());
        }
        in.leave(outer);
        return new Query(take(items));
    }

    private Query.Item item() {
        int outer = in.enter();
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.QueryItem.TYPES_FIELD_NUMBER -> types.add(in.name());
                case Wire.QueryItem.TAGS_FIELD_NUMBER -> tags.add(in.name());
                default -> throw new Unusual();
            }
        }
        in.leave(outer);
        return new Query.Item(take(types), take(tags));
    }

    /** Protobuf would merge a second one into the first. */
    private static <T> T once(@Nullable T earlier, T value) {
        if (earlier != null) throw new Unusual();
        return value;
    }

    private static Condition condition(List<Clause> gathered) {
        return gathered.isEmpty() ? Condition.NONE : new Condition(take(gathered));
    }

    /** Most lists are short, and the model keeps an immutable one without copying it. */
    private static <T> List<T> take(List<T> gathered) {
        List<T> list = switch (gathered.size()) {
            case 0 -> List.of();
            case 1 -> List.of(gathered.get(0));
            case 2 -> List.of(gathered.get(0), gathered.get(1));
            case 3 -> List.of(gathered.get(0), gathered.get(1), gathered.get(2));
            case 4 -> List.of(gathered.get(0), gathered.get(1), gathered.get(2), gathered.get(3));
            default -> List.copyOf(gathered);
        };
        gathered.clear();
        return list;
    }
}
