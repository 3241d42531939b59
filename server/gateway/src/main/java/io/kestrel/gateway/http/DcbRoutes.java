package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.call.Call;
import io.kestrel.gateway.call.ResendKey;
import io.kestrel.gateway.call.TracedResend;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Cursors;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.api.Snapshot;
import io.kestrel.protocol.ToWire;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The two routes that the DCB project's test suite calls. Its reads are fresh, and a conflict is a 200. */
final class DcbRoutes {
    private DcbRoutes() {}

    static List<Route> all() {
        return List.of(
                Route.get("/dcb/read", DcbRoutes::read, "query", "options"),
                Route.post("/dcb/append", DcbRoutes::append).needing(Grant.APPEND));
    }

    private static void read(Request request, Call call, Response response) {
        Selection everything = Selection.events(request.jsonParameter("query", FromJson::query, Query.ALL));
        call.validate(everything.query());
        Selection selection =
                call.numbering().selection(request.jsonParameter("options", in -> narrow(everything, in), everything));
        call.countAsRead(List.of(selection));
        Snapshot snapshot = call.snapshot(Consistency.FRESH);
        Cursors cursors = call.numbering().requireCursors();
        response.json(out -> out.array(() -> call.scan(
                snapshot,
                selection,
                new JsonPages(
                        response,
                        out,
                        stored -> out.object(() -> out.field("position", cursors.cursorOf(stored.position()))
                                .storedFields(stored))))));
    }

    private static void append(Request request, Call call, Response response) {
        long startNanos = System.nanoTime();
        Append append = request.json(DcbRoutes::append);
        call.makeRoomToSettle();
        // The key is made from the request as it was sent.
        Append sent = keyOf(request, append, call) instanceof String key ? append.withKey(key) : append;
        Cursors cursors = call.numbering().requireCursors();
        // A caller's own key says which request this is, whatever its events look like.
        AppendResult answer = request.idempotencyKey() == null
                ? settleKeyless(request, sent, call)
                : call.settle(call.withPositions(sent));
        boolean failed = answer instanceof AppendResult.Conflict;
        if (!failed && !(answer instanceof AppendResult.Committed)) {
            HttpAnswers.send(response, answer, sent.key());
            return;
        }
        response.json(out -> out.object(() -> {
            out.field("appendConditionFailed", failed)
                    .field("durationInMicroseconds", (System.nanoTime() - startNanos) / 1000);
            if (answer instanceof AppendResult.Committed committed)
                out.field("position", cursors.cursorOf(committed.last()));
        }));
    }

    private static AppendResult settleKeyless(Request request, Append sent, Call call) {
        Append append = call.withPositions(sent);
        AppendResult answer = call.settle(append);
        if (TracedResend.isAbandoned(answer) && keyOf(request, sent, call) instanceof String shared)
            answer = call.settle(call.withPositions(sent.withKey(shared)));
        if (answer instanceof AppendResult.Conflict conflict
                && conflict.cause() instanceof AppendResult.BrokenClause broken
                && TracedResend.find(call, append.events(), () -> firstBreaking(append, broken, call))
                        instanceof Position last)
            return new AppendResult.Committed(
                    Position.of(last.value() - append.events().size() + 1), last, true);
        return answer;
    }

    private static @Nullable StoredEvent firstBreaking(Append append, AppendResult.BrokenClause broken, Call call) {
        Clause clause = append.condition().clauses().getFirst();
        List<StoredEvent> found = call.snapshot(Consistency.atLeast(broken.position()))
                .select(Selection.events(clause.query()).after(clause.after()).limit(1))
                .events();
        return found.isEmpty() ? null : found.getFirst();
    }

    private static @Nullable String keyOf(Request request, Append append, Call call) {
        if (request.idempotencyKey() instanceof String given) return given;
        // Before anything is done with it whose cost only the limits bound.
        Limits.validate(append);
        if (!(ResendKey.of("dcb", request::body, append.events()) instanceof String ofWholeRequest)) return null;
        List<Clause> clauses = append.condition().clauses();
        return call.keyFor(new TracedResend.Keyless(
                ofWholeRequest,
                append.events(),
                append.events(),
                clauses.isEmpty() ? Position.START : clauses.getFirst().after(),
                () -> clauses.isEmpty() ? new byte[0] : bytesOf(clauses.getFirst())));
    }

    /** Keys hold for the life of the log, so this layout never changes. */
    private static byte[] bytesOf(Clause clause) {
        byte[] query = ToWire.query(clause.query()).toByteArray();
        return ByteBuffer.allocate(Long.BYTES + query.length)
                .putLong(clause.after().value())
                .put(query)
                .array();
    }

    private static Selection narrow(Selection everything, JsonIn in) {
        Selection selection = everything;
        Position from = null;
        for (String field : in.fields("from", "backwards", "limit")) {
            switch (field) {
                case "from" -> from = in.position();
                case "limit" -> selection = selection.limit(in.wholeNumber());
                default -> selection = in.flag() ? selection.backwards() : selection;
            }
        }
        return from == null ? selection : selection.startingAt(from);
    }

    private static Append append(JsonIn in) {
        List<Event> events = List.of();
        Condition condition = Condition.NONE;
        for (String field : in.fields("events", "condition")) {
            if (field.equals("events")) events = in.list(Limits.EVENTS_PER_APPEND, FromJson::event);
            else condition = Condition.of(clause(in));
        }
        return Append.of(events).onlyIf(condition);
    }

    private static Clause clause(JsonIn in) {
        Query query = null;
        Position after = Position.START;
        for (String field : in.fields("failIfEventsMatch", "after")) {
            if (field.equals("after")) after = in.position();
            else query = FromJson.query(in);
        }
        if (query == null) throw in.malformed("has no failIfEventsMatch; give it a query");
        return Clause.noneAfter(query, after);
    }
}
