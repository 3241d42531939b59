package io.kestrel.log.batch;

import io.kestrel.log.field.FieldWriter;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Query;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A follow-up as the protobuf message {@code kestrel.v1.FollowUp}, which is how the log keeps it. Its fields are in the order
 * of their numbers, and its events are {@linkplain EventMessage canonical}.
 */
public final class FollowUpMessage {
    private static final int UNLESS = 0x12;
    private static final int AFTER_MILLIS = 0x18;
    private static final int ITEM = 0x0a;

    // Of kestrel.v1.Append and kestrel.v1.Clause.
    private static final int CONDITION = 0x12;
    private static final int KEY = 0x1a;
    private static final int NEVER_SENT = 0x30;
    private static final int QUERY = 0x0a;
    private static final int AFTER = 0x10;

    private static final int MOST_FRAMING_BYTES = 32;

    private FollowUpMessage() {}

    /** Equal follow-ups give equal bytes, as an import needs. */
    public static byte[] encode(FollowUp followUp) {
        var out = new FieldWriter(0);
        out.raw(EventMessage.encode(followUp.events()));
        if (followUp.unless() instanceof Query unless) {
            int query = out.beginMessage(UNLESS);
            writeItems(out, unless);
            out.endMessage(query);
        }
        out.varint(AFTER_MILLIS);
        out.varlong(followUp.delay().toMillis());
        return out.toArray();
    }

    public static long afterMillis(byte[] bytes, int at, int length) {
        var in = new FieldReader(bytes, at, at + length);
        while (in.skipIf(EventMessage.EVENT) || in.skipIf(UNLESS)) in.take(in.varint());
        in.require(AFTER_MILLIS);
        return in.varlong();
    }

    /**
     * The {@code kestrel.v1.Append} that fires it. No copy of that can be under way, so a Declined need not close its key.
     *
     * @param position the last of the append that carries it
     */
    public static ByteBuffer asAppend(byte[] bytes, int at, int length, long position, String key) {
        return asAppend(bytes, at, length, position, key, null);
    }

    /** @param alsoUnless for a further clause, after that of its own {@code unless} */
    public static ByteBuffer asAppend(
            byte[] bytes, int at, int length, long position, String key, @Nullable Query alsoUnless) {
        var further = new FieldWriter(0);
        if (alsoUnless != null) writeItems(further, alsoUnless);
        int eventsLength = eventsLength(bytes, at, length);

        var out = new FieldWriter(length + further.size() + key.length() + 2 * MOST_FRAMING_BYTES);
        out.raw(bytes, at, eventsLength);
        var in = new FieldReader(bytes, at + eventsLength, at + length);
        if (in.skipIf(UNLESS)) {
            int queryBytes = in.varint();
            writeCondition(out, bytes, in.take(queryBytes), queryBytes, position);
        }
        if (alsoUnless != null) writeCondition(out, further.array(), 0, further.size(), position);
        out.text(KEY, key);
        out.varint(NEVER_SENT);
        out.varint(1);
        // Not trimmed: a leader has room for two copies, and the batch is one.
        return ByteBuffer.wrap(out.array(), 0, out.size());
    }

    /** An {@code Append} of its events alone. It is for looking at them, and its key means nothing. */
    public static byte[] eventsAsAppend(byte[] bytes, int at, int length) {
        int eventsLength = eventsLength(bytes, at, length);
        var out = new FieldWriter(eventsLength + 3);
        out.raw(bytes, at, eventsLength);
        out.text(KEY, "-");
        return out.toArray();
    }

    private static int eventsLength(byte[] bytes, int at, int length) {
        var in = new FieldReader(bytes, at, at + length);
        while (in.skipIf(EventMessage.EVENT)) in.take(in.varint());
        return in.take(0) - at;
    }

    private static void writeItems(FieldWriter out, Query query) {
        for (Query.Item item : query.items()) {
            int start = out.beginMessage(ITEM);
            for (String type : item.types()) out.text(EventMessage.TYPE, type);
            for (String tag : item.tags()) out.text(EventMessage.TAG, tag);
            out.endMessage(start);
        }
    }

    private static void writeCondition(FieldWriter out, byte[] bytes, int queryAt, int queryBytes, long after) {
        int clause = out.beginMessage(CONDITION);
        out.field(QUERY, bytes, queryAt, queryBytes);
        out.varint(AFTER);
        out.varlong(after);
        out.endMessage(clause);
    }
}
