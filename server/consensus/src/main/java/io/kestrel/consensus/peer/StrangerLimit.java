package io.kestrel.consensus.peer;

import java.net.InetAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds the connections to the peer port that have not yet introduced themselves. One that has been put out keeps its file
 * and its thread until that thread has woken, so it counts until then.
 */
final class StrangerLimit {
    private static final int MOST_CLOSING = 16;

    private final int mostOpen;
    private final PreAuthConnections<InboundConnection> waiting;
    private final Set<InboundConnection> open = ConcurrentHashMap.newKeySet();

    StrangerLimit(int mostWaiting) {
        this.mostOpen = mostWaiting + MOST_CLOSING;
        this.waiting = new PreAuthConnections<>(mostWaiting, stranger -> stranger.link.close());
    }

    /** If so, newcomers must stay in the kernel's queue for a moment. */
    boolean isFull() {
        return open.size() >= mostOpen;
    }

    void enter(InboundConnection stranger, InetAddress from) {
        open.add(stranger);
        waiting.enter(stranger, from, 1);
    }

    /** It has introduced itself, or its thread has closed it. */
    void leave(InboundConnection stranger) {
        if (open.remove(stranger)) waiting.leave(stranger);
    }
}
