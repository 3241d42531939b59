package io.kestrel.protocol.direct;

import io.kestrel.model.Append;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.Selection;
import io.kestrel.protocol.CallOrder;
import io.kestrel.protocol.Wire;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Gathers calls into one {@code Requests} message. With none, it is a ping. */
public final class RequestsMessage {
    private final ProtoWriter out = new ProtoWriter(0);

    public void addAppend(long id, int timeoutMillis, Append append) {
        addAppend(id, timeoutMillis, append, null);
    }

    public void addAppend(long id, int timeoutMillis, Append append, @Nullable CallOrder order) {
        int mark = begin(id, timeoutMillis);
        RequestCodec.append(out, append);
        add(order);
        out.end(mark);
    }

    public void addGroup(long id, int timeoutMillis, Group group) {
        addGroup(id, timeoutMillis, group, null);
    }

    public void addGroup(long id, int timeoutMillis, Group group, @Nullable CallOrder order) {
        int mark = begin(id, timeoutMillis);
        RequestCodec.group(out, group);
        add(order);
        out.end(mark);
    }

    public void addRead(long id, int timeoutMillis, List<Selection> selections, Consistency consistency) {
        int mark = begin(id, timeoutMillis);
        RequestCodec.read(out, selections, consistency);
        out.end(mark);
    }

    public void addLookUp(long id, int timeoutMillis, String key, Consistency consistency) {
        int mark = begin(id, timeoutMillis);
        RequestCodec.lookUp(out, key, consistency);
        out.end(mark);
    }

    public void addAbandon(long id, int timeoutMillis, String key) {
        int mark = begin(id, timeoutMillis);
        RequestCodec.abandon(out, key);
        out.end(mark);
    }

    public void pin(UUID history) {
        out.text(Wire.Requests.HISTORY_FIELD_NUMBER, history.toString());
    }

    public int sizeBytes() {
        return out.size();
    }

    /** Takes back what was added since it had this size. */
    public void truncate(int earlierSizeBytes) {
        out.truncate(earlierSizeBytes);
    }

    /** Its bytes, which hold until it is cleared. */
    public Encoded finish() {
        return out.finish();
    }

    /** Makes it a ping again, so that one array can serve for every message of a thread. */
    public void clear() {
        out.clear();
    }

    private void add(@Nullable CallOrder order) {
        if (order != null)
            out.bytes(Wire.Request.ORDER_FIELD_NUMBER, order.bytes().toByteArray());
    }

    private int begin(long id, int timeoutMillis) {
        int mark = out.begin(Wire.Requests.REQUESTS_FIELD_NUMBER);
        out.number(Wire.Request.ID_FIELD_NUMBER, id);
        out.number(Wire.Request.TIMEOUT_MILLIS_FIELD_NUMBER, timeoutMillis);
        return mark;
    }
}
