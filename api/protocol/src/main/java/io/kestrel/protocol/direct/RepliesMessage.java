package io.kestrel.protocol.direct;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.ReadResult;
import io.kestrel.protocol.Wire;

/** Gathers answers into one {@code Replies} message. The two usual ones are written here, the rest by generated code. */
public final class RepliesMessage {
    private static final int TYPICAL_BYTES = 512;

    private final ProtoWriter out = new ProtoWriter(TYPICAL_BYTES);

    public void add(long id, AppendResult.Committed committed) {
        int reply = begin(id);
        int result = out.begin(Wire.Reply.APPEND_FIELD_NUMBER);
        int mark = out.begin(Wire.AppendResult.COMMITTED_FIELD_NUMBER);
        out.number(Wire.Committed.FIRST_FIELD_NUMBER, committed.first().value());
        out.number(Wire.Committed.LAST_FIELD_NUMBER, committed.last().value());
        out.flag(Wire.Committed.DUPLICATE_FIELD_NUMBER, committed.duplicate());
        out.texts(Wire.Committed.PICKED_FIELD_NUMBER, committed.picked());
        out.end(mark);
        out.end(result);
        out.end(reply);
    }

    public void add(long id, ReadResult read) {
        int reply = begin(id);
        int result = out.begin(Wire.Reply.READ_FIELD_NUMBER);
        ReadCodec.write(out, read);
        out.end(result);
        out.end(reply);
    }

    public void add(TagRead answered, long head) {
        int reply = begin(answered.id());
        int result = out.begin(Wire.Reply.READ_FIELD_NUMBER);
        answered.writeAnswer(out, head);
        out.end(result);
        out.end(reply);
    }

    /** @param answer a {@code Reply} with no id, encoded once for many requests */
    public void add(long id, byte[] answer) {
        int reply = begin(id);
        out.raw(answer);
        out.end(reply);
    }

    public void add(Wire.Reply reply) {
        byte[] bytes = reply.toByteArray();
        out.presentBytes(Wire.Replies.REPLIES_FIELD_NUMBER, bytes, 0, bytes.length);
    }

    /** The fields that are about the node and not about a request. */
    public void add(Wire.Replies news) {
        addFields(news.toByteArray());
    }

    /** The same, encoded already. */
    public void addFields(byte[] news) {
        out.raw(news);
    }

    public int sizeBytes() {
        return out.size();
    }

    /** The memory that it holds, however little of that is used. */
    public int heldBytes() {
        return out.heldBytes();
    }

    /** Starts another message in the same memory, so the last one must have been sent. */
    public RepliesMessage clear() {
        out.clear();
        return this;
    }

    public Encoded finish() {
        return out.finish();
    }

    static void write(ProtoWriter out, int field, Matches matches) {
        int mark = out.begin(field);
        EventCodec.write(out, Wire.Matches.EVENTS_FIELD_NUMBER, Wire.Matches.BLOCKS_FIELD_NUMBER, matches.events());
        out.number(Wire.Matches.COUNT_FIELD_NUMBER, matches.count());
        out.flag(Wire.Matches.TRUNCATED_FIELD_NUMBER, matches.truncated());
        Newest newest = matches.newest();
        if (newest != null) {
            int inner = out.begin(Wire.Matches.NEWEST_FIELD_NUMBER);
            out.number(Wire.Newest.POSITION_FIELD_NUMBER, newest.position().value());
            out.text(Wire.Newest.TYPE_FIELD_NUMBER, newest.type());
            out.end(inner);
        }
        if (matches.sum().signum() != 0)
            out.text(Wire.Matches.SUM_FIELD_NUMBER, matches.sum().toString());
        out.end(mark);
    }

    private int begin(long id) {
        int mark = out.begin(Wire.Replies.REPLIES_FIELD_NUMBER);
        out.number(Wire.Reply.ID_FIELD_NUMBER, id);
        return mark;
    }
}
