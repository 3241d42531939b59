package io.kestrel.protocol.direct;

import io.kestrel.protocol.Wire;
import java.util.UUID;

/** Gathers calls from {@link RequestCodec} into one {@code Requests} message. With none, it is a ping. */
public final class RequestsMessage {
    private final ProtoWriter out = new ProtoWriter(0);

    public void add(long id, int timeoutMillis, byte[] call) {
        int mark = out.begin(Wire.Requests.REQUESTS_FIELD_NUMBER);
        out.number(Wire.Request.ID_FIELD_NUMBER, id);
        out.number(Wire.Request.TIMEOUT_MILLIS_FIELD_NUMBER, timeoutMillis);
        out.raw(call);
        out.end(mark);
    }

    public void pin(UUID history) {
        out.text(Wire.Requests.HISTORY_FIELD_NUMBER, history.toString());
    }

    public int sizeBytes() {
        return out.size();
    }

    /** Its bytes, which hold until it is cleared. */
    public Encoded finish() {
        return out.finish();
    }

    /** Makes it a ping again, so that one array can serve for every message of a thread. */
    public void clear() {
        out.clear();
    }
}
