package io.kestrel.gateway.grpc;

import io.kestrel.protocol.direct.RepliesMessage;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Deque;

/** An event loop's empty messages. Each stream that is answered in one pass holds one until that pass ends. */
final class SpareReplies {
    /** One large message, or enough usual ones for the streams of a busy pass. */
    private static final int MOST_BYTES = 96 << 10;

    private static final int MOST_MESSAGES = 64;

    private static final FastThreadLocal<SpareReplies> OF_THIS_LOOP = new FastThreadLocal<>() {
        @Override
        protected SpareReplies initialValue() {
            return new SpareReplies();
        }
    };

    private final Deque<RepliesMessage> messages = new ArrayDeque<>();
    private int heldBytes;

    static RepliesMessage take() {
        SpareReplies spares = OF_THIS_LOOP.get();
        RepliesMessage spare = spares.messages.pollFirst();
        if (spare == null) return new RepliesMessage();
        spares.heldBytes -= spare.heldBytes();
        return spare;
    }

    /** The socket must have taken all of it. */
    static void giveBack(RepliesMessage sent) {
        SpareReplies spares = OF_THIS_LOOP.get();
        int bytes = sent.clear().heldBytes();
        if (spares.heldBytes + bytes > MOST_BYTES || spares.messages.size() == MOST_MESSAGES) return;
        spares.heldBytes += bytes;
        spares.messages.addFirst(sent);
    }
}
