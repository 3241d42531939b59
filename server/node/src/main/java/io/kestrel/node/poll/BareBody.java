package io.kestrel.node.poll;

import io.kestrel.protocol.direct.BareGroup;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;

/** What is sent to ask another voter about a group. */
public final class BareBody {
    /** A smaller group is not worth a copy. */
    private static final int LEAST_STRIPPED_BYTES = 256;

    private static final int SMALL_COPY_BYTES = 16 << 10;

    private BareBody() {}

    /** Nobody is charged for a copy without the events' data, so one is made only if it is small beside the group. */
    public static ByteBuffer of(FlatGroup group) {
        ByteBuffer whole = ByteBuffer.wrap(group.bytes(), group.offset(), group.length());
        if (group.length() < LEAST_STRIPPED_BYTES) return whole;
        int mostBytes = Math.clamp(SMALL_COPY_BYTES, group.length() / 8, group.length() / 2);
        return BareGroup.of(whole, group.isLone(), mostBytes);
    }
}
