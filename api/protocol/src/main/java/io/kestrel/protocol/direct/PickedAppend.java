package io.kestrel.protocol.direct;

import com.google.protobuf.WireFormat;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.BareGroup.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Makes an ordinary append of one with a pick: it repeats the events that are per picked, and leaves the pick out. */
public final class PickedAppend {
    private final ProtoReader in;
    private final ProtoWriter out;
    private final List<String> picked;

    private PickedAppend(ByteBuffer request, List<String> picked, int expectedBytes) {
        this.picked = picked;
        out = new ProtoWriter(expectedBytes);
        in = new ProtoReader(request.array(), 0);
        in.open(request.array(), request.arrayOffset() + request.position(), request.remaining());
    }

    /**
     * @param request valid, and with its fields in the order of their numbers
     * @param lone whether the bytes are an {@code Append} and not a {@code Group}. The result is the same kind.
     */
    public static ByteBuffer of(ByteBuffer request, boolean lone, List<String> picked, int expectedBytes) {
        var copy = new PickedAppend(request, picked, expectedBytes);
        try {
            copy.copy(lone ? Message.APPEND : Message.GROUP);
        } catch (IOException e) {
            throw new IllegalArgumentException("not the bytes of a valid append", e);
        }
        return ByteBuffer.wrap(copy.out.finish().bytes(), 0, copy.out.size());
    }

    private void copy(Message message) throws IOException {
        while (in.hasMore()) {
            int from = in.offset();
            int tag = in.tag();
            int field = WireFormat.getTagFieldNumber(tag);
            Message nested = message.typeOf(field);
            if (nested == Message.EVENT) {
                copyEvent(field, from);
            } else if (nested != Message.OTHER) {
                int outer = in.enter();
                int mark = out.begin(field);
                copy(nested);
                out.end(mark);
                in.leave(outer);
            } else {
                in.skip(tag);
                if (message != Message.APPEND || field != Wire.Append.PICK_FIELD_NUMBER)
                    out.raw(in.array(), from, in.offset() - from);
            }
        }
    }

    private void copyEvent(int field, int fieldAt) throws IOException {
        int outer = in.enter();
        int start = in.offset();
        int endOfTags = start;
        int markAt = -1;
        List<String> ownTags = new ArrayList<>();
        while (in.hasMore()) {
            int from = in.offset();
            int tag = in.tag();
            int part = WireFormat.getTagFieldNumber(tag);
            if (part == Wire.Event.TAGS_FIELD_NUMBER) ownTags.add(in.text());
            else in.skip(tag);
            if (part <= Wire.Event.TAGS_FIELD_NUMBER) endOfTags = in.offset();
            if (part == Wire.Event.PER_PICKED_FIELD_NUMBER) markAt = from;
        }
        in.leave(outer);

        if (markAt < 0) {
            out.raw(in.array(), fieldAt, in.offset() - fieldAt);
            return;
        }
        for (String tag : picked) {
            int mark = out.begin(field);
            out.raw(in.array(), start, endOfTags - start);
            if (!ownTags.contains(tag)) out.text(Wire.Event.TAGS_FIELD_NUMBER, tag);
            out.raw(in.array(), endOfTags, markAt - endOfTags);
            out.end(mark);
        }
    }
}
