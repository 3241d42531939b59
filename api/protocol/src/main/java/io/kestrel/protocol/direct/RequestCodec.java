package io.kestrel.protocol.direct;

import io.kestrel.model.Append;
import io.kestrel.model.AppendExtras;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.protocol.Wire;
import java.util.List;

/** Writes the {@code call} of a {@code Request}. It loops by index, since an iterator would be an object. */
final class RequestCodec {
    private RequestCodec() {}

    static void append(ProtoWriter out, Append append) {
        write(out, Wire.Request.APPEND_FIELD_NUMBER, append);
    }

    static void group(ProtoWriter out, Group group) {
        int mark = out.begin(Wire.Request.GROUP_FIELD_NUMBER);
        write(out, Wire.Group.SHARED_FIELD_NUMBER, group.shared());
        for (Append member : group.members()) write(out, Wire.Group.MEMBERS_FIELD_NUMBER, member);
        out.end(mark);
    }

    static void read(ProtoWriter out, List<Selection> selections, Consistency consistency) {
        int mark = out.begin(Wire.Request.READ_FIELD_NUMBER);
        for (int i = 0; i < selections.size(); i++) write(out, Wire.Read.SELECTIONS_FIELD_NUMBER, selections.get(i));
        write(out, Wire.Read.AT_LEAST_FIELD_NUMBER, consistency);
        out.end(mark);
    }

    static void lookUp(ProtoWriter out, String key, Consistency consistency) {
        int mark = out.begin(Wire.Request.LOOK_UP_FIELD_NUMBER);
        out.text(Wire.LookUp.KEY_FIELD_NUMBER, key);
        write(out, Wire.LookUp.AT_LEAST_FIELD_NUMBER, consistency);
        out.end(mark);
    }

    static void abandon(ProtoWriter out, String key) {
        int mark = out.begin(Wire.Request.ABANDON_FIELD_NUMBER);
        out.text(Wire.Abandon.KEY_FIELD_NUMBER, key);
        out.end(mark);
    }

    private static void write(ProtoWriter out, int field, Append append) {
        int mark = out.begin(field);
        List<Event> events = append.events();
        for (int i = 0; i < events.size(); i++) EventCodec.write(out, Wire.Append.EVENTS_FIELD_NUMBER, events.get(i));
        write(out, Wire.Append.CONDITION_FIELD_NUMBER, append.condition());
        out.text(Wire.Append.KEY_FIELD_NUMBER, append.key());
        out.flag(Wire.Append.WANTS_MISSED_FIELD_NUMBER, append.wantsMissed());
        List<Limit> limits = append.limits();
        for (int i = 0; i < limits.size(); i++) write(out, Wire.Append.LIMITS_FIELD_NUMBER, limits.get(i));
        out.flag(Wire.Append.NEVER_SENT_FIELD_NUMBER, append.neverSent());
        write(out, append.extras());
        out.end(mark);
    }

    private static void write(ProtoWriter out, AppendExtras extras) {
        if (extras.notAfter() != null)
            out.presentNumber(
                    Wire.Append.NOT_AFTER_MILLIS_FIELD_NUMBER, extras.notAfter().toEpochMilli());
        if (extras.followUp() != null) write(out, extras.followUp());
        if (extras.ack() != null) {
            int mark = out.begin(Wire.Append.ACK_FIELD_NUMBER);
            out.text(Wire.Ack.CONSUMER_FIELD_NUMBER, extras.ack().consumer());
            out.text(Wire.Ack.RECEIPT_FIELD_NUMBER, extras.ack().token());
            out.end(mark);
        }
        if (extras.pick() != null) {
            int mark = out.begin(Wire.Append.PICK_FIELD_NUMBER);
            out.texts(Wire.Pick.POOLS_FIELD_NUMBER, extras.pick().pools());
            out.number(Wire.Pick.COUNT_FIELD_NUMBER, extras.pick().count());
            out.end(mark);
        }
    }

    private static void write(ProtoWriter out, FollowUp followUp) {
        int mark = out.begin(Wire.Append.FOLLOW_UP_FIELD_NUMBER);
        List<Event> events = followUp.events();
        for (int i = 0; i < events.size(); i++) EventCodec.write(out, Wire.FollowUp.EVENTS_FIELD_NUMBER, events.get(i));
        if (followUp.unless() != null) write(out, Wire.FollowUp.UNLESS_FIELD_NUMBER, followUp.unless());
        out.number(Wire.FollowUp.AFTER_MILLIS_FIELD_NUMBER, followUp.delay().toMillis());
        out.end(mark);
    }

    private static void write(ProtoWriter out, int field, Limit limit) {
        int mark = out.begin(field);
        write(out, Wire.Limit.TAKEN_FIELD_NUMBER, limit.taken());
        if (!limit.returned().items().isEmpty()) write(out, Wire.Limit.RETURNED_FIELD_NUMBER, limit.returned());
        out.number(Wire.Limit.AT_MOST_FIELD_NUMBER, limit.atMost());
        out.flag(Wire.Limit.SUM_FIELD_NUMBER, limit.sum());
        out.end(mark);
    }

    private static void write(ProtoWriter out, int field, Condition condition) {
        for (int i = 0; i < condition.clauses().size(); i++) {
            Clause clause = condition.clauses().get(i);
            int mark = out.begin(field);
            write(out, Wire.Clause.QUERY_FIELD_NUMBER, clause.query());
            out.number(Wire.Clause.AFTER_FIELD_NUMBER, clause.after().value());
            out.number(Wire.Clause.TOLERATE_FIELD_NUMBER, clause.tolerate());
            out.end(mark);
        }
    }

    private static void write(ProtoWriter out, int field, Selection selection) {
        int mark = out.begin(field);
        write(out, Wire.Selection.QUERY_FIELD_NUMBER, selection.query());
        out.number(Wire.Selection.AFTER_FIELD_NUMBER, selection.after().value());
        if (!selection.before().equals(Position.END))
            out.presentNumber(
                    Wire.Selection.BEFORE_FIELD_NUMBER, selection.before().value());
        out.number(
                Wire.Selection.MODE_FIELD_NUMBER,
                switch (selection.mode()) {
                    case FORWARDS -> Wire.Selection.Mode.FORWARDS_VALUE;
                    case BACKWARDS -> Wire.Selection.Mode.BACKWARDS_VALUE;
                    case COUNT -> Wire.Selection.Mode.COUNT_VALUE;
                    case NEWEST -> Wire.Selection.Mode.NEWEST_VALUE;
                    case SUM -> Wire.Selection.Mode.SUM_VALUE;
                });
        if (selection.limit() != Selection.NO_LIMIT)
            out.presentNumber(Wire.Selection.LIMIT_FIELD_NUMBER, selection.limit());
        out.number(Wire.Selection.SINCE_MILLIS_FIELD_NUMBER, selection.times().sinceMillis());
        if (selection.times().hasEnd())
            out.presentNumber(
                    Wire.Selection.UNTIL_MILLIS_FIELD_NUMBER, selection.times().untilMillis());
        out.end(mark);
    }

    private static void write(ProtoWriter out, int field, Query query) {
        int mark = out.begin(field);
        for (int i = 0; i < query.items().size(); i++) {
            Query.Item item = query.items().get(i);
            int itemMark = out.begin(Wire.Query.ITEMS_FIELD_NUMBER);
            out.texts(Wire.QueryItem.TYPES_FIELD_NUMBER, item.types());
            out.texts(Wire.QueryItem.TAGS_FIELD_NUMBER, item.tags());
            out.end(itemMark);
        }
        out.end(mark);
    }

    private static void write(ProtoWriter out, int field, Consistency consistency) {
        if (consistency instanceof Consistency.AtLeast reach)
            out.presentNumber(field, reach.position().value());
    }
}
