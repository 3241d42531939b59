package io.kestrel.protocol.direct;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import java.nio.ByteBuffer;

/** Encodes a {@code Group} by itself, as the client does within a request. */
public final class GroupBytes {
    private static final int TYPICAL_MEMBER_BYTES = 128;

    private GroupBytes() {}

    public static ByteBuffer of(Group group) {
        int expectedBytes = 0;
        for (Append member : group.members()) {
            expectedBytes += TYPICAL_MEMBER_BYTES;
            for (Event event : member.events()) expectedBytes += EventCodec.expectedBytes(event);
        }
        ProtoWriter out = new ProtoWriter(expectedBytes);
        RequestCodec.group(out, group);

        // It was written as a field, after a tag and a length.
        ByteBuffer field = ByteBuffer.wrap(out.finish().bytes(), 1, out.size() - 1);
        for (boolean more = true; more; ) more = field.get() < 0;
        return field;
    }
}
