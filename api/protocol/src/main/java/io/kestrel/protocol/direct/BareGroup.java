package io.kestrel.protocol.direct;

import com.google.protobuf.WireFormat;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Copies an encoded group without its events' data and metadata, which no key, clause or balance depends on. Every other field is
 * copied as it is and in its place, whether or not this class knows it.
 */
public final class BareGroup {
    enum Message {
        GROUP,
        APPEND,
        FOLLOW_UP,
        EVENT,
        OTHER;

        Message typeOf(int field) {
            if (this == GROUP && field == Wire.Group.MEMBERS_FIELD_NUMBER) return APPEND;
            if (this == APPEND && field == Wire.Append.EVENTS_FIELD_NUMBER) return EVENT;
            if (this == APPEND && field == Wire.Append.FOLLOW_UP_FIELD_NUMBER) return FOLLOW_UP;
            if (this == FOLLOW_UP && field == Wire.FollowUp.EVENTS_FIELD_NUMBER) return EVENT;
            return OTHER;
        }

        boolean leavesOut(int field) {
            return this == EVENT
                    && (field == Wire.Event.DATA_FIELD_NUMBER || field == Wire.Event.METADATA_FIELD_NUMBER);
        }
    }

    private static final int MOST_FIRST_BYTES = 1024;

    /** The writer asks for room for the longest numbers. */
    private static final int SLACK_BYTES = 32;

    private final ProtoReader in;
    private final ProtoWriter out;
    private final int mostBytes;

    private BareGroup(ByteBuffer group, int mostBytes) {
        this.mostBytes = mostBytes;
        out = new ProtoWriter(Math.min(mostBytes, MOST_FIRST_BYTES - SLACK_BYTES) + SLACK_BYTES);
        in = new ProtoReader(group.array(), 0);
        in.open(group.array(), group.arrayOffset() + group.position(), group.remaining());
    }

    /**
     * @param lone whether the bytes are an {@code Append} and not a {@code Group}
     * @return {@code group} itself if the copy would have more than about {@code mostBytes}
     */
    public static ByteBuffer of(ByteBuffer group, boolean lone, int mostBytes) {
        var bare = new BareGroup(group, mostBytes);
        try {
            return bare.copy(lone ? Message.APPEND : Message.GROUP) ? bare.finish() : group;
        } catch (IOException e) {
            throw new IllegalArgumentException("not the bytes of a valid group", e);
        }
    }

    /** An array that has grown may be half empty, and nobody is charged for that. */
    private ByteBuffer finish() {
        if (out.heldBytes() > MOST_FIRST_BYTES) return ByteBuffer.wrap(out.toByteArray());
        return ByteBuffer.wrap(out.finish().bytes(), 0, out.size());
    }

    /** Returns whether it fits. */
    private boolean copy(Message message) throws IOException {
        while (in.hasMore()) {
            int from = in.offset();
            int tag = in.tag();
            int field = WireFormat.getTagFieldNumber(tag);
            Message nested = message.typeOf(field);
            if (nested != Message.OTHER) {
                int outer = in.enter();
                int mark = out.begin(field);
                if (!copy(nested)) return false;
                out.end(mark);
                in.leave(outer);
                continue;
            }
            in.skip(tag);
            if (message.leavesOut(field)) continue;
            int length = in.offset() - from;
            if (out.size() + length > mostBytes) return false;
            out.raw(in.array(), from, length);
        }
        return true;
    }
}
