package io.kestrel.gateway.grpc;

import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.grpc.PlainFields.Unusual;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.node.admission.Charge;
import io.kestrel.protocol.CallOrder;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads an ordinary request with no generated objects between: a read into the model, and an append in place. It never finds fault:
 * whatever is large, odd or wrong is left to the generated parser, so that one place says what is Invalid and why.
 */
final class PlainRequest {
    private static final FastThreadLocal<PlainRequest> OF_THIS_LOOP = new FastThreadLocal<>() {
        @Override
        protected PlainRequest initialValue() {
            return new PlainRequest();
        }
    };

    private final PlainFields in = new PlainFields();

    // Each list is gathered here, and then made once at its size. None is nested in another of its kind.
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
        for (List<?> list : List.of(selections, items, types, tags)) list.clear();
    }

    private ExchangeRequest request() {
        long id = 0;
        long timeoutMillis = 0;
        ExchangeRequest.Ask ask = null;
        CallOrder order = null;
        for (int field = in.next(); field != 0; field = in.next()) {
            switch (field) {
                case Wire.Request.ID_FIELD_NUMBER -> id = in.number();
                case Wire.Request.TIMEOUT_MILLIS_FIELD_NUMBER -> timeoutMillis = in.numberUpTo(Integer.MAX_VALUE);
                case Wire.Request.APPEND_FIELD_NUMBER -> ask = once(ask, new ExchangeRequest.Flat(in.group(true)));
                case Wire.Request.GROUP_FIELD_NUMBER -> ask = once(ask, new ExchangeRequest.Flat(in.group(false)));
                case Wire.Request.READ_FIELD_NUMBER -> ask = once(ask, new ExchangeRequest.Reading(read()));
                case Wire.Request.ORDER_FIELD_NUMBER -> order = new CallOrder(in.bytes());
                default -> throw new Unusual();
            }
        }
        if (ask == null) throw new Unusual();
        return new ExchangeRequest(id, timeoutMillis, ask, order);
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
            case Wire.Selection.Mode.SUM_VALUE -> Selection.Mode.SUM;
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
