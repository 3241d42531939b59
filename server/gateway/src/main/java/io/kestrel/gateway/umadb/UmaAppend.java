package io.kestrel.gateway.umadb;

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
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Keys;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.FromWire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One UmaDB append as a Kestrel append. It is usually a single attempt. It is made again, with a later {@code after},
 * only when a Conflict is over something that UmaDB would not count: a marker, or a rival's lower tracking position.
 */
final class UmaAppend {
    private final Call call;
    private final List<Event> events;
    private final Uma.AppendRequest request;
    private final @Nullable Tracking tracking;
    private @Nullable Clause condition;
    private String key;

    UmaAppend(Uma.AppendRequest request, Call call) {
        FromWire.requireKnownFields(request);
        FromWire.requireKnownFields(request.getTrackingInfo());
        call.makeRoomToSettle();
        this.call = call;
        this.events = request.getEventsList().stream().map(UmaWire::event).toList();
        this.tracking = request.hasTrackingInfo()
                ? new Tracking(
                        request.getTrackingInfo().getSource(),
                        request.getTrackingInfo().getPosition())
                : null;
        this.condition = request.hasCondition() ? UmaWire.clause(request.getCondition()) : null;
        // Before anything is done with them whose cost only the limits bound.
        if (!events.isEmpty()) Limits.validate(Append.of(events));
        this.request = request;
        this.key = keyFor(request);
    }

    private String keyFor(Uma.AppendRequest request) {
        String asSent = ResendKey.of("umadb", request::toByteArray, events);
        if (asSent == null) return Keys.next();
        String ofWholeRequest = ignoringOrderOfMetadata(request, asSent);
        return call.keyFor(new TracedResend.Keyless(
                ofWholeRequest,
                events,
                tracking == null ? events : tracking.stamp(events),
                request.hasCondition() ? UmaWire.clause(request.getCondition()).after() : Position.START,
                () -> request.toBuilder().clearEvents().build().toByteArray()));
    }

    private String ignoringOrderOfMetadata(Uma.AppendRequest request, String asSent) {
        Uma.AppendRequest sorted = withSortedMetadata(request);
        // Earlier builds made the key from the request as it was sent, and a key holds for the life of the log.
        if (sorted.equals(request) || isSettled(asSent, Consistency.FRESH)) return asSent;
        return Objects.requireNonNull(ResendKey.of("umadb", sorted::toByteArray, events));
    }

    /**
     * UmaDB's clients keep metadata in a hash map, so its order changes each time an event is made. The caller chooses every
     * other order.
     */
    private static Uma.AppendRequest withSortedMetadata(Uma.AppendRequest request) {
        Uma.AppendRequest.Builder sorted = null;
        for (int i = 0; i < request.getEventsCount(); i++) {
            Uma.Event event = request.getEvents(i);
            if (event.getMetadataCount() < 2) continue;
            List<Uma.Event.Entry> entries = event.getMetadataList().stream()
                    .sorted(Comparator.comparing(Uma.Event.Entry::getKey))
                    .toList();
            if (entries.equals(event.getMetadataList())) continue;
            if (sorted == null) sorted = request.toBuilder();
            sorted.setEvents(i, event.toBuilder().clearMetadata().addAllMetadata(entries));
        }
        return sorted == null ? request : sorted.build();
    }

    /** The cursor of the last event, or 0 if there are none. */
    long commit() {
        Cursors cursors = call.numbering().requireCursors();
        if (events.isEmpty() && tracking == null) {
            if (condition != null) lookPastMarkers(call.numbering().clause(condition));
            return 0;
        }
        condition = callersCondition();
        while (true) {
            Append next = attempt();
            switch (call.settle(next)) {
                case AppendResult.Committed committed -> {
                    return events.isEmpty() ? 0 : cursors.cursorOf(committed.last());
                }
                case AppendResult.Conflict conflict -> {
                    var broken = (AppendResult.BrokenClause) conflict.cause();
                    if (condition instanceof Clause clause
                            && broken.clause() == 0
                            && TracedResend.find(call, next.events(), () -> firstBreaking(clause, new UmaView(call)))
                                    instanceof Position last) return cursors.cursorOf(last);
                    reconsider(broken);
                }
                case AppendResult.Refused refused ->
                    throw new UnavailableException(refused.reason(), refused.retryAfter());
                case AppendResult.Declined declined -> {
                    String closed = key;
                    if (TracedResend.isAbandoned(declined)) key = keyFor(request);
                    if (key.equals(closed)) throw UmaWire.declined(declined);
                    condition = callersCondition();
                }
                case AppendResult.Unknown unknown -> throw UmaWire.unknown(unknown.reason(), key);
                case AppendResult.Invalid invalid -> throw new InvalidRequestException(invalid);
            }
        }
    }

    /** With a position for its cursor. The positions that this class adds, and the tracking position, are no cursors. */
    private @Nullable Clause callersCondition() {
        if (!request.hasCondition()) return null;
        var sent = new Append(
                tracking == null ? events : tracking.stamp(events),
                Condition.of(UmaWire.clause(request.getCondition())),
                key,
                false);
        return call.withPositions(sent).condition().clauses().getFirst();
    }

    private Append attempt() {
        List<Clause> clauses = new ArrayList<>();
        if (condition != null) clauses.add(condition);
        if (tracking == null) return new Append(events, new Condition(clauses), key, false);
        var view = new UmaView(call);
        Tracking latest = view.tracked(tracking.source());
        // What stands in the way may be this very append's earlier success. The store answers for a key that it knows.
        if (latest != null && !tracking.isAfter(latest) && !isSettled(key, Consistency.atLeast(view.head()))) {
            throw UmaWire.integrityError(
                    "non-increasing tracking position: this source is at " + Long.toUnsignedString(latest.position()));
        }
        clauses.add(Clause.noneAfter(Tracking.ofSource(tracking.source()), view.head()));
        return new Append(tracking.stamp(events), new Condition(clauses), key, false);
    }

    private boolean isSettled(String candidate, Consistency consistency) {
        KeyLookup known = call.lookUp(candidate, consistency);
        return known.committed() != null || known.declined() != null;
    }

    private void reconsider(AppendResult.BrokenClause broken) {
        if (condition == null || broken.clause() > 0) return;
        // Only a query for everything can match a marker.
        if (!condition.query().matchesEverything()) throw broken(broken.position());
        condition = lookPastMarkers(condition);
    }

    private Clause lookPastMarkers(Clause clause) {
        var view = new UmaView(call);
        StoredEvent match = firstBreaking(clause, view);
        if (match == null) return Clause.noneAfter(clause.query(), view.head());
        // The match may be this very append, if another copy of it got past the markers first. The store then says so.
        if (isSettled(key, Consistency.atLeast(view.head()))) return clause;
        throw broken(match.position());
    }

    private static @Nullable StoredEvent firstBreaking(Clause clause, UmaView view) {
        return view.first(Selection.events(clause.query()).after(clause.after()));
    }

    private RuntimeException broken(Position position) {
        long cursor = call.numbering().requireCursors().cursorOf(position);
        return UmaWire.integrityError("the event at position " + cursor + " matches the append's condition");
    }
}
