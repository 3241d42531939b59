package io.kestrel.node;

import io.kestrel.model.Delivery;

/** History and then live events, with no seam. It reads only when asked, so a slow subscriber slows only itself. */
public interface Subscription extends AutoCloseable {
    /**
     * Blocks until events match, or for about half a second to report progress. Meant for a virtual thread.
     *
     * @throws UnavailableException if the subscription was closed or this node can no longer serve it
     */
    Delivery next();

    /** Safe from any thread; wakes a blocked {@link #next()}. Use this and not an interrupt. */
    @Override
    void close();
}
